package io.shardgate.client;

import static io.shardgate.protocol.SessionToken.NO_SEQUENCE;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.PoolTable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The {@code (shard, sequence)} entries of one session, least recently raised first. Not thread-safe.
 *
 * <p>A missing entry makes a read fresh, so it is stronger than any entry. Removing an entry while calls are in flight
 * is unsafe, because a late reply could restore an older sequence. Eviction therefore waits until no call is in flight,
 * and an entry that must become missing earlier is <em>invalidated</em>: it counts as missing, is folded at the sequence of any late
 * reply, and becomes valid through the reply to a call that began after the invalidation.
 *
 * <p>An entry that may precede a transaction or a duplicate write is invalid and <em>folded</em>: calls carry it as a {@link FoldedSequences folded sequence}, so
 * that its shard can still refuse it after a forced recovery. It is exact, unless the session may have seen a write whose sequence it lacks.
 *
 * <p>A child without an entry has that of its nearest ancestor, valid or not. An entry is evicted only together with its ancestors.
 * The session's {@linkplain SessionSummaries summary} then stands for it.
 */
final class SessionEntries {
    /** About as many as a token holds. */
    static final int MAX_IDLE_ENTRY_COUNT = 64;

    private static final long INVALID_FLAG = 1L << 32;
    private static final long FOLDED_FLAGS = INVALID_FLAG | 1L << 33;
    private static final long OPEN_ENDED_FLAGS = FOLDED_FLAGS | 1L << 34;
    private static final long[] EMPTY = {};

    /** Two elements for each entry: the shard ID with its flag, and the sequence. */
    private long[] elements = EMPTY;

    /** The splits that an imported token shows. Only a router's announcement applies to other sessions, because a token may be forged. */
    private Set<Integer> importedSplitIds = Set.of();

    /** {@code NO_SEQUENCE} until the first reply with a sequence. */
    private long summary = NO_SEQUENCE;

    private int elementCount;
    private int inFlightCount;
    private int invalidationCount;

    /** The {@link #invalidationCount} after the last {@link #invalidateOtherEntries}, which also covers the entries that were missing. */
    private int lastDropCount;

    /** The last {@link #lastDropCount} that has made the entries open-ended. */
    private int lastWideningCount;

    /** Counts a call as in flight, and returns the value to pass to {@link #raiseEntry} with its reply. */
    int beginCall() {
        inFlightCount++;
        return invalidationCount;
    }

    void endCall() {
        int excessCount = elementCount - 2 * MAX_IDLE_ENTRY_COUNT;
        if (--inFlightCount == 0 && excessCount > 0) {
            for (int index = 0; index < excessCount; index += 2) {
                invalidateAncestors((int) elements[index]);
                summary = elements[index + 1] == NO_SEQUENCE ? summary : SessionSummaries.markEviction(getSummary());
            }
            elementCount -= excessCount;
            System.arraycopy(elements, excessCount, elements, 0, elementCount);
        }
    }

    private long getSummary() {
        return summary == NO_SEQUENCE ? SessionSummaries.INITIAL : summary;
    }

    /** Returns what a call sends for the shards without an entry, and for those of an unknown pool, or {@code NO_SEQUENCE}. */
    long getDefaultEntry(boolean hasUnknownPool) {
        return SessionSummaries.getDefaultEntry(
                hasUnknownPool && summary != NO_SEQUENCE ? SessionSummaries.markEviction(summary) : summary);
    }

    /** Follows the update of the entry for a call that has begun at {@code startSummary}, and has carried {@code sentDefaultEntry}. */
    void recordReply(int shardId, long startSummary, long sentDefaultEntry) {
        if (summary == SessionSummaries.UNKNOWN_SHARDS && sentDefaultEntry != summary) {
            // The new entry would replace a default entry that the shard has not seen.
            setOpenEndedEntry(shardId, 0);
        }
        addSummary(startSummary, shardId);
    }

    /** Adds the summary of a reply from {@code shardId}. */
    void addSummary(long replySummary, int shardId) {
        summary = summary == NO_SEQUENCE ? replySummary : SessionSummaries.mergeSummaries(summary, replySummary);
        for (int index = 0; replySummary == SessionSummaries.UNKNOWN_SHARDS && index < elementCount; index += 2) {
            if ((int) elements[index] != shardId) {
                elements[index] |= OPEN_ENDED_FLAGS;
                elements[index + 1] = 0;
            }
        }
    }

