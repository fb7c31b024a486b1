package io.shardgate.server.history;

import io.shardgate.backup.SuspectPoints;
import io.shardgate.backup.UploaderClockCheck;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.TagContent;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyLockedException;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.Arguments;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one hash tag at one time, and the archived writes to them since. The keys have every write that was acknowledged
 * before that time, and none that began after it. Where the archive cannot show that, a method throws an IOException.
 */
public final class TagHistory implements HistoryReader.Listener {
    /** The rows, the values and those of the running cluster must fit into the heap of the command together. */
    public static final long MAX_TAG_BYTES = 64 << 20;

    private final ClusterArchive archive;
    private final HashTag tag;
    private final Instant time;
    private final PointName baseName;
    private final RestorePoint basePoint;
    private final ShardChain baseChain;
    private final UploaderClockCheck clockCheck;
    private final ArchivedRows rows;
    private final HistoryReader reader;
    private final TradeSides sides;
    private final Consumer<DecodedWrite> laterWriteListener;
    private final List<SequenceRange> lostRanges = new ArrayList<>();
    private boolean hasLaterWrite;
    private long lastLaterSequence;
    private @Nullable FeedPosition lastLaterPosition;
    private @Nullable String laterGap;
    private List<String> laterConflicts = List.of();

    /** {@code laterWriteListener} receives the writes after {@code time} that {@link #readNewPoints} finds. */
    public TagHistory(ClusterArchive archive, HashTag tag, Instant time, Consumer<DecodedWrite> laterWriteListener)
            throws IOException {
        this.archive = archive;
        this.tag = tag;
        this.time = time;
        this.laterWriteListener = laterWriteListener;
        List<PointName> names = archive.listPoints();
        baseName = PointName.findLastAt(names, time)
                .flatMap(name -> PointName.findLastCutBy(names, name))
                .orElseThrow(() -> new IOException(formatAbsence(time)));
        basePoint = archive.readPoint(baseName);
        baseChain = basePoint
                .findChainOfKey(archive.clusterId(), tag.createKey())
                .filter(chain -> chain.checkpoint() != null)
                .orElseThrow(() -> new IOException(formatAbsence(time)));
        clockCheck = new UploaderClockCheck(names, baseName, basePoint, time);
        clockCheck.checkChainEnd(archive, baseChain);
        rows = new ArchivedRows(
                archive, baseChain, RowTables.getTagPrefix(RowKeys.createHeadKey(tag.createKey())), MAX_TAG_BYTES);
        if (rows.findFirstRow(
                        RowTables.createStartKey(RowTables.FORMAT_1_HEADS),
                        RowTables.createEndKey(RowTables.FORMAT_1_HEADS))
                != null) {
            throw new IOException("the checkpoint of shardId=" + baseChain.shardId()
                    + " has rows of release 0.1.0, which only the restore of a cluster reads");
        }
        sides = new TradeSides(archive, baseName, basePoint);
        reader = HistoryReader.startAfterPoint(archive, names, baseName, tag, this);
    }

    /** Reads the points that the archive has added since the last call. */
    public void readNewPoints() throws IOException {
        reader.readNewPoints();
        laterConflicts = SuspectPoints.listConflictReasons(archive, baseName.number() + 1, Long.MAX_VALUE);
    }

    /** Returns whether the points that were read reach {@code sequence} of {@code shardId}, which has the tag. */
    public boolean hasReached(int shardId, long sequence) {
        return reader.getSequence(shardId) >= sequence;
    }

    /** Returns whether a consistent point has the tag's later writes. Any other point may lack another shard's forced recovery before them. */
    public boolean hasConsistentEnd() {
        return lastLaterPosition == null || reader.hasConsistentPoint(lastLaterPosition);
    }

    /** Returns each reason for which the later writes may not name every trade whose sides a restore separates. */
    public List<String> listMissingHistory() {
        return Stream.of(findRestoredLoss(), findLaterGap(), findPossibleRepair(), sides.findMissingSide())
                .flatMap(Optional::stream)
                .toList();
    }

    /** Describes the first range of writes after the time that the archive lacks, or may have from another copy of the cluster. */
    public Optional<String> findLaterGap() {
        return Optional.ofNullable(laterGap).or(() -> laterConflicts.stream().findFirst());
    }

    /** Describes the first range of undone writes that the keys at the time may have. The other sides of its trades are not restored. */
    Optional<String> findRestoredLoss() {
        return lostRanges.stream()
                .filter(range -> range.first() <= rows.getSequence())
                .findFirst()
                .map(range -> "the shard has since lost its writes from sequence=" + range.first()
                        + ", and the state at time=" + time + " has those up to sequence=" + rows.getSequence()
                        + "; 'changes --tag' lists the trades among them");
    }

    /**
     * Describes the first loss, in any shard, that a later write of the tag may follow. That write may repair a half-done trade: it
     * repeats the tag's part, which the archive lacks if it was lost before its upload, or undoes it because the other side was lost.
     */
    Optional<String> findPossibleRepair() {
        return lostRanges.stream()
                .filter(range -> range.last() < lastLaterSequence)
                .findFirst()
                .map(range -> "the shard has since lost its writes from sequence=" + range.first())
                .or(() -> lastLaterSequence == 0 ? Optional.empty() : findLossOfOtherShard())
                .map(loss -> loss
                        + ", so a later write may be the repair of a trade that 'cluster check-trades' had listed");
    }

