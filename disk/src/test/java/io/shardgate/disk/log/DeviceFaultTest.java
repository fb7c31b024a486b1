package io.shardgate.disk.log;

import static io.shardgate.disk.file.DirectIo.BLOCK_BYTES;
import static io.shardgate.disk.log.LogFixture.createEntries;
import static io.shardgate.disk.log.LogFixture.readDigests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.disk.DiskFixtures;
import io.shardgate.disk.log.LogFixture.EntryDigest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Synced entries survive devices and file systems with weak guarantees. */
class DeviceFaultTest extends LogTestBase {
    /** The power fails during each second batch, and the first or every block that it changes in each file gets random bytes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSyncedEntriesOfABlockThatAPowerLossDamages(boolean damagesEveryBlock) throws IOException {
        Random random = new Random(1);
        SegmentSizes sizes = new SegmentSizes(4 << 20, 4 << 20);
        SegmentIo io = SegmentIo.createForDirectory(fixture.getDirectory());
        SegmentedLog log = fixture.openLog(io, sizes);
        for (int term = 1; term <= 40; term += 2) {
            log.appendEntries(createEntries(term, 1 + random.nextInt(8), random.nextInt(1_500)));
            List<EntryDigest> synced = readDigests(log);
            Map<Path, byte[]> contents = new TreeMap<>();
            for (Path path : DiskFixtures.listFiles(fixture.getDirectory(), "")) {
                contents.put(path, Files.readAllBytes(path));
            }
            log.appendEntries(createEntries(term + 1, 1 + random.nextInt(8), random.nextInt(1_500)));
            fixture.closeLog();
            for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
                damageChangedBlocks(file.getKey(), file.getValue(), damagesEveryBlock);
            }

            log = fixture.openLog(io, sizes);

            assertThat(readDigests(log)).startsWith(synced.toArray(EntryDigest[]::new));
        }
    }

    @Test
    void recoveryWithoutDirectIoMakesTheCachedEntriesOfAFailedSyncDurable() throws IOException {
        PageCacheIo io = new PageCacheIo();
        SegmentedLog log = fixture.openLog(io, new SegmentSizes(1 << 20, 1 << 20));
        Path segment = fixture.listSegments().getFirst();
        io.trackFile(segment);
        io.failsNextSync = true;
        assertThatThrownBy(() -> log.appendEntries(createEntries(1, 10, 1_000))).hasMessageContaining("writeback");

        List<EntryDigest> recovered = readDigests(fixture.openLog(io));
        fixture.closeLog();
        Files.write(segment, io.deviceContent);

        assertThat(readDigests(fixture.openLog())).hasSize(10).isEqualTo(recovered);
    }

    private static void damageChangedBlocks(Path path, byte[] oldContent, boolean damagesEveryBlock)
            throws IOException {
        byte[] content = Files.readAllBytes(path);
        for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
            if (!Arrays.equals(oldContent, offset, offset + BLOCK_BYTES, content, offset, offset + BLOCK_BYTES)) {
                ByteBuffer.wrap(content).put(offset, DiskFixtures.createRandomBytes(offset, BLOCK_BYTES));
                if (!damagesEveryBlock) {
                    break;
                }
            }
        }
        Files.write(path, content);
    }

    /** The real file stands for the page cache. As in Linux, a failed sync drops the dirty state of its pages. */
    private static final class PageCacheIo extends SegmentIo {
        private final Set<FileChannel> trackedChannels = new HashSet<>();
        private final List<Runnable> writebacks = new ArrayList<>();
        private Path trackedPath;
        byte[] deviceContent;
        boolean failsNextSync;

        PageCacheIo() {
            super(false);
        }

        void trackFile(Path path) throws IOException {
            trackedPath = path;
            deviceContent = Files.readAllBytes(path);
        }

        @Override
        FileChannel openFile(Path path, StandardOpenOption mode) throws IOException {
            FileChannel channel = super.openFile(path, mode);
            if (path.equals(trackedPath)) {
                trackedChannels.add(channel);
            }
            return channel;
        }

        @Override
        void writeBlocks(FileChannel channel, ByteBuffer blocks, long offset) throws IOException {
            if (trackedChannels.contains(channel)) {
                byte[] bytes = new byte[blocks.remaining()];
                blocks.duplicate().get(bytes);
                writebacks.add(() -> ByteBuffer.wrap(deviceContent).put((int) offset, bytes));
            }
            super.writeBlocks(channel, blocks, offset);
        }

        @Override
        void syncFile(FileChannel channel) throws IOException {
            if (!trackedChannels.contains(channel)) {
                return;
            }
            List<Runnable> dueWritebacks = List.copyOf(writebacks);
            writebacks.clear();
            if (failsNextSync) {
                failsNextSync = false;
                throw new IOException("the writeback failed");
            }
            dueWritebacks.forEach(Runnable::run);
        }
    }
}