    /** Returns the shard under which the session keeps {@code slot}, which is in {@code shardId} according to {@code pools}. */
    int findEntryShardId(PoolTable pools, int shardId, int slot) {
        int entryId = shardId;
        while (!importedSplitIds.isEmpty() && importedSplitIds.contains(entryId)) {
            entryId = ShardIds.getChildId(
                    entryId, pools.getSlots(entryId).getHalf(0).containsSlot(slot) ? 0 : 1);
        }
        return entryId;
    }

    long getSequence(int shardId) {
        int index = findNearestEntry(shardId);
        return index < 0 ? NO_SEQUENCE : encodeSequence(index);
    }

    /**
     * Makes the entries of all slots of a participant of the session's transaction open-ended, from at most {@code newEntry}. An entry
     * rises to that only if the shard has accepted it, as the {@code sentEntry} of this call. An exact {@code newEntry} is that of a read.
     */
    void addParticipant(int shardId, long newEntry, long sentEntry) {
        List<Integer> descendantIds = IntStream.range(0, elementCount / 2)
                .mapToObj(entryIndex -> (int) elements[2 * entryIndex])
                .filter(entryId -> entryId != shardId && ShardIds.containsShard(shardId, entryId))
                .toList();
        if (FoldedSequences.isExact(newEntry) && descendantIds.isEmpty()) {
            raiseEntry(shardId, newEntry, sentEntry, invalidationCount);
            return;
        }
        long sequence = FoldedSequences.unfoldSequence(newEntry);
        if (sentEntry != NO_SEQUENCE && sentEntry == getSequence(shardId)) {
            int index = moveEntryToEnd(shardId);
            elements[index + 1] = sequence;
        }
        descendantIds.forEach(entryId -> setOpenEndedEntry(entryId, sequence));
        setOpenEndedEntry(shardId, sequence);
    }

    private void setOpenEndedEntry(int shardId, long maxSequence) {
        int index = moveEntryToEnd(shardId);
        elements[index] |= OPEN_ENDED_FLAGS;
        if (elements[index + 1] == NO_SEQUENCE || elements[index + 1] > maxSequence) {
            elements[index + 1] = maxSequence;
        }
    }

    private long encodeSequence(int index) {
        long sequence = elements[index + 1];
        if ((elements[index] & FOLDED_FLAGS) == FOLDED_FLAGS && sequence != NO_SEQUENCE) {
            return (elements[index] & OPEN_ENDED_FLAGS) == OPEN_ENDED_FLAGS
                    ? FoldedSequences.foldSequence(sequence)
                    : FoldedSequences.foldExactly(sequence);
        }
        return (elements[index] & INVALID_FLAG) != 0 ? NO_SEQUENCE : sequence;
    }

    /** Returns whether {@code shardId} is a child that the session has not used yet. */
    boolean isInherited(int shardId) {
        return !ShardIds.isRoot(shardId) && findEntry(shardId) < 0;
    }

    /** Records the {@code newEntry} of the reply to a call that has carried {@code sentEntry}. */
    void raiseEntry(int shardId, long newEntry, long sentEntry, int invalidationCountAtBegin) {
        boolean isFolded = FoldedSequences.isExact(newEntry);
        long sequence = isFolded ? FoldedSequences.unfoldSequence(newEntry) : newEntry;
        boolean isOutdated = invalidationCountAtBegin - lastDropCount < 0 && findEntry(shardId) < 0;
        boolean isWidened = isOutdated && invalidationCountAtBegin - lastWideningCount < 0;
        int index = moveEntryToEnd(shardId);
        if (encodeSequence(index) != sentEntry
                && sequence != sentEntry
                && elements[index + 1] != NO_SEQUENCE
                && FoldedSequences.maySpanRecovery(elements[index + 1], sequence)) {
            // No shard has seen both sequences, so the higher one could hide the loss of the lower.
            setOpenEndedEntry(shardId, sequence);
            invalidationCount++;
            return;
        }
        elements[index] |= isOutdated || isFolded || (elements[index] & INVALID_FLAG) != 0 ? FOLDED_FLAGS : 0;
        elements[index] |= isWidened ? OPEN_ENDED_FLAGS : 0;
        elements[index + 1] = Math.max(elements[index + 1], sequence);
        if (isFolded) {
            invalidationCount++;
        } else if (invalidationCountAtBegin == invalidationCount) {
            elements[index] = shardId;
        }
    }

