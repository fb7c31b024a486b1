package io.shardgate.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * An immutable list of {@code (shard, sequence)} entries of one cluster, oldest first.
 *
 * <p>Invariants: an unfolded entry covers all that the session has seen, in every slot for which it is used. Only eviction removes an
 * entry, because a missing one, although it makes a read fresh, cannot be refused after a forced recovery.
 *
 * <p>The entry of a split shard stays beside those of its descendants, so that each of them can refuse it after a forced recovery.
 * A slot's sequence is the highest of the entries that contain it. An entry is therefore dropped only together with its ancestors.
 *
 * <p>A {@linkplain FoldedSequences folded} entry makes a read fresh. A descendant's unfolded entry supersedes it.
 *
 * <p>The text is unpadded base64url of: format version (1 byte), cluster ID (8), entries (two unsigned varints each),
 * CRC32C of the preceding bytes (4). The token stays in this binary form, so an update is one array copy.
 * An exact folded entry is written as an open-ended one whose shard ID has a redundant last byte, so earlier releases read the stricter kind.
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
    private static final int MAX_ENTRIES_LENGTH = MAX_TEXT_LENGTH / 4 * 3 - HEADER_LENGTH - CHECKSUM_LENGTH;
    private static final int MAX_VARINT_LENGTH = 9;
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    private final byte[] bytes;

    /** Receives one entry of a token. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visitEntry(int shardId, long sequence);
    }

    private SessionToken(byte[] bytes) {
        this.bytes = bytes;
    }

    public static SessionToken createEmpty(long clusterId) {
        byte[] bytes = new byte[HEADER_LENGTH + CHECKSUM_LENGTH];
        ByteBuffer.wrap(bytes).put(FORMAT_VERSION).putLong(clusterId);
        return createWithChecksum(bytes);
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
        SessionToken token = new SessionToken(bytes);
        token.checkEntries();
        return token;
    }

    public long getClusterId() {
        return ByteBuffer.wrap(bytes).getLong(1);
    }

    /** Returns the entry of {@code shardId}, or {@link #NO_SEQUENCE}. */
    public long getSequence(int shardId) {
        int offset = findEntry(shardId);
        return offset == getEntriesEnd() ? NO_SEQUENCE : readSequence(offset);
    }

    /** Returns the highest entry of {@code shardId} and its ancestors, or {@link #NO_SEQUENCE}. */
    public long getInheritedSequence(int shardId) {
        return ShardIds.isRoot(shardId)
                ? getSequence(shardId)
                : findMaxSequence(entryId -> ShardIds.containsShard(entryId, shardId));
    }

    /** Returns the highest entry whose shard ID {@code isIncluded} accepts, or {@link #NO_SEQUENCE}. A folded entry counts only if it is the deepest. */
    public long findMaxSequence(IntPredicate isIncluded) {
        long maxSequence = NO_SEQUENCE;
        long deepestId = -1;
        long deepestSequence = NO_SEQUENCE;
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            int shardId = (int) readVarint(offset);
            if (isIncluded.test(shardId)) {
                long sequence = readSequence(offset);
                maxSequence = Math.max(maxSequence, FoldedSequences.discardIfFolded(sequence));
                deepestSequence = shardId > deepestId ? sequence : deepestSequence;
                deepestId = Math.max(deepestId, shardId);
            }
        }
        return Math.max(maxSequence, deepestSequence);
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
        boolean isExact = FoldedSequences.isExact(newSequence);
        int suffixLength = end - entryEnd + getVarintLength(shardId) + (isExact ? 1 : 0) + getVarintLength(newSequence);
        if (suffixLength > MAX_ENTRIES_LENGTH) {
            return dropEntry(HEADER_LENGTH).raiseEntry(shardId, newSequence).dropAncestorsIfMissing((int)
                    readVarint(HEADER_LENGTH));
        }
        int keptStart = HEADER_LENGTH;
        while (entryStart - keptStart + suffixLength > MAX_ENTRIES_LENGTH) {
            keptStart = skipEntry(keptStart);
        }
        ByteBuffer output = ByteBuffer.allocate(HEADER_LENGTH + entryStart - keptStart + suffixLength + CHECKSUM_LENGTH)
                .put(bytes, 0, HEADER_LENGTH)
                .put(bytes, keptStart, entryStart - keptStart)
                .put(bytes, entryEnd, end - entryEnd);
        writeVarint(output, shardId, isExact);
        writeVarint(output, FoldedSequences.widenIfExact(newSequence), false);
        return createWithChecksum(output.array()).dropAncestorsOfMissingEntries(this, keptStart);
    }

    /**
     * Returns a token that is at least as strong as both: each shard of either, {@linkplain FoldedSequences#mergeSequences merged}.
     *
     * @throws InvalidTokenException if {@code other} is from another cluster
     */
    public SessionToken mergeWith(SessionToken other) {
        other.checkClusterId(getClusterId());
        SessionToken merged = createEmpty(getClusterId());
        for (SessionToken source : List.of(this, other)) {
            for (int offset = HEADER_LENGTH; offset < source.getEntriesEnd(); offset = source.skipEntry(offset)) {
                int shardId = (int) source.readVarint(offset);
                merged = merged.raiseEntry(
                        shardId,
                        FoldedSequences.mergeSequences(
                                getInheritedSequence(shardId), other.getInheritedSequence(shardId)));
            }
        }
        return merged.dropAncestorsOfMissingEntries(this, getEntriesEnd())
                .dropAncestorsOfMissingEntries(other, other.getEntriesEnd());
    }

    /** Returns this token with all entries folded, except that of {@code keptShardId}. */
    public SessionToken foldOtherEntries(int keptShardId) {
        SessionToken token = createEmpty(getClusterId());
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            int shardId = (int) readVarint(offset);
            if (shardId != keptShardId) {
                token = token.raiseEntry(shardId, FoldedSequences.foldExactly(getInheritedSequence(shardId)));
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
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            if (readVarint(offset) != keptShardId && !FoldedSequences.isFolded(readSequence(offset))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Makes the entries of all slots of a transaction's participant open-ended, because its part takes effect at an unknown sequence after
     * {@code sequence}. That replaces the shard's entry, so it must be lower, or from a request that has carried the entry.
     */
    public SessionToken addParticipant(int shardId, long sequence) {
        long entry = FoldedSequences.foldSequence(sequence);
        SessionToken token = raiseEntry(shardId, entry);
        for (int offset = HEADER_LENGTH; offset < getEntriesEnd(); offset = skipEntry(offset)) {
            int entryId = (int) readVarint(offset);
            if (isDescendant(entryId, shardId)) {
                token = token.raiseEntry(entryId, FoldedSequences.mergeSequences(readSequence(offset), entry));
            }
        }
        return token;
    }

    /** Returns at most {@link #MAX_TEXT_LENGTH} URL-safe ASCII bytes. */
    public byte[] encodeText() {
        return ENCODER.encode(bytes);
    }

    @Override
    public String toString() {
        return ENCODER.encodeToString(bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SessionToken token && Arrays.equals(bytes, token.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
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
        return createWithChecksum(ByteBuffer.allocate(offset + bytes.length - keptStart)
                .put(bytes, 0, offset)
                .put(bytes, keptStart, bytes.length - keptStart)
                .array());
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
        int sequenceOffset = skipVarint(offset);
        long sequence = readVarint(sequenceOffset);
        boolean isPadded = sequenceOffset > offset + 1 && bytes[sequenceOffset - 1] == 0;
        return isPadded && FoldedSequences.isFolded(sequence)
                ? FoldedSequences.foldExactly(FoldedSequences.unfoldSequence(sequence))
                : sequence;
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

    private static SessionToken createWithChecksum(byte[] bytes) {
        ByteBuffer.wrap(bytes).putInt(bytes.length - CHECKSUM_LENGTH, computeChecksum(bytes));
        return new SessionToken(bytes);
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - CHECKSUM_LENGTH);
        return (int) checksum.getValue();
    }
}
