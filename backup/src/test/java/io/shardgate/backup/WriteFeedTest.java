package io.shardgate.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteFeedTest implements WriteFeed.Listener {
    private static final int LOWER_CHILD_ID = 16_384;
    private static final int UPPER_CHILD_ID = 32_768;
    private static final PointName NAME = new PointName(1, 1, PointName.Kind.CONSISTENT);

    private final List<String> events = new ArrayList<>();

    @TempDir
    private Path directory;

    private ClusterArchive archive;
    private long failingSequence;

    /** Looks empty during the read that follows {@code remainingCallCount} others. */
    private static final class BrieflyUnmountedStore implements ObjectStore {
        private final ObjectStore store;
        private int remainingCallCount = -1;

        BrieflyUnmountedStore(ObjectStore store) {
            this.store = store;
        }

        @Override
        public byte @Nullable [] findObject(String name) throws IOException {
            return remainingCallCount-- == 0 ? null : store.findObject(name);
        }

        @Override
        public List<String> listObjects(String directory, String afterName, String beforeName) throws IOException {
            return remainingCallCount-- == 0 ? List.of() : store.listObjects(directory, afterName, beforeName);
        }

        @Override
        public void putObject(String name, byte[] content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void deleteObject(String name) {
            throw new UnsupportedOperationException();
        }
    }

    @BeforeEach
    void createArchive() throws IOException {
        archive = ClusterArchive.createArchive(new ObjectStores(), "file://" + directory.resolve("archive"), 1);
        writeSegment(0, 0, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossNamesTheWritesOfASplitParentOnce(boolean isResumed) throws IOException {
        RestorePoint split = createPoint(createChain(LOWER_CHILD_ID, 0, 3), createChain(UPPER_CHILD_ID, 0, 3));
        WriteFeed feed = new WriteFeed(archive, isResumed ? split : createPoint(createChain(0, 0, 3)), this);
        readPoint(feed, split);
        SequenceRange range = new SequenceRange(2, 2, 99);

        readPoint(
                feed,
                createPoint(
                        createChain(LOWER_CHILD_ID, 100, 100, range), createChain(UPPER_CHILD_ID, 100, 100, range)));

        assertThat(events).containsExactly("lost 0:2..3", "lost 16384:2..99", "lost 32768:2..99");
    }

    @Test
    void lossOfASplitNamesTheWritesOfTheDescendants() throws IOException {
        WriteFeed feed =
                new WriteFeed(archive, createPoint(createChain(LOWER_CHILD_ID, 0, 5), createChain(98_304, 0, 7)), this);

        readPoint(feed, createPoint(createChain(0, 100, 100, new SequenceRange(2, 2, 99))));

        assertThat(events).containsExactly("lost 0:2..99", "lost 16384:2..5", "lost 98304:2..7");
    }

    @Test
    void resumedFeedNamesTheWritesOfAShardBetweenTwoUndoneSplits() throws IOException {
        writeSegment(UPPER_CHILD_ID, 4, 6);
        int grandchildId = ShardIds.listChildIds(UPPER_CHILD_ID).getFirst();
        WriteFeed feed = new WriteFeed(archive, createPoint(createChain(grandchildId, 0, 8)), this);

        readPoint(feed, createPoint(createChain(0, 100, 100, new SequenceRange(2, 2, 99))));

        assertThat(events).containsExactly("lost 0:2..99", "lost 32768:2..6", "lost " + grandchildId + ":2..8");
    }

    @Test
    void forcedRecoveryIsAnnouncedAlthoughItsLostWritesWereNotArchived() throws IOException {
        WriteFeed feed = new WriteFeed(archive, createPoint(createChain(0, 0, 3)), this);
        SequenceRange lostRange = new SequenceRange(4, 4, 99);

        readPoint(feed, createPoint(createChain(0, 100, 100, lostRange)));
        readPoint(feed, createPoint(createChain(0, 100, 200, lostRange, SequenceRange.createRestartRange(100, 200))));

        assertThat(events).containsExactly("lost 0:4..99");
    }

    @Test
    void keptWritesThatMayDifferFromTheDeliveredOnesAreAGap() throws IOException {
        WriteFeed feed = new WriteFeed(archive, createPoint(createChain(0, 0, 3)), this);

        readPoint(feed, createPoint(createChain(0, 100, 100, new SequenceRange(2, 4, 99))));

        assertThat(events).containsExactly("lost 0:2..99", "gap 0:2..3");
    }

    @Test
    void feedBeginsAfterTheWritesThatEveryBaseHas() throws IOException {
        writeSegment(1, 0, 3);
        WriteFeed feed = new WriteFeed(
                archive,
                List.of(
                        createPoint(createChain(0, 0, 1), createChain(1, 0, 3)),
                        createPoint(createChain(0, 0, 3), createChain(1, 0, 2))),
                this);

        readPoint(feed, createPoint(createChain(0, 0, 3), createChain(1, 0, 3)));

        assertThat(events).containsExactly("0:2", "0:3", "1:3");
    }

    @Test
    void writesThatWereLeftInACursorPrecedeALaterGap() throws IOException {
        WriteFeed feed = new WriteFeed(archive, createPoint(createChain(0, 0, 0)), this);
        feed.openChain(NAME, createChain(0, 0, 3)).deliverWrite();
        writeSegment(0, 5, 6);

        readPoint(feed, createPoint(createChain(0, 5, 6)));

        assertThat(events).containsExactly("0:1", "0:2", "0:3", "gap 0:4..5", "0:6");
    }

    @Test
    void unmountedArchiveIsNoGap() throws IOException {
        WriteFeed feed = new WriteFeed(archive, createPoint(createChain(0, 0, 0)), this);
        ShardChain chain = createChain(0, 3, 3);
        archive.writePoint(NAME, createPoint(chain));
        Files.move(directory.resolve("archive"), directory.resolve("unmounted"));
        assertThatThrownBy(() -> feed.readChain(NAME, chain)).isInstanceOf(IOException.class);

        Files.move(directory.resolve("unmounted"), directory.resolve("archive"));
        feed.readChain(NAME, chain);

        assertThat(events).containsExactly("0:1", "0:2", "0:3");
    }

    @Test
    void unmountDuringAnySingleCallSkipsNoWaitingWrite() throws IOException {
        writeSegment(0, 5, 6);
        for (int callIndex = 0; callIndex < 8; callIndex++) {
            events.clear();
            BrieflyUnmountedStore store = new BrieflyUnmountedStore(archive.store());
            ClusterArchive flakyArchive = new ClusterArchive(store, archive.clusterId());
            WriteFeed feed = new WriteFeed(flakyArchive, createPoint(createChain(0, 0, 0)), this);
            feed.openChain(NAME, createChain(0, 0, 3)).deliverWrite();
            RestorePoint point = createPoint(createChain(0, 5, 6));

            store.remainingCallCount = callIndex;
            try {
                readPoint(feed, point);
            } catch (IOException e) {
                assertThat(e).isNotInstanceOf(DamagedArchiveException.class);
                readPoint(feed, point);
            }

            assertThat(events).as("callIndex=" + callIndex).containsExactly("0:1", "0:2", "0:3", "gap 0:4..5", "0:6");
        }
    }

    @Test
    void failedReadContinuesWithTheFirstUndeliveredWrite() throws IOException {
        WriteFeed feed = new WriteFeed(archive, createPoint(createChain(0, 0, 0)), this);
        failingSequence = 2;
        assertThatThrownBy(() -> feed.readChain(NAME, createChain(0, 0, 3))).isInstanceOf(IOException.class);

        failingSequence = 0;
        feed.readChain(NAME, createChain(0, 0, 3));

        assertThat(events).containsExactly("0:1", "0:2", "0:3");
    }

    @Override
    public void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) throws IOException {
        if (write.sequence() == failingSequence) {
            throw new IOException("the archive is unavailable");
        }
        events.add(chain.shardId() + ":" + write.sequence());
    }

    @Override
    public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
        events.add((isLost ? "lost " : "gap ") + shardId + ":" + (previousSequence + 1) + ".." + lastSequence);
    }

    private void readPoint(WriteFeed feed, RestorePoint point) throws IOException {
        archive.writePoint(NAME, point);
        for (ShardChain chain : point.shards()) {
            feed.readChain(NAME, chain);
        }
    }

    private void writeSegment(int shardId, long previousSequence, long lastSequence) throws IOException {
        archive.writeSegment(
                new SegmentName(shardId, previousSequence, lastSequence),
                LongStream.rangeClosed(previousSequence + 1, lastSequence)
                        .mapToObj(sequence -> new ArchivedWrite(sequence, 0, new byte[1]))
                        .toList());
    }

    private static ShardChain createChain(int shardId, long firstSequence, long sequence, SequenceRange... lostRanges) {
        return new ShardChain(shardId, firstSequence, sequence, List.of(lostRanges), null, 0);
    }

    private static RestorePoint createPoint(ShardChain... chains) {
        return new RestorePoint(1, FormatLevels.MIN_RUNNING, List.of(), List.of(chains), List.of(), 0);
    }
}
