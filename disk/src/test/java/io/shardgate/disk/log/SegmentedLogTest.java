package io.shardgate.disk.log;

import static io.shardgate.disk.log.LogFixture.computeDigests;
import static io.shardgate.disk.log.LogFixture.createEntries;
import static io.shardgate.disk.log.LogFixture.readDigests;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.DiskFixtures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogTest extends LogTestBase {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void matchesListModelAcrossRestarts(int seed) throws IOException {
        Random random = new Random(seed);
        SegmentedLog log = fixture.openLog();
        List<LogEntry> model = new ArrayList<>();
        long baseIndex = 1;
        for (int step = 1; step <= 800; step++) {
            int action = random.nextInt(100);
            int position = random.nextInt(model.size() + 1);
            if (action < 70) {
                List<LogEntry> batch =
                        createEntries(step, 1 + random.nextInt(6), random.nextInt(1 << random.nextInt(16)));
                log.appendEntries(batch);
                model.addAll(batch);
            } else if (action < 78) {
                log.truncateAfter(baseIndex + position - 1);
                model.subList(position, model.size()).clear();
            } else if (action < 85) {
                log.discardBefore(baseIndex + position);
                model.subList(0, position).clear();
                baseIndex += position;
            } else if (action < 87) {
                baseIndex = 1L + random.nextInt(1000);
                log.resetLog(baseIndex);
                model.clear();
                assertThat(log.getFirstIndex()).isEqualTo(baseIndex);
            } else if (action < 94) {
                log = fixture.openLog();
            } else {
                List<LogEntry> entries = log.readEntries(baseIndex + position, random.nextInt(100_000));
                assertThat(entries.isEmpty()).isEqualTo(position == model.size());
                assertThat(computeDigests(entries))
                        .isEqualTo(computeDigests(model.subList(position, position + entries.size())));
            }
            assertThat(log.getLastIndex()).isEqualTo(baseIndex + model.size() - 1);
            assertThat(computeDigests(log.readEntries(baseIndex, Integer.MAX_VALUE)))
                    .isEqualTo(computeDigests(model));
        }
    }

    @Test
    void limitsReadsToMaxBytes() throws IOException {
        SegmentedLog log = fixture.openLog();
        log.appendEntries(createEntries(1, 500, 1000));
        assertThat(log.readEntries(250, 0)).hasSize(1);
        assertThat(log.readEntries(250, 10_400)).hasSize(10);
        assertThat(log.readEntries(0, 1000)).isEmpty();
        assertThat(log.readEntries(501, 1000)).isEmpty();
    }

    @Test
    void storesEntryOf100Mebibytes() throws IOException {
        SegmentedLog log = fixture.openLog();
        List<LogEntry> entries = new ArrayList<>(createEntries(1, 1, (100 << 20) + 3));
        entries.addAll(createEntries(2, 2, 5));
        log.appendEntries(entries);
        assertThat(readDigests(fixture.openLog())).isEqualTo(computeDigests(entries));
    }

    @Test
    void recyclesSegmentsWithoutRestoringTheirRecords() throws IOException {
        SegmentedLog log = fixture.openLog();
        fixture.fillSegments(6);
        log.resetLog(1);
        await().until(() -> fixture.listSegments().size() <= 2);
        int freeFileCount =
                DiskFixtures.listFiles(fixture.getDirectory(), ".free").size();
        List<LogEntry> entries = fixture.fillSegments(3);
        assertThat(DiskFixtures.listFiles(fixture.getDirectory(), ".free")).hasSizeLessThan(freeFileCount);
        assertThat(readDigests(fixture.openLog())).isEqualTo(computeDigests(entries));
    }

    @Test
    void readsCorrectEntriesDuringAppendsAndRecycling() throws IOException {
        SegmentedLog log = fixture.openLog();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int index = 1; index <= 1500; index++) {
                log.appendEntries(createEntries(index, 1, 5000));
                log.discardBefore(index - 10L);
            }
        });
        while (!writer.isDone()) {
            long index = log.getFirstIndex();
            for (LogEntry entry : log.readEntries(index, 1 << 20)) {
                assertThat(computeDigests(List.of(entry))).isEqualTo(computeDigests(createEntries(index++, 1, 5000)));
            }
        }
        writer.join();
        assertThat(log.getFirstIndex()).isBetween(2L, 1490L);
    }

    @Test
    void usesTwoDirectWritesAndOneSyncForEachAppend() throws IOException {
        FaultInjectingIo io = new FaultInjectingIo();
        SegmentedLog log = fixture.openLog(io);
        for (int term = 1; term <= 100; term++) {
            io.calls.clear();
            log.appendEntries(createEntries(term, 5, 700));
            assertThat(io.calls).containsExactly("write", "write", "sync");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"write", "sync"})
    void refusesChangesAfterFailedCall(String failingCall) throws IOException {
        FaultInjectingIo io = new FaultInjectingIo();
        SegmentedLog log = fixture.openLog(io);
        List<LogEntry> entries = createEntries(1, 3, 100);
        log.appendEntries(entries);
        io.failingCall = failingCall;
        assertThatThrownBy(() -> log.appendEntries(createEntries(2, 1, 100)))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("No space left");
        io.failingCall = "";
        assertThatThrownBy(() -> log.appendEntries(entries)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> log.truncateAfter(1)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> log.resetLog(1)).isInstanceOf(UncheckedIOException.class);
        assertThat(readDigests(log)).isEqualTo(computeDigests(entries));
        assertThat(readDigests(fixture.openLog()).subList(0, 3)).isEqualTo(computeDigests(entries));
    }

    /** Records and fails the calls of the thread that created it. */
    private static final class FaultInjectingIo extends SegmentIo {
        final List<String> calls = new ArrayList<>();
        final Thread testThread = Thread.currentThread();
        String failingCall = "";

        FaultInjectingIo() {
            super(false);
        }

        @Override
        boolean isDirect() {
            return true;
        }

        @Override
        void writeBlocks(FileChannel channel, ByteBuffer blocks, long offset) throws IOException {
            recordCall("write");
            super.writeBlocks(channel, blocks, offset);
        }

        @Override
        void syncFile(FileChannel channel) throws IOException {
            recordCall("sync");
            super.syncFile(channel);
        }

        private void recordCall(String name) throws IOException {
            if (Thread.currentThread().equals(testThread)) {
                calls.add(name);
                if (name.equals(failingCall)) {
                    throw new IOException("No space left on device");
                }
            }
        }
    }
}
