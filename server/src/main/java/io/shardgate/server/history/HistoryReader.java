package io.shardgate.server.history;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.WriteFeed;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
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

    private final ClusterArchive archive;
    private final @Nullable HashTag tag;
    private final WriteFeed feed;
    private final Listener listener;
    private PointName lastName;

    /** The point whose history the feed has delivered. */
    private RestorePoint historyPoint;

    /** The position of release 0.3.0 from which this reader has resumed. Its point is read in the order of that release. */
    private @Nullable FeedPosition unmergedPosition;

    /** While it is present, this reader repeats an earlier one, and its listener gets nothing. */
    private @Nullable FeedPosition replayedPosition;

    /** The points before that of {@link #replayedPosition} that the earlier reader has read. One that arrives late would change the order. */
    private Set<PointName> replayedNames = Set.of();

    /** The listener does not get this shard's writes up to here. They are still read, because the order of the others depends on them. */
    private @Nullable FeedPosition skippedPosition;

    private DeliveredHomes deliveredHomes = new DeliveredHomes();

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
            Listener listener)
            throws IOException {
        this.archive = archive;
        this.tag = tag;
        int baseIndex = names.indexOf(baseNames.getFirst());
        lastName = names.get(baseIndex);
        names.subList(0, baseIndex + 1).stream()
                .filter(PointName::isConsistent)
                .forEach(name -> consistentMillis = name.timeMillis());
        List<RestorePoint> basePoints = new ArrayList<>();
        for (PointName name : baseNames) {
            basePoints.add(archive.readPoint(name));
        }
        this.listener = listener;
        historyPoint = basePoints.getFirst();
        WriteDecoders decoders = new WriteDecoders(archive, this::isSelected);
        feed = new WriteFeed(archive, basePoints, new WriteFeed.Listener() {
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
                        point.number(), point.timeMillis(), chain.shardId(), entry.sequence(), isMerged(point));
                if (replayedPosition == null && !isSkipped(position)) {
                    listener.handleEntry(position, entry, time, write);
                } else if (position.equals(replayedPosition)) {
                    replayedPosition = null;
                }
            }

            @Override
            public void handleGap(
                    PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
                    throws IOException {
                if (replayedPosition == null && isLost) {
                    new SplitLosses(archive, point, requireNonNull(currentPoint), shardId, listener)
                            .announceLoss(previousSequence, lastSequence);
                } else if (replayedPosition == null) {
                    listener.handleGap(point, shardId, previousSequence, lastSequence, false);
                } else if (baseNames.getFirst().number() < archive.readFirstKeptNumber()) {
                    // The earlier reader may have had these writes, and may not have delivered them before its
                    // position.
                    throw createExpiredException(replayedPosition);
                }
            }
        });
    }

    /**
     * Begins after the writes of {@code baseName}, which is one of the archive's {@code names}. Without a {@code tag}, the positions
     * can be resumed only if that point is consistent or the first.
     */
    public static HistoryReader startAfterPoint(
            ClusterArchive archive, List<PointName> names, PointName baseName, @Nullable HashTag tag, Listener listener)
            throws IOException {
        return new HistoryReader(archive, names, List.of(baseName), tag, listener);
    }

    /**
     * Continues the reader that has delivered {@code position}. That one has read some point with the preceding number, but not
     * necessarily each. Returns null if those points have expired, or are not in this archive.
     */
    public static @Nullable HistoryReader resumeAfterWrite(
            ClusterArchive archive,
            List<PointName> names,
            FeedPosition position,
            @Nullable HashTag tag,
            Listener listener)
            throws IOException {
        List<PointName> earlierNames =
                names.stream().takeWhile(name -> !position.isInPoint(name)).toList();
        if (earlierNames.size() == names.size()) {
            return null;
        }
        PointName positionName = names.get(earlierNames.size());
        // Which shards wait depends on every point since the last consistent one.
        boolean mayWait = tag == null && (position.isMerged() || !positionName.isConsistent());
        long baseNumber = findBaseNumber(earlierNames, position.pointNumber(), mayWait);
        List<PointName> baseNames = earlierNames.stream()
                .filter(name -> name.number() == baseNumber)
                .toList();
        if (baseNames.isEmpty()) {
            return null;
        }
        HistoryReader reader = new HistoryReader(archive, names, baseNames, tag, listener);
        if (position.isMerged()) {
            // Only with the same points is the order the same.
            int pointCount = earlierNames.size() - earlierNames.indexOf(baseNames.getFirst());
            if (tag == null && pointCount == Math.max(1, position.pointNumber() - baseNumber)) {
                reader.replayedPosition = position;
                reader.replayedNames = Set.copyOf(earlierNames);
            } else if (tag == null) {
                reader.skippedPosition = position;
            } else {
                reader.feed.skipShardWrites(position.shardId(), position.sequence());
            }
        } else if (!mayWait) {
            reader.unmergedPosition = position;
            reader.feed.skipWrites(archive.readPoint(positionName), position.shardId(), position.sequence());
        }
        return reader;
    }

    /** If the first number was used twice, the reader has begun at the earlier of those points. */
    private static long findBaseNumber(List<PointName> earlierNames, long positionNumber, boolean needsConsistency) {
        long baseNumber = positionNumber - 1;
        for (PointName name : earlierNames.reversed()) {
            if (needsConsistency && name.number() == baseNumber && !name.isConsistent()) {
                baseNumber--;
            }
        }
        return Math.max(1, baseNumber);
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
            if (replayedPosition != null && names.get(index).number() > lastName.number() + 1) {
                throw createExpiredException(replayedPosition);
            }
            latestMillis = Math.max(latestMillis, PointName.computeCutEndMillis(names, index));
            if (!isLateForReplay(names.get(index))) {
                readPoint(names.get(index), !names.get(index).isConsistent());
            }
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

    private static DamagedArchiveException createExpiredException(FeedPosition position) {
        return new DamagedArchiveException(
                "the points before position=" + position.formatText() + " have expired or are missing");
    }

    private boolean isSkipped(FeedPosition position) {
        return skippedPosition != null
                && position.pointNumber() <= skippedPosition.pointNumber()
                && position.sequence() <= skippedPosition.sequence()
                && ShardIds.haveCommonSlots(position.shardId(), skippedPosition.shardId());
    }

    private boolean isLateForReplay(PointName name) {
        return replayedPosition != null
                && name.number() <= replayedPosition.pointNumber()
                && !replayedPosition.isInPoint(name)
                && !replayedNames.contains(name);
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
        for (ShardChain chain : chains) {
            if (tag == null && isMerged(name)) {
                cursors.put(chain.shardId(), feed.openChain(name, chain));
            } else {
                feed.readChain(name, chain);
            }
        }
        new PointMerger(cursors, this::findShardOfKey, mayWait ? deliveredHomes : null)
                .deliverWrites(finishedShardIds.computeIfAbsent(name, _ -> new HashSet<>()));
        finishedShardIds.clear();
        if (replayedPosition != null && replayedPosition.isInPoint(name)) {
            throw new DamagedArchiveException("the archive has no write at position=" + replayedPosition.formatText());
        }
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
                        // The consumer discards its lines of this range, and the cluster's writes may have those
                        // sequences.
                        if (skippedPosition != null && ShardIds.haveCommonSlots(shardId, skippedPosition.shardId())) {
                            skippedPosition = null;
                        }
                        if (replayedPosition == null) {
                            listener.handleGap(name, shardId, previousSequence, lastSequence, true);
                        }
                    });
                }
            }
        }
    }

    private boolean isMerged(PointName name) {
        return unmergedPosition == null || name.number() > unmergedPosition.pointNumber();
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
