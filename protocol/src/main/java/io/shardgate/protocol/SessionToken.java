package io.shardgate.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.zip.CRC32C;

/**
 * An immutable list of {@code (shard, sequence)} entries of one cluster, oldest first.
 *
 * <p>Invariants: an unfolded entry covers all that the session has seen, in every slot for which it is used. Only eviction removes an
 * entry. The {@linkplain SessionSummaries summary} then stands for each missing one, so that it can be refused after a forced recovery.
 *
 * <p>The entry of a split shard stays beside those of its descendants, so that each of them can refuse it after a forced recovery.
 * A slot's sequence is the highest of the entries that contain it. An entry is therefore dropped only together with its ancestors.
 *
 * <p>A {@linkplain FoldedSequences folded} entry makes a read fresh. A descendant's unfolded entry supersedes it.
 *
 * <p>The text is unpadded base64url of: format version (1 byte), cluster ID (8), entries (two unsigned varints each),
 * CRC32C of the preceding bytes (4). A summary is the first entry. The others stay in this binary form, so an update is one array copy.
 *
 * <p>An exact folded entry is written as an open-ended one whose shard ID has a redundant last byte, so earlier releases read the stricter kind.
 * The shard ID of an unfolded entry has that byte too. An earlier client drops it, and may not have folded the entry after a transaction, so
 * an unfolded entry without it is read as an exact one.
 */
public final class SessionToken {
    /** The text that starts a session on any cluster. */
    public static final String NEW = "NEW";

    /** The sequence of a shard without an entry. */
    public static final long NO_SEQUENCE = -1;

    public static final int MAX_TEXT_LENGTH = 512;

    private static final byte[] NEW_BYTES = NEW.getBytes(StandardCharsets.US_ASCII);
    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_LENGTH = 1 + Long.BYTES;
    private static final int CHECKSUM_LENGTH = Integer.BYTES;
    private static final int MAX_VARINT_LENGTH = 9;
    private static final int SUMMARY_ID_LENGTH = getVarintLength(SessionSummaries.ENTRY_ID);
    private static final int MAX_ENTRIES_LENGTH =
            MAX_TEXT_LENGTH / 4 * 3 - HEADER_LENGTH - SUMMARY_ID_LENGTH - MAX_VARINT_LENGTH - CHECKSUM_LENGTH;
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    /** The binary form without the summary. */
    private final byte[] bytes;

    private final long summary;

    /** Receives one entry of a token. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visitEntry(int shardId, long sequence);
    }

    private SessionToken(byte[] bytes, long summary) {
        this.bytes = bytes;
        this.summary = summary;
    }

    public static SessionToken createEmpty(long clusterId) {
        byte[] bytes = new byte[HEADER_LENGTH + CHECKSUM_LENGTH];
        ByteBuffer.wrap(bytes).put(FORMAT_VERSION).putLong(clusterId);
        return new SessionToken(setChecksum(bytes), SessionSummaries.INITIAL);
    }

    /**
     * Parses {@link #NEW} or a token of the cluster {@code clusterId}.
     *
     * @throws InvalidTokenException if {@code text} is malformed or from another cluster
     */
    public static SessionToken parseToken(byte[] text, long clusterId) {
        if (Arrays.equals(text, NEW_BYTES)) {
            return createEmpty(clusterId);
        }
        SessionToken token = parseToken(text);
        token.checkClusterId(clusterId);
        return token;
    }