    /** Makes the next read of the shard fresh, which sees everything that the session has seen so far. */
    void foldEntry(int shardId) {
        int index = moveEntryToEnd(shardId);
        elements[index] |= OPEN_ENDED_FLAGS;
        invalidationCount++;
    }

    /** Like {@link #foldEntry}, but discards the sequence, which is right only after {@code BADTOKEN}. */
    void invalidateEntry(int shardId) {
        int index = moveEntryToEnd(shardId);
        elements[index] = shardId | INVALID_FLAG;
        elements[index + 1] = NO_SEQUENCE;
        invalidationCount++;
    }

    /** Unless {@code isExact}, the session may have seen a transaction in {@code keptShardId}, whose other parts have unknown sequences. */
    void invalidateOtherEntries(int keptShardId, boolean isExact) {
        long flags = isExact ? FOLDED_FLAGS : OPEN_ENDED_FLAGS;
        for (int index = 0; index < elementCount; index += 2) {
            elements[index] |= (int) elements[index] == keptShardId ? 0 : flags;
        }
        lastDropCount = ++invalidationCount;
        lastWideningCount = isExact ? lastWideningCount : lastDropCount;
    }

    /** A forced recovery affects all shards of a group, and a restore all of the cluster. */
    void invalidateAllEntries() {
        summary = NO_SEQUENCE;
        for (int index = 0; index < elementCount; index += 2) {
            // Each invalidated entry moves to the end.
            invalidateEntry((int) elements[0]);
        }
    }

    void importToken(SessionToken token) {
        Set<Integer> splitIds = new HashSet<>();
        token.visitEntries((shardId, ownSequence) -> {
            ShardIds.streamPath(shardId).skip(1).forEach(splitIds::add);
            long sequence = token.getInheritedSequence(shardId);
            long unfoldedSequence = FoldedSequences.unfoldSequence(sequence);
            long foldedFlags = FoldedSequences.isExact(sequence) ? FOLDED_FLAGS : OPEN_ENDED_FLAGS;
            // The value of a folded ancestor must not be inherited.
            int index = moveEntryToEnd(shardId);
            elements[index] = shardId | (unfoldedSequence == sequence ? 0 : foldedFlags);
            elements[index + 1] = unfoldedSequence;
        });
        importedSplitIds = Set.copyOf(splitIds);
        summary = token.isUnused() ? NO_SEQUENCE : token.getSummary();
    }

    SessionToken exportToken(long clusterId) {
        SessionToken token = SessionToken.createEmpty(clusterId).withSummary(getSummary());
        for (int index = 0; index < elementCount; index += 2) {
            token = token.raiseEntry((int) elements[index], encodeSequence(index));
        }
        for (int index = 0; index < elementCount; index += 2) {
            token = token.dropAncestorsIfMissing((int) elements[index]);
        }
        return token;
    }

    /** Requires that no call is in flight. */
    private void invalidateAncestors(int shardId) {
        for (int id = shardId; !ShardIds.isRoot(id); id = ShardIds.getParentId(id)) {
            int index = findEntry(ShardIds.getParentId(id));
            if (index >= 0) {
                elements[index] |= OPEN_ENDED_FLAGS;
            }
        }
    }

    private int findNearestEntry(int shardId) {
        int index = findEntry(shardId);
        return index >= 0 || ShardIds.isRoot(shardId) ? index : findNearestEntry(ShardIds.getParentId(shardId));
    }

    private int findEntry(int shardId) {
        int index = elementCount - 2;
        while (index >= 0 && (int) elements[index] != shardId) {
            index -= 2;
        }
        return index;
    }

    /** Creates the entry if it is missing, and returns its new index. */
    private int moveEntryToEnd(int shardId) {
        int index = findEntry(shardId);
        int sourceIndex = index >= 0 ? index : findNearestEntry(shardId);
        long header = sourceIndex < 0 ? shardId : shardId | (elements[sourceIndex] & OPEN_ENDED_FLAGS);
        long sequence = sourceIndex < 0 ? NO_SEQUENCE : elements[sourceIndex + 1];
        if (index >= 0) {
            elementCount -= 2;
            System.arraycopy(elements, index + 2, elements, index, elementCount - index);
        } else if (elementCount == elements.length) {
            elements = Arrays.copyOf(elements, Math.max(2, 2 * elementCount));
        }
        elements[elementCount++] = header;
        elements[elementCount++] = sequence;
        return elementCount - 2;
    }
}
