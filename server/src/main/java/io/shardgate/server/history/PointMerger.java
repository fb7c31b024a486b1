package io.shardgate.server.history;

import io.shardgate.backup.WriteFeed.ChainCursor;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.commands.transaction.LoggedTransaction;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one point's writes shard by shard, except that a participant's part of a transaction first advances the home's shard to
 * the home's part. If that may not be archived yet, the participant's shard waits for a later point.
 * A {@linkplain Resumption resumed reader} repeats writes unless it has the same order, so that must depend on the archive alone.
 */
final class PointMerger {
    /** The cursor of {@code shardId} must deliver its writes up to {@code lastSequence}. */
    private record Target(int shardId, ChainCursor cursor, long lastSequence) {}

    private final SequencedMap<Integer, ChainCursor> cursorsByShardId;
    private final ToIntFunction<byte[]> shardOfKey;

    /** Absent if the point has the home of each part, or if no shard may wait. */
    private final @Nullable DeliveredHomes deliveredHomes;

    /** For each shard that was searched, the sequences of its homes' parts by attempt ID. */
    private final Map<Integer, Map<ByteBuffer, Long>> homeSequences = new HashMap<>();

    PointMerger(
            SequencedMap<Integer, ChainCursor> cursorsByShardId,
            ToIntFunction<byte[]> shardOfKey,
            @Nullable DeliveredHomes deliveredHomes) {
        this.deliveredHomes = deliveredHomes;
        this.cursorsByShardId = cursorsByShardId;
        this.shardOfKey = shardOfKey;
    }

    /** Skips and extends {@code finishedShardIds}, so that a repetition after a failure has the order of a single call. */
    void deliverWrites(Set<Integer> finishedShardIds) throws IOException {
        for (Map.Entry<Integer, ChainCursor> shard : cursorsByShardId.entrySet()) {
            if (!finishedShardIds.contains(shard.getKey())) {
                reachTarget(new Target(shard.getKey(), shard.getValue(), Long.MAX_VALUE));
                finishedShardIds.add(shard.getKey());
            }
        }
    }

    /** A home's part precedes its participants' in time, so no shard waits for itself unless a forced recovery has mixed histories. */
    private void reachTarget(Target firstTarget) throws IOException {
        Deque<Target> targets = new ArrayDeque<>();
        Set<Integer> waitingShardIds = new HashSet<>(Set.of(firstTarget.shardId()));
        targets.push(firstTarget);
        while (!targets.isEmpty()) {
            Target target = targets.element();
            ArchivedWrite write = target.cursor().peekWrite();
            if (write == null || write.sequence() > target.lastSequence()) {
                waitingShardIds.remove(targets.pop().shardId());
                continue;
            }
            LoggedTransaction part = findTransaction(write);
            if (part != null && !part.isHome()) {
                int homeShardId = shardOfKey.applyAsInt(part.homeKey());
                ChainCursor homeCursor =
                        waitingShardIds.contains(homeShardId) ? null : cursorsByShardId.get(homeShardId);
                Target home = homeCursor == null ? null : findUndeliveredHome(part, homeShardId, homeCursor);
                if (home != null) {
                    waitingShardIds.add(homeShardId);
                    targets.push(home);
                    continue;
                } else if (homeCursor != null
                        && deliveredHomes != null
                        && deliveredHomes.mayBeUnarchived(part, homeCursor.getLastSequence())) {
                    return;
                }
            }
            target.cursor().deliverWrite();
            if (part != null && deliveredHomes != null) {
                deliveredHomes.recordDelivery(part);
            }
        }
    }

    private @Nullable Target findUndeliveredHome(LoggedTransaction part, int shardId, ChainCursor cursor)
            throws IOException {
        ArchivedWrite nextWrite = cursor.peekWrite();
        if (nextWrite == null) {
            return null;
        }
        Long sequence = getHomeSequences(shardId, cursor).get(ByteBuffer.wrap(part.attemptId()));
        return sequence == null || sequence < nextWrite.sequence() ? null : new Target(shardId, cursor, sequence);
    }

    private Map<ByteBuffer, Long> getHomeSequences(int shardId, ChainCursor cursor) throws IOException {
        Map<ByteBuffer, Long> knownSequences = homeSequences.get(shardId);
        if (knownSequences != null) {
            return knownSequences;
        }
        Map<ByteBuffer, Long> sequences = new HashMap<>();
        cursor.visitUndeliveredWrites(write -> {
            LoggedTransaction part = findTransaction(write);
            if (part != null && part.isHome()) {
                sequences.put(ByteBuffer.wrap(part.attemptId()), write.sequence());
            }
        });
        homeSequences.put(shardId, sequences);
        return sequences;
    }

    private static @Nullable LoggedTransaction findTransaction(ArchivedWrite write) {
        return LoggedTransaction.findTransaction(
                ShardWrite.decodePayload(write.payload()).changes());
    }
}
