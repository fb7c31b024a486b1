package io.shardgate.server.history;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.WriteFeed;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads, dates and decodes the writes of an archive's points, in the order of the points, while the archive grows. */
public final class HistoryReader {
    public interface Listener {
        /** {@code write} is null if the entry is no client-visible write of a selected key. */
        void handleEntry(FeedPosition position, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write)
                throws IOException;

        /** See {@link WriteFeed.Listener#handleGap}. */
        void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
                throws IOException;
    }

    private final class FeedListener implements WriteFeed.Listener {
        private final WriteDecoders decoders = new WriteDecoders(archive, HistoryReader.this::isSelected);

        @Override
        public void handleWrite(PointName point, ShardChain chain, ArchivedWrite entry) throws IOException {
            WriteTime time = WriteTime.readTime(
                    entry.payload(), new WriteTime(Math.min(consistentMillis, point.timeMillis()), latestMillis));
            DecodedWrite write;
            try {
                write = decoders.decodeWrite(point, chain, entry, time);
            } catch (UnarchivedChunkException _) {
                handleGap(point, chain.shardId(), entry.sequence() - 1, entry.sequence(), false);
                return;
            }
            FeedPosition position = new FeedPosition(
                    point.number(), point.timeMillis(), chain.shardId(), entry.sequence(), feed.getProgressDigest());
            if (resumption == null || resumption.admitWrite(position)) {
                listener.handleEntry(position, entry, time, write);
            }
        }

        @Override
        public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
                throws IOException {
            if (isReplaying()) {
                return;
            }
            if (isLost) {
                new SplitLosses(archive, point, requireNonNull(currentPoint), shardId, listener)
                        .announceLoss(previousSequence, lastSequence);
            } else {
                listener.handleGap(point, shardId, previousSequence, lastSequence, false);
            }
        }
    }

    private final ClusterArchive archive;
    private final @Nullable HashTag tag;
    private final Listener listener;
    private final List<PointName> baseNames;

    /** The value of {@link #consistentMillis} at the base points. */
    private final long baseConsistentMillis;

    /** Absent unless this reader continues an earlier one. */
    private final @Nullable Resumption resumption;

    private WriteFeed feed;
    private PointName lastName;

    /** The point whose history the feed has delivered. */
    private RestorePoint historyPoint;

    private DeliveredHomes deliveredHomes;

    /** For a point whose read has failed, the shards that have had their turn. */
    private final Map<PointName, Set<Integer>> finishedShardIds = new HashMap<>();

    /** The point that is being read. */
    private @Nullable RestorePoint currentPoint;

    /** The shards of {@link #currentPoint}. */
    private @Nullable PoolTable pools;

    /** The time of the last consistent point that was read, or 0. Any other kind of point may lag behind its time in a shard. */
    private long consistentMillis;

    /** The last consistent point that this reader has read itself. */
    private @Nullable PointName consistentName;

    /** The latest end of any cut so far, which differs from that of the last one if a coordinator's clock was wrong. */
    private long latestMillis;

    /**
     * Begins after the writes that all of {@code baseNames} have, which are consecutive elements of {@code names}.
     *
     * @param tag selects the keys, or null for all
     */
    private HistoryReader(
            ClusterArchive archive,
            List<PointName> names,
            List<PointName> baseNames,
            @Nullable HashTag tag,
            @Nullable Resumption resumption,
            Listener listener)
            throws IOException {
        this.archive = archive;
        this.tag = tag;
        this.baseNames = baseNames;
        this.resumption = resumption;
        this.listener = listener;
        baseConsistentMillis = names.subList(0, names.indexOf(baseNames.getFirst()) + 1).reversed().stream()
                .filter(PointName::isConsistent)
                .mapToLong(PointName::timeMillis)
                .findFirst()
                .orElse(0);
        returnToBase(readBasePoints());
    }

    /** Begins after the writes of {@code baseName}, which is one of the archive's {@code names}. */
    public static HistoryReader startAfterPoint(
            ClusterArchive archive, List<PointName> names, PointName baseName, @Nullable HashTag tag, Listener listener)
            throws IOException {
        return new HistoryReader(archive, names, List.of(baseName), tag, null, listener);
    }

    /** Continues the reader that has delivered {@code position}. Returns null if that is too old, or of another archive. */
    public static @Nullable HistoryReader resumeAfterWrite(
            ClusterArchive archive,
            List<PointName> names,
            FeedPosition position,
            @Nullable HashTag tag,
            Listener listener)
            throws IOException {
        Resumption resumption = Resumption.createResumption(archive, names, position);
        return resumption == null
                ? null
                : new HistoryReader(archive, names, resumption.getBaseNames(), tag, resumption, listener);
    }

    /** Reads the points that follow those read so far. After an exception, another call continues with the first unread write. */
    public void readNewPoints() throws IOException {
        List<PointName> names = archive.listPoints(lastName.number());
        int lastIndex = names.indexOf(lastName);
        if (lastIndex < 0 && lastName.number() >= archive.readFirstKeptNumber()) {
            // This reports damage if the archive was replaced, and another IOException if it is unavailable.
            RestorePoint _ = archive.readPoint(lastName);
            return;
        }
        for (int index = lastIndex + 1; index < names.size(); index++) {
            PointName name = names.get(index);
            latestMillis = Math.max(latestMillis, PointName.computeCutEndMillis(names, index));
            readPoint(name, !name.isConsistent());
            if (resumption != null && resumption.hasMissedPosition(name)) {
                resumption.checkRepetition(name, historyPoint);
                List<RestorePoint> basePoints = readBasePoints();
                resumption.beginRepetition(basePoints.getFirst());
                returnToBase(basePoints);
                readNewPoints();
                return;
            }
            finishPoint(name);
        }
    }

