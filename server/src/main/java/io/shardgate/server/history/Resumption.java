package io.shardgate.server.history;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which events of a resumed reader its consumer already has. The order of the writes can change with the archive, as when a
 * segment or a point arrives late. An event is therefore omitted only with evidence: an equal progress digest, or its own shard's sequence.
 */
final class Resumption {
    private enum Phase {
        /** The reader looks for the position and its digest, and the consumer gets nothing. */
        REPLAYING,
        /** The reader has begun again, and omits only the writes of the position's shard up to the position. */
        REPEATING,
        FINISHED
    }

    private final ClusterArchive archive;
    private final FeedPosition position;
    private final List<PointName> baseNames;

    /** The earlier reader has delivered every write that all of {@link #baseNames} have. */
    private final boolean isBaseDelivered;

    private Phase phase = Phase.REPLAYING;

    private Resumption(
            ClusterArchive archive, FeedPosition position, List<PointName> baseNames, boolean isBaseDelivered) {
        this.archive = archive;
        this.position = position;
        this.baseNames = baseNames;
        this.isBaseDelivered = isBaseDelivered;
    }

    /** Returns null if {@code names} lack the point of {@code position}, or every earlier one has expired. */
    static @Nullable Resumption createResumption(ClusterArchive archive, List<PointName> names, FeedPosition position)
            throws IOException {
        long firstKeptNumber = archive.readFirstKeptNumber();
        List<PointName> earlierNames = names.stream()
                .takeWhile(name -> !position.isInPoint(name))
                .filter(name -> name.number() >= firstKeptNumber)
                .toList();
        if (earlierNames.isEmpty() || names.stream().noneMatch(position::isInPoint)) {
            return null;
        }
        // A shard may wait in a point that is not consistent. Of the points with one number, the earlier reader may
        // have read any.
        long baseNumber = position.pointNumber() - 1;
        boolean isBaseDelivered = false;
        for (PointName name : earlierNames.reversed()) {
            if (name.number() < baseNumber && isBaseDelivered) {
                break;
            } else if (name.number() <= baseNumber) {
                isBaseDelivered = name.isConsistent();
                baseNumber = isBaseDelivered ? name.number() : name.number() - 1;
            }
        }
        long selectedNumber =
                isBaseDelivered ? baseNumber : earlierNames.getFirst().number();
        List<PointName> baseNames = earlierNames.stream()
                .filter(name -> name.number() == selectedNumber)
                .toList();
        return new Resumption(archive, position, baseNames, isBaseDelivered || selectedNumber == 1);
    }

    List<PointName> getBaseNames() {
        return baseNames;
    }

    boolean isReplaying() {
        return phase == Phase.REPLAYING;
    }

    /** Returns whether the consumer must get the write at {@code next}, which the reader passes once. */
    boolean admitWrite(FeedPosition next) {
        if (phase == Phase.REPLAYING) {
            phase = next.equals(position) ? Phase.FINISHED : phase;
            return false;
        }
        return phase == Phase.FINISHED
                || next.shardId() != position.shardId()
                || next.sequence() > position.sequence()
                || next.pointNumber() > position.pointNumber();
    }

    /** The consumer discards its lines of a copy's writes, and the cluster's own writes may have their sequences. */
    void handleRewind(int shardId) {
        if (phase == Phase.REPEATING && ShardIds.haveCommonSlots(shardId, position.shardId())) {
            phase = Phase.FINISHED;
        }
    }

    /** Returns whether the reader, which has read the point {@code name}, must return to the base points. */
    boolean hasMissedPosition(PointName name) {
        return phase == Phase.REPLAYING && position.isCoveredBy(name);
    }

    /** Throws if that return could omit a write, or if the position is not of this archive. */
    void checkRepetition(PointName name, RestorePoint point) throws IOException {
        if (!isBaseDelivered || baseNames.getFirst().number() < archive.readFirstKeptNumber()) {
            throw new DamagedArchiveException(
                    "the points before position=" + position.formatText() + " have expired or are missing");
        } else if (!position.isInPoint(name) || !hasSequence(point, position.sequence())) {
            throw new DamagedArchiveException("the archive has no write at position=" + position.formatText());
        }
    }

    void beginRepetition(RestorePoint basePoint) {
        // The writes of the shard's parent would be repeated, so their successors must follow them again.
        phase = hasSequence(basePoint, 0) ? Phase.REPEATING : Phase.FINISHED;
    }

    private boolean hasSequence(RestorePoint point, long sequence) {
        return point.shards().stream()
                .anyMatch(chain -> chain.shardId() == position.shardId() && chain.sequence() >= sequence);
    }
}