    private Optional<String> findLossOfOtherShard() {
        RestorePoint lastPoint = reader.getLastPoint();
        Optional<ShardChain> tagChain = lastPoint.findChainOfKey(archive.clusterId(), tag.createKey());
        return lastPoint.shards().stream()
                .filter(chain -> !tagChain.equals(Optional.of(chain)))
                .flatMap(chain -> chain.lostRanges().stream()
                        .filter(range -> !range.isRestart() && !isInBasePoint(chain.shardId(), range))
                        .map(range -> "shardId=" + chain.shardId() + " has since lost its writes from sequence="
                                + range.first()))
                .findFirst();
    }

    private boolean isInBasePoint(int shardId, SequenceRange range) {
        return basePoint.shards().stream()
                .anyMatch(chain -> ShardIds.haveCommonSlots(chain.shardId(), shardId)
                        && chain.lostRanges().contains(range));
    }

    /** Returns whether a forced recovery has undone the later write with {@code sequence}. The loss of a copy of the cluster may cover live writes. */
    public boolean isLost(long sequence) {
        return lostRanges.stream().anyMatch(range -> range.first() <= sequence && sequence <= range.last())
                && !reader.hasWrite(tag.createKey(), sequence);
    }

    /** Returns why the result of {@link #readKeys} may be wrong. See {@link SuspectPoints}. */
    public List<String> listSuspectReasons() throws IOException {
        long lastNumber = archive.listPoints(baseName.number()).stream()
                .filter(name -> name.isConsistent() && !name.getTime().isBefore(time))
                .mapToLong(PointName::number)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return Stream.concat(
                        SuspectPoints.listReasons(archive, baseName, List.of(baseChain)).stream(),
                        SuspectPoints.listConflictReasons(archive, baseName.number(), lastNumber).stream())
                .distinct()
                .toList();
    }

    /** Returns the whole value of each key that existed at the time. */
    public List<KeyChange> readKeys() throws IOException {
        if (!isPastTime()) {
            throw new IOException(formatAbsence(time) + ", which is after its last restore point");
        }
        try {
            return TagContent.readKeys(RecordReader.wrapRows(rows), tag.text());
        } catch (KeyLockedException conflict) {
            throw new IOException(
                    "a transaction on several slots had locked key="
                            + Arguments.quoteArgument(
                                    RowKeys.copyKeyName(conflict.getLock().headKey())) + " at time=" + time
                            + ", so that state may lack its half; choose a time before or after the transaction",
                    conflict);
        }
    }

    @Override
    public void handleEntry(
            FeedPosition position, ArchivedWrite entry, WriteTime entryTime, @Nullable DecodedWrite write)
            throws IOException {
        if (!isPastTime() && entryTime.latestMillis() <= time.toEpochMilli()) {
            if (!entryTime.isExact() && rows.isChangedBy(entry)) {
                clockCheck.checkEarlierWrite(entry);
            }
            rows.applyWrite(entry);
            return;
        } else if (!isPastTime() && rows.isChangedBy(entry)) {
            if (entryTime.earliestMillis() < time.toEpochMilli()) {
                throw new IOException("the archive cannot tell whether the tag's write with sequence="
                        + entry.sequence() + " precedes time=" + time + ", because its log entry has no time; use "
                        + Instant.ofEpochMilli(entryTime.earliestMillis()) + " to undo it, or "
                        + Instant.ofEpochMilli(entryTime.latestMillis()) + " to keep it");
            }
            hasLaterWrite = true;
        }
        if (write != null && !write.changes().isEmpty()) {
            if (!entryTime.isExact()) {
                clockCheck.checkLaterWrite(entry);
            }
            lastLaterSequence = entry.sequence();
            lastLaterPosition = position;
            laterWriteListener.accept(sides.addSharingTags(position, write));
        }
    }

    @Override
    public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
            throws IOException {
        Instant pointTime = Instant.ofEpochMilli(point.timeMillis());
        if (!isPastTime()) {
            throw new IOException("the archive lacks writes of shardId=" + shardId
                    + " between the last restore point before that time and " + pointTime);
        } else if (isLost) {
            lostRanges.add(new SequenceRange(previousSequence + 1, previousSequence + 1, lastSequence));
        } else if (laterGap == null) {
            laterGap = "the archive lacks the writes of shardId=" + shardId + " from sequence=" + (previousSequence + 1)
                    + " to sequence=" + lastSequence + ", before " + pointTime;
        }
    }

    /** Returns whether every unread write of the tag follows the time. */
    private boolean isPastTime() {
        return hasLaterWrite || reader.getConsistentMillis() >= time.toEpochMilli();
    }

    private static String formatAbsence(Instant time) {
        return "the archive does not have the tag's shard at time=" + time;
    }
}
