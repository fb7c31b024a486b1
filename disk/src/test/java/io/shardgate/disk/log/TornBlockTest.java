package io.shardgate.disk.log;

import static io.shardgate.disk.file.DirectIo.BLOCK_BYTES;
import static io.shardgate.disk.log.LogFixture.computeDigests;
import static io.shardgate.disk.log.LogFixture.createEntries;
import static io.shardgate.disk.log.LogFixture.readDigests;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.DiskFixtures;
import io.shardgate.disk.log.LogFixture.EntryDigest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A power loss leaves each unsynced block with its old, its new or random bytes, in appends and in recoveries. */
class TornBlockTest extends LogTestBase {
    private static final SegmentSizes SIZES = new SegmentSizes(256 << 10, 1 << 20);
    private static final int ROUND_COUNT = 150;
    private static final int UPGRADE_ROUND = 25;

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "4, true", "5, false", "6, false"})
    void keepsEverySyncedEntry(int seed, boolean isDirect) throws IOException {
        Random random = new Random(seed);
        CrashingIo io = new CrashingIo(random, isDirect);
        SegmentedLog log = fixture.openLog(io, SIZES);
        List<EntryDigest> synced = new ArrayList<>();
        long term = 0;
        int tornBatchCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            if (round == UPGRADE_ROUND) {
                log.raiseFormatLevel(FormatLevels.SINGLE_WRITE_LOG_SYNCS);
            }
            List<EntryDigest> attempted = new ArrayList<>(synced);
            io.remainingSyncCount = random.nextInt(6);
            try {
                while (true) {
                    if (random.nextInt(10) == 0 && synced.size() > 1) {
                        synced.removeLast();
                        log.truncateAfter(log.getLastIndex() - 1);
                        attempted.removeLast();
                    } else {
                        List<LogEntry> batch = createBatch(++term, random);
                        attempted.addAll(computeDigests(batch));
                        log.appendEntries(batch);
                        synced.addAll(computeDigests(batch));
                    }
                }
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageContaining(CrashingIo.MESSAGE);
            }
            log = restartLog(io, random);
            List<EntryDigest> recovered = readDigests(log);
            assertThat(recovered.size()).isBetween(synced.size(), attempted.size());
            assertThat(recovered).isEqualTo(attempted.subList(0, recovered.size()));
            tornBatchCount += recovered.size() < attempted.size() ? 1 : 0;
            synced = new ArrayList<>(recovered);
        }
        assertThat(tornBatchCount).isGreaterThan(ROUND_COUNT / 4);
    }

    /** The sizes reach each destination of a batch, and exceed the writer's buffer. */
    private static List<LogEntry> createBatch(long term, Random random) {
        int maxPayloadBytes = random.nextInt(8) > 0 ? 1_500 : random.nextInt(3) > 0 ? 20_000 : 150_000;
        return createEntries(term, 1 + random.nextInt(6), random.nextInt(maxPayloadBytes));
    }

    /** After a kill, which keeps the unsynced writes, a power loss can still damage them. */
    private SegmentedLog restartLog(CrashingIo io, Random random) throws IOException {
        while (true) {
            fixture.closeLog();
            if (random.nextInt(3) > 0) {
                io.losePower();
            }
            // Without O_DIRECT, a start rewrites its whole last segment, for which it has no copy.
            io.remainingSyncCount = io.isDirect() ? random.nextInt(8) : Integer.MAX_VALUE;
            try {
                SegmentedLog log = fixture.openLog(io, SIZES);
                io.remainingSyncCount = Integer.MAX_VALUE;
                return log;
            } catch (IOException e) {
                assertThat(e).hasMessageContaining(CrashingIo.MESSAGE);
            }
        }
    }

    /** Models the writes of the test's thread. {@code PowerLossTest} covers the preparation of segments. */
    private static final class CrashingIo extends SegmentIo {
        static final String MESSAGE = "the process has crashed";

        private record UnsyncedBlock(Path path, long offset, ByteBuffer oldBytes) {}

        private final Thread thread = Thread.currentThread();
        private final Map<FileChannel, Path> pathsByChannel = new HashMap<>();
        private final List<UnsyncedBlock> unsyncedBlocks = new ArrayList<>();
        private final Random random;
        private final boolean isDirect;
        int remainingSyncCount = Integer.MAX_VALUE;

        CrashingIo(Random random, boolean isDirect) {
            super(false);
            this.random = random;
            this.isDirect = isDirect;
        }

        @Override
        boolean isDirect() {
            return isDirect;
        }

        @Override
        FileChannel openFile(Path path, StandardOpenOption mode) throws IOException {
            FileChannel channel = super.openFile(path, mode);
            if (Thread.currentThread().equals(thread) && mode == StandardOpenOption.WRITE) {
                pathsByChannel.put(channel, path);
            }
            return channel;
        }

        @Override
        void writeBlocks(FileChannel channel, ByteBuffer blocks, long offset) throws IOException {
            if (Thread.currentThread().equals(thread)) {
                Path path = pathsByChannel.get(channel);
                try (FileChannel input = FileChannel.open(path)) {
                    for (int position = 0; position < blocks.remaining(); position += BLOCK_BYTES) {
                        ByteBuffer oldBytes = ByteBuffer.allocate(BLOCK_BYTES);
                        input.read(oldBytes, offset + position);
                        unsyncedBlocks.add(new UnsyncedBlock(path, offset + position, oldBytes.clear()));
                    }
                }
            }
            super.writeBlocks(channel, blocks, offset);
        }

        /** With direct writes, any sync flushes the device for all files. */
        @Override
        void syncFile(FileChannel channel) throws IOException {
            if (Thread.currentThread().equals(thread)) {
                if (remainingSyncCount-- <= 0) {
                    throw new IOException(MESSAGE);
                }
                unsyncedBlocks.removeIf(block -> isDirect || block.path().equals(pathsByChannel.get(channel)));
            }
        }

        void losePower() throws IOException {
            for (UnsyncedBlock block : unsyncedBlocks.reversed()) {
                int outcome = random.nextInt(3);
                if (outcome > 0 && Files.exists(block.path())) {
                    try (FileChannel output = FileChannel.open(block.path(), StandardOpenOption.WRITE)) {
                        byte[] randomBytes = DiskFixtures.createRandomBytes(random.nextLong(), BLOCK_BYTES);
                        output.write(outcome == 1 ? block.oldBytes() : ByteBuffer.wrap(randomBytes), block.offset());
                    }
                }
            }
            unsyncedBlocks.clear();
        }
    }
}