    /**
     * Parses a token of any cluster. {@link #NEW} names no cluster and is refused.
     *
     * @throws InvalidTokenException if {@code text} is malformed
     */
    public static SessionToken parseToken(byte[] text) {
        if (text.length > MAX_TEXT_LENGTH) {
            throw new InvalidTokenException("token length=" + text.length + " exceeds limit=" + MAX_TEXT_LENGTH);
        }
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw new InvalidTokenException("token is not base64url text");
        }
        int end = bytes.length - CHECKSUM_LENGTH;
        if (end < HEADER_LENGTH || ByteBuffer.wrap(bytes).getInt(end) != computeChecksum(bytes)) {
            throw new InvalidTokenException("token of length=" + text.length + " has an invalid checksum");
        }
        if (bytes[0] != FORMAT_VERSION) {
            throw new InvalidTokenException("token has unsupported formatVersion=" + bytes[0]);
        }
        SessionToken token = new SessionToken(bytes, SessionSummaries.INITIAL);
        token.checkEntries();
        if (end == HEADER_LENGTH || token.readVarint(HEADER_LENGTH) != SessionSummaries.ENTRY_ID) {
            return token;
        }
        // An earlier release folds the summary like any entry, which shows no eviction: that would have removed the
        // summary first.
        return token.dropEntry(HEADER_LENGTH)
                .withSummary(FoldedSequences.unfoldSequence(token.readVarint(token.skipVarint(HEADER_LENGTH))));
    }

    public long getSummary() {
        return summary;
    }

    public SessionToken withSummary(long newSummary) {
        return newSummary == summary ? this : new SessionToken(bytes, newSummary);
    }

    /** Returns whether the session has seen nothing, so that its start time may still rise. */
    public boolean isUnused() {
        return getEntriesEnd() == HEADER_LENGTH && !hasEvicted();
    }

    public long getClusterId() {
        return ByteBuffer.wrap(bytes).getLong(1);
    }

    /** Returns the entry of {@code shardId}, or {@link #NO_SEQUENCE}. */
    public long getSequence(int shardId) {
        int offset = findEntry(shardId);
        return offset == getEntriesEnd() ? NO_SEQUENCE : readSequence(offset);
    }

    /** Returns the highest entry of {@code shardId} and its ancestors, or the default entry. */
    public long getInheritedSequence(int shardId) {
        return ShardIds.isRoot(shardId)
                ? replaceIfMissing(getSequence(shardId))
                : findMaxSequence(entryId -> ShardIds.containsShard(entryId, shardId));
    }

    /** Returns the highest entry whose shard ID {@code isIncluded} accepts, or the default entry. A folded entry counts only if it is the deepest. */
    public long findMaxSequence(IntPredicate isIncluded) {
        long maxSequence = NO_SEQUENCE;
        long deepestId = -1;
        long deepestSequence = NO_SEQUENCE;
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            int shardId = (int) readVarint(offset);
            if (isIncluded.test(shardId)) {
                maxSequence = Math.max(maxSequence, FoldedSequences.discardIfFolded(readVarint(skipVarint(offset))));
                deepestSequence = shardId > deepestId ? readSequence(offset) : deepestSequence;
                deepestId = Math.max(deepestId, shardId);
            }
        }
        // An exact entry may be an unfolded one of an earlier client, and so below those of its ancestors.
        return replaceIfMissing(
                FoldedSequences.isExact(deepestSequence)
                        ? FoldedSequences.foldExactly(
                                Math.max(maxSequence, FoldedSequences.unfoldSequence(deepestSequence)))
                        : Math.max(maxSequence, deepestSequence));
    }

    /**
     * Returns whether a member of {@code shardId} may answer a read without confirming its term: the token has an unfolded entry of that
     * shard, and none of a descendant, which would show that the caller has missed a split.
     */
    public boolean allowsTokenRead(int shardId) {
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            if (isDescendant((int) readVarint(offset), shardId)) {
                return false;
            }
        }
        return FoldedSequences.discardIfFolded(getSequence(shardId)) != NO_SEQUENCE;
    }

    /** Returns this token if it has an entry of {@code shardId}, and otherwise one without that shard's ancestors. */
    public SessionToken dropAncestorsIfMissing(int shardId) {
        if (ShardIds.isRoot(shardId) || getSequence(shardId) != NO_SEQUENCE) {
            return this;
        }
        SessionToken token = this;
        for (int ancestorId : ShardIds.streamPath(shardId).toArray()) {
            int offset = token.findEntry(ancestorId);
            token = offset == token.getEntriesEnd() ? token : token.dropEntry(offset);
        }
        return token;
    }

    /** Visits the entries, oldest first. */
    public void visitEntries(EntryVisitor visitor) {
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            visitor.visitEntry((int) readVarint(offset), readSequence(offset));
        }
    }

    /**
     * Returns a token whose entry for {@code shardId} is at least {@code sequence}, without the oldest entries that no
     * longer fit. Returns this token if {@code sequence} is {@link #NO_SEQUENCE}, or if a recent entry already covers it.
     * It replaces a folded entry, which the request that returned {@code sequence} must have carried.
     */
    public SessionToken raiseEntry(int shardId, long sequence) {
        if (shardId < 0 || shardId >= ShardIds.ID_LIMIT || sequence < NO_SEQUENCE) {
            throw new IllegalArgumentException("invalid entry: shardId=" + shardId + ", sequence=" + sequence);
        }
        int end = getEntriesEnd();
        int entryStart = findEntry(shardId);
        long oldSequence = entryStart == end ? NO_SEQUENCE : FoldedSequences.discardIfFolded(readSequence(entryStart));
        boolean isRecent = end - entryStart < MAX_ENTRIES_LENGTH / 2;
        if (sequence == NO_SEQUENCE || (sequence <= oldSequence && isRecent)) {
            return this;
        }
        long newSequence = Math.max(sequence, oldSequence);
        int entryEnd = entryStart == end ? end : skipEntry(entryStart);
        boolean isPadded = !FoldedSequences.isOpenEnded(newSequence);
        int suffixLength =
                end - entryEnd + getVarintLength(shardId) + (isPadded ? 1 : 0) + getVarintLength(newSequence);
        if (suffixLength > MAX_ENTRIES_LENGTH) {
            return dropEntry(HEADER_LENGTH)
                    .markEviction()
                    .raiseEntry(shardId, newSequence)
                    .dropAncestorsIfMissing((int) readVarint(HEADER_LENGTH));
        }
        int keptStart = HEADER_LENGTH;
        while (entryStart - keptStart + suffixLength > MAX_ENTRIES_LENGTH) {
            keptStart = skipEntry(keptStart);
        }
        ByteBuffer output = ByteBuffer.allocate(HEADER_LENGTH + entryStart - keptStart + suffixLength + CHECKSUM_LENGTH)
                .put(bytes, 0, HEADER_LENGTH)
                .put(bytes, keptStart, entryStart - keptStart)
                .put(bytes, entryEnd, end - entryEnd);
        writeVarint(output, shardId, isPadded);
        writeVarint(output, FoldedSequences.widenIfExact(newSequence), false);
        SessionToken token = new SessionToken(setChecksum(output.array()), summary);
        return keptStart == HEADER_LENGTH ? token : token.markEviction().dropAncestorsOfMissingEntries(this, keptStart);
    }

    /**
     * Returns a token that is at least as strong as both: each shard of either, {@linkplain FoldedSequences#mergeSequences merged}.
     *
     * @throws InvalidTokenException if {@code other} is from another cluster
     */
    public SessionToken mergeWith(SessionToken other) {
        other.checkClusterId(getClusterId());
        long mergedSummary = isUnused() || other.isUnused()
                ? (isUnused() ? other.summary : summary)
                : SessionSummaries.mergeSummaries(summary, other.summary);
        SessionToken merged = createEmpty(getClusterId()).withSummary(mergedSummary);
        for (SessionToken source : List.of(this, other)) {
            for (int offset = HEADER_LENGTH; offset < source.getEntriesEnd(); offset = source.skipEntry(offset)) {
                int shardId = (int) source.readVarint(offset);
                // The summary covers both branches. Merged with a sequence it would be 0, which is stricter than any
                // summary but one.
                if (mergedSummary == SessionSummaries.UNKNOWN_SHARDS
                        || (!usesSummary(shardId) && !other.usesSummary(shardId))) {
                    merged = merged.raiseEntry(
                            shardId,
                            FoldedSequences.mergeSequences(
                                    getInheritedSequence(shardId), other.getInheritedSequence(shardId)));
                }
            }
        }
        return merged.dropAncestorsOfMissingEntries(this, getEntriesEnd())
                .dropAncestorsOfMissingEntries(other, other.getEntriesEnd());
    }

    /** Returns this token with all entries folded, except that of {@code keptShardId}. */
    public SessionToken foldOtherEntries(int keptShardId) {
        return mapOtherEntries(keptShardId, FoldedSequences::foldExactly);
    }

    /** Returns this token with all entries open-ended, except that of {@code keptShardId}. */
    public SessionToken widenOtherEntries(int keptShardId) {
        return mapOtherEntries(keptShardId, FoldedSequences::foldSequence);
    }

    private SessionToken mapOtherEntries(int keptShardId, LongUnaryOperator entryMapper) {
        SessionToken token = createEmpty(getClusterId()).withSummary(summary);
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            int shardId = (int) readVarint(offset);
            if (shardId != keptShardId) {
                token = token.raiseEntry(shardId, entryMapper.applyAsLong(getInheritedSequence(shardId)));
            }
        }
        return token.raiseEntry(keptShardId, getSequence(keptShardId))
                .dropAncestorsOfMissingEntries(this, getEntriesEnd());
    }

    /** Folds the entries of the descendants of {@code shardId} that do not cover its reply with {@code sequence}. */
    public SessionToken foldOlderDescendants(int shardId, long sequence) {
        SessionToken token = this;
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            int entryId = (int) readVarint(offset);
            long entry = readSequence(offset);
            if (isDescendant(entryId, shardId)
                    && !FoldedSequences.isOpenEnded(entry)
                    && FoldedSequences.unfoldSequence(entry) < sequence) {
                token = token.raiseEntry(entryId, FoldedSequences.foldSequence(entry));
            }
        }
        return token;
    }

    /** Returns whether {@link #foldOtherEntries} would strengthen this token. */
    public boolean hasOtherUnfoldedEntry(int keptShardId) {
        return hasOtherEntry(keptShardId, entry -> !FoldedSequences.isFolded(entry));
    }

    /** Returns whether {@link #widenOtherEntries} would strengthen this token. */
    public boolean hasOtherBoundedEntry(int keptShardId) {
        return hasOtherEntry(keptShardId, entry -> !FoldedSequences.isOpenEnded(entry));
    }

    private boolean hasOtherEntry(int keptShardId, LongPredicate entryFilter) {
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            if (readVarint(offset) != keptShardId && entryFilter.test(readSequence(offset))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Makes the entries of all slots of a transaction's participant open-ended, because its part takes effect at an unknown sequence after
     * {@code sequence}. That replaces the shard's entry, so it must be lower, or from a request that has carried the entry. An exact
     * {@code sequence} stays exact.
     */
    public SessionToken addParticipant(int shardId, long sequence) {
        long entry = FoldedSequences.isExact(sequence) ? sequence : FoldedSequences.foldSequence(sequence);
        SessionToken token = raiseEntry(shardId, entry);
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            int entryId = (int) readVarint(offset);
            if (isDescendant(entryId, shardId)) {
                token = token.raiseEntry(entryId, FoldedSequences.mergeSequences(readSequence(offset), entry));
            }
        }
        return token;
    }

    /**
     * Adds the summary of a stored reply from {@code homeShardId}. {@link SessionSummaries#UNKNOWN_SHARDS} lowers the other entries to 0. They
     * stay, because an earlier release ignores the summary.
     */
    public SessionToken addSummary(long replySummary, int homeShardId) {
        SessionToken token = replySummary == SessionSummaries.UNKNOWN_SHARDS
                ? mapOtherEntries(homeShardId, entry -> FoldedSequences.foldSequence(0))
                : this;
        return token.withSummary(SessionSummaries.mergeSummaries(summary, replySummary));
    }

    /** Returns at most {@link #MAX_TEXT_LENGTH} URL-safe ASCII bytes. */
    public byte[] encodeText() {
        if (summary == SessionSummaries.INITIAL) {
            return ENCODER.encode(bytes);
        }
        ByteBuffer output = ByteBuffer.allocate(bytes.length + SUMMARY_ID_LENGTH + getVarintLength(summary))
                .put(bytes, 0, HEADER_LENGTH);
        writeVarint(output, SessionSummaries.ENTRY_ID, false);
        writeVarint(output, summary, false);
        return ENCODER.encode(setChecksum(
                output.put(bytes, HEADER_LENGTH, bytes.length - HEADER_LENGTH).array()));
    }

    @Override
    public String toString() {
        return new String(encodeText(), StandardCharsets.US_ASCII);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SessionToken token && Arrays.equals(bytes, token.bytes) && summary == token.summary;
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    private boolean hasEvicted() {
        return SessionSummaries.getDefaultEntry(summary) != NO_SEQUENCE;
    }

    private SessionToken markEviction() {
        return withSummary(SessionSummaries.markEviction(summary));
    }

    private boolean usesSummary(int shardId) {
        return hasEvicted() && getInheritedSequence(shardId) == SessionSummaries.getDefaultEntry(summary);
    }

    private long replaceIfMissing(long sequence) {
        return sequence == NO_SEQUENCE ? SessionSummaries.getDefaultEntry(summary) : sequence;
    }

    private static boolean isDescendant(int entryId, int shardId) {
        return entryId != shardId && ShardIds.containsShard(shardId, entryId);
    }

    /** Considers the entries of {@code source} before {@code endOffset}. */
    private SessionToken dropAncestorsOfMissingEntries(SessionToken source, int endOffset) {
        SessionToken token = this;
        for (int offset = HEADER_LENGTH; offset < endOffset; offset = source.skipEntry(offset)) {
            token = token.dropAncestorsIfMissing((int) source.readVarint(offset));
        }
        return token;
    }

    private SessionToken dropEntry(int offset) {
        int keptStart = skipEntry(offset);
        ByteBuffer output = ByteBuffer.allocate(offset + bytes.length - keptStart)
                .put(bytes, 0, offset)
                .put(bytes, keptStart, bytes.length - keptStart);
        return new SessionToken(setChecksum(output.array()), summary);
    }

    private void checkClusterId(long expectedClusterId) {
        if (getClusterId() != expectedClusterId) {
            throw new InvalidTokenException(
                    "token has clusterId=" + getClusterId() + ", expected clusterId=" + expectedClusterId);
        }
    }

    private void checkEntries() {
        int end = getEntriesEnd();
        int offset = HEADER_LENGTH;
        while (offset < end) {
            int nextOffset = skipCheckedVarint(skipCheckedVarint(offset));
            if (readVarint(offset) >= ShardIds.ID_LIMIT) {
                throw new InvalidTokenException("token has invalid shardId=" + readVarint(offset));
            }
            offset = nextOffset;
        }
    }

    private int skipCheckedVarint(int offset) {
        int limit = Math.min(getEntriesEnd(), offset + MAX_VARINT_LENGTH);
        for (int index = offset; index < limit; index++) {
            if (bytes[index] >= 0) {
                return index + 1;
            }
        }
        throw new InvalidTokenException("token has a malformed entry at offset=" + offset);
    }

    private int getEntriesEnd() {
        return bytes.length - CHECKSUM_LENGTH;
    }

    /** Returns the offset of the entry of {@code shardId}, or the end of the entries. */
    private int findEntry(int shardId) {
        int end = getEntriesEnd();
        int offset = HEADER_LENGTH;
        while (offset < end && readVarint(offset) != shardId) {
            offset = skipEntry(offset);
        }
        return offset;
    }

    private int skipEntry(int offset) {
        return skipVarint(skipVarint(offset));
    }

    private int skipVarint(int offset) {
        int index = offset;
        while (bytes[index] < 0) {
            index++;
        }
        return index + 1;
    }

    /** Returns the sequence of the entry at {@code offset}. */
    private long readSequence(int offset) {
        long sequence = readVarint(skipVarint(offset));
        return isPadded(offset) == FoldedSequences.isFolded(sequence)
                ? FoldedSequences.foldExactly(FoldedSequences.unfoldSequence(sequence))
                : sequence;
    }

    private boolean isPadded(int offset) {
        int sequenceOffset = skipVarint(offset);
        return sequenceOffset > offset + 1 && bytes[sequenceOffset - 1] == 0;
    }

    private long readVarint(int offset) {
        long value = 0;
        for (int index = offset, shift = 0; ; index++, shift += 7) {
            value |= (long) (bytes[index] & 0x7F) << shift;
            if (bytes[index] >= 0) {
                return value;
            }
        }
    }

    private static void writeVarint(ByteBuffer output, long value, boolean isPadded) {
        long remaining = value;
        while (remaining > 0x7F) {
            output.put((byte) (remaining | 0x80));
            remaining >>>= 7;
        }
        output.put((byte) (isPadded ? remaining | 0x80 : remaining));
        if (isPadded) {
            output.put((byte) 0);
        }
    }

    private static int getVarintLength(long value) {
        return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    private static byte[] setChecksum(byte[] bytes) {
        ByteBuffer.wrap(bytes).putInt(bytes.length - CHECKSUM_LENGTH, computeChecksum(bytes));
        return bytes;
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - CHECKSUM_LENGTH);
        return (int) checksum.getValue();
    }
}