    /** Returns the shards whose further writes in the last point wait for the home's part of a transaction. */
    public List<Integer> listWaitingShardIds() {
        return tag != null || currentPoint == null
                ? List.of()
                : currentPoint.shards().stream()
                        .filter(chain -> feed.getDeliveredSequence(chain.shardId()) < chain.sequence())
                        .map(ShardChain::shardId)
                        .toList();
    }

    /** Delivers the writes of those shards. Their positions cannot be resumed, and this reader must not continue. */
    public void readWaitingWrites() throws IOException {
        readPoint(lastName, false);
    }

    /** Returns the time of the last consistent point that was read to its end, or 0. */
    long getConsistentMillis() {
        return consistentMillis;
    }

    /** Returns whether a consistent point that this reader has read has the write at {@code position}. */
    boolean hasConsistentPoint(FeedPosition position) {
        return consistentName != null && position.isCoveredBy(consistentName);
    }

    RestorePoint getLastPoint() {
        return historyPoint;
    }

    /** Returns whether the last point that was read has the write of {@code key}'s shard with {@code sequence}. */
    boolean hasWrite(byte[] key, long sequence) {
        return historyPoint
                .findChainOfKey(archive.clusterId(), key)
                .filter(chain -> sequence <= chain.sequence() && chain.findKeptSequence(sequence) == sequence)
                .isPresent();
    }

    /** Returns the sequence up to which the history of {@code shardId} was read. */
    long getSequence(int shardId) {
        return feed.getDeliveredSequence(shardId);
    }

    private List<RestorePoint> readBasePoints() throws IOException {
        List<RestorePoint> basePoints = new ArrayList<>();
        for (PointName name : baseNames) {
            basePoints.add(archive.readPoint(name));
        }
        return basePoints;
    }

    private void returnToBase(List<RestorePoint> basePoints) {
        feed = new WriteFeed(archive, basePoints, new FeedListener());
        lastName = baseNames.getFirst();
        historyPoint = basePoints.getFirst();
        consistentMillis = baseConsistentMillis;
        consistentName = null;
        latestMillis = 0;
        deliveredHomes = new DeliveredHomes();
        finishedShardIds.clear();
    }

    private boolean isReplaying() {
        return resumption != null && resumption.isReplaying();
    }

    private void readPoint(PointName name, boolean mayWait) throws IOException {
        RestorePoint point = archive.readPoint(name);
        currentPoint = point;
        pools = point.createPoolTable(archive.clusterId());
        SequencedMap<Integer, WriteFeed.ChainCursor> cursors = new LinkedHashMap<>();
        List<ShardChain> chains = tag == null
                ? point.shards()
                : point.findChainOfKey(archive.clusterId(), tag.createKey()).stream()
                        .toList();
        if (point.backupId() != historyPoint.backupId()) {
            rewindForeignChains(name, chains);
        }
        historyPoint = point;
        feed.resetProgressDigest(chains);
        for (ShardChain chain : chains) {
            if (tag == null) {
                cursors.put(chain.shardId(), feed.openChain(name, chain));
            } else {
                feed.readChain(name, chain);
            }
        }
        new PointMerger(cursors, this::findShardOfKey, mayWait ? deliveredHomes : null)
                .deliverWrites(finishedShardIds.computeIfAbsent(name, _ -> new HashSet<>()));
    }

    private void finishPoint(PointName name) {
        finishedShardIds.clear();
        lastName = name;
        if (name.isConsistent()) {
            consistentMillis = name.timeMillis();
            consistentName = name;
            deliveredHomes = new DeliveredHomes();
        }
    }

    /** A backup that was started again may be of a cluster that has never had the last writes of the previous point. */
    private void rewindForeignChains(PointName name, List<ShardChain> chains) throws IOException {
        boolean hasConflict =
                archive.listConflicts().stream().anyMatch(conflict -> conflict.lastNumber() == name.number() - 1);
        for (ShardChain former : historyPoint.shards()) {
            for (ShardChain chain : chains) {
                if (ShardIds.haveCommonSlots(former.shardId(), chain.shardId())
                        && (former.sequence() > chain.sequence()
                                || (hasConflict && !chain.lostRanges().containsAll(former.lostRanges())))) {
                    feed.rewindChain(former, chain, (shardId, previousSequence, lastSequence) -> {
                        if (resumption != null) {
                            resumption.handleRewind(shardId);
                        }
                        if (!isReplaying()) {
                            listener.handleGap(name, shardId, previousSequence, lastSequence, true);
                        }
                    });
                }
            }
        }
    }

    private int findShardOfKey(byte[] key) {
        try {
            return requireNonNull(pools).computeShardId(key);
        } catch (UnknownPoolException e) {
            return ShardIds.NO_SHARD;
        }
    }

    private boolean isSelected(int shardId, byte[] key) {
        return (tag == null || tag.isTagOf(key))
                && requireNonNull(pools).getSlots(shardId).containsSlot(Slots.computeSlot(key));
    }
}
