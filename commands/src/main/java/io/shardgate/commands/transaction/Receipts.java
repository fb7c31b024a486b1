package io.shardgate.commands.transaction;

import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.topology.TransactionPart;
import io.shardgate.core.topology.TransactionPart.Kind;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommitDecision;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link RowTables#RECEIPTS}: the table, the attempt's time in 6 bytes, the slot in 2, and the attempt ID. Invariant: from the
 * watermark on, each part of a committed attempt has an intent, a decision or a receipt, unless a forced recovery has lost it.
 */
public final class Receipts {
    /** The first byte of a row. A {@link CommitDecision} follows. */
    public enum Role {
        HOME('H'),
        WRITER('W'),
        /** A participant without write steps. Its transaction may need no decision. */
        READER('R');

        private final byte code;

        Role(char code) {
            this.code = (byte) code;
        }
    }

    /** {@code nextKey} is null at the end of the shard. */
    public record Page(
            List<TransactionPart> parts, byte @Nullable [] nextKey, long watermarkMillis, boolean lacksEarlyReceipts) {
        private Page(List<TransactionPart> parts, byte @Nullable [] nextKey, byte @Nullable [] marker) {
            this(
                    parts,
                    nextKey,
                    decodeWatermark(marker),
                    decodeWatermark(marker) == 0 && TransactionRows.decodeFirstReceiptSequence(marker) > 0);
        }
    }

    private static final int MAX_PAGE_ROW_COUNT = 2_000;
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int TIME_SHIFT = Short.SIZE;
    private static final int ATTEMPT_OFFSET = 1 + Long.BYTES;
    private static final byte[] END_KEY = RowTables.createEndKey(RowTables.RECEIPTS);

    private Receipts() {}

    /** Reads no row outside memory. */
    public static void saveReceipt(RowBuffer rows, int slot, byte[] attemptId, Role role, byte[] encodedDecision) {
        if (isRetained(attemptId, rows.copyRow(TransactionRows.MARKER_KEY))) {
            rows.putUncachedRow(
                    createKey(slot, attemptId),
                    ByteBuffer.allocate(1 + encodedDecision.length)
                            .put(role.code)
                            .put(encodedDecision)
                            .array());
        }
    }

    /** Returns the encoded decision that the home in {@code slot} has replaced with a receipt, if it has. */
    public static byte @Nullable [] findDecision(RowBuffer rows, int slot, byte[] attemptId) {
        byte[] row = isRetained(attemptId, rows.copyRow(TransactionRows.MARKER_KEY))
                ? rows.copyRow(createKey(slot, attemptId))
                : null;
        return row == null || row[0] != Role.HOME.code ? null : Arrays.copyOfRange(row, 1, row.length);
    }

    /** Returns a key of each other participant, from the receipt among a participant's logged {@code changes}. */
    static List<byte[]> listPeerKeys(List<RowChange> changes) {
        for (RowChange change : changes) {
            if (change.key()[0] == RowTables.RECEIPTS && change.kind() == RowChange.Kind.PUT_UNCACHED) {
                int slot = (short) ByteBuffer.wrap(change.key()).getLong(1);
                List<byte[]> keys = CommitDecision.decodeValue(
                                Arrays.copyOfRange(change.value(), 1, change.value().length))
                        .listParticipantKeys();
                List<byte[]> peerKeys = keys.stream()
                        .filter(key -> Slots.computeSlot(key) != slot)
                        .toList();
                // A receipt does not name its pool, so of several participants with its slot number, any may be a peer.
                return peerKeys.size() + 1 < keys.size() ? keys : peerKeys;
            }
        }
        return List.of();
    }

    public static boolean hasReceiptBefore(RowReader rows, long timeMillis) {
        long watermarkMillis = decodeWatermark(rows.getRow(TransactionRows.MARKER_KEY));
        List<byte[]> keys = new ArrayList<>();
        if (watermarkMillis < timeMillis) {
            rows.scanRows(createBound(watermarkMillis), createBound(timeMillis), (key, _) -> !keys.add(key));
        }
        return !keys.isEmpty();
    }

    /** Returns the entry that frees the receipts of the attempts before {@code timeMillis}, if that raises the watermark. */
    public static List<RowChange> discardReceipts(RecordReader reader, long timeMillis) {
        RowBuffer rows = new RowBuffer(reader, true);
        byte[] marker = rows.copyRow(TransactionRows.MARKER_KEY);
        long watermarkMillis = decodeWatermark(marker);
        if (watermarkMillis < timeMillis) {
            rows.discardRange(createBound(watermarkMillis), createBound(timeMillis));
            rows.putRow(
                    TransactionRows.MARKER_KEY,
                    TransactionRows.encodeMarker(
                            timeMillis,
                            Math.min(rows.getSequence() + 1, TransactionRows.decodeFirstReceiptSequence(marker))));
        }
        return rows.collectChanges();
    }

    /** Returns the other parts that the decisions and receipts of {@code slots} name, from {@code fromKey} on. */
    public static Page listOtherParts(RowReader rows, SlotRange slots, byte[] fromKey) {
        List<TransactionPart> parts = new ArrayList<>();
        List<byte[]> keys = new ArrayList<>();
        long[] byteCount = {0};
        byte[] firstKey = fromKey.length == 0 ? RowTables.createSuccessor(TransactionRows.MARKER_KEY) : fromKey;
        rows.scanRows(firstKey, END_KEY, (key, row) -> {
            int formerCount = parts.size();
            addOtherParts(key, row, slots, parts);
            byteCount[0] += (long) (parts.size() - formerCount) * (key.length + row.length);
            keys.add(key);
            return keys.size() < MAX_PAGE_ROW_COUNT && byteCount[0] < MAX_PAGE_BYTES;
        });
        boolean isFull = keys.size() >= MAX_PAGE_ROW_COUNT || byteCount[0] >= MAX_PAGE_BYTES;
        return new Page(
                parts,
                isFull ? RowTables.createSuccessor(keys.getLast()) : null,
                rows.getRow(TransactionRows.MARKER_KEY));
    }

    /**
     * Returns those of {@code parts} that have no row. A part whose intent remains will be applied from the home's receipt. One that
     * may have finished without a receipt is uncertain, unless {@code isSequenceSkipped} shows that its own write is lost.
     */
    public static Page listMissingParts(RowReader rows, List<TransactionPart> parts, LongPredicate isSequenceSkipped) {
        byte[] marker = rows.getRow(TransactionRows.MARKER_KEY);
        long firstReceiptSequence = TransactionRows.decodeFirstReceiptSequence(marker);
        return new Page(
                parts.stream()
                        .filter(part -> isRetained(part.attemptId(), marker) && !hasRow(rows, part))
                        .map(part -> part.sequence() < firstReceiptSequence
                                        && !isSequenceSkipped.test(part.sequence())
                                        && !hasIntent(rows, part)
                                ? part.asUncertain()
                                : part)
                        .toList(),
                null,
                marker);
    }

    private static boolean hasIntent(RowReader rows, TransactionPart part) {
        return rows.getRow(TransactionRows.createIntentKey(Slots.computeSlot(part.key()), part.attemptId())) != null;
    }

    private static boolean hasRow(RowReader rows, TransactionPart part) {
        int slot = Slots.computeSlot(part.key());
        // A lost home aborts an intent that remains.
        return part.kind() == Kind.PEER
                ? rows.getRow(createKey(slot, part.attemptId())) != null
                : Stream.of(
                                createKey(slot, part.attemptId()),
                                TransactionRows.createIntentKey(slot, part.attemptId()),
                                TransactionRows.createDecisionKey(slot, part.attemptId()))
                        .anyMatch(key -> rows.getRow(key) != null);
    }

    private static void addOtherParts(byte[] key, byte[] row, SlotRange slots, List<TransactionPart> parts) {
        if (key[0] == RowTables.TRANSACTIONS) {
            if (TransactionRows.isDecision(key) && !TransactionRows.isForeign(key, slots)) {
                addParticipants(
                        TransactionRows.copyAttemptId(key), CommitDecision.decodeValue(row), Kind.PARTICIPANT, parts);
            }
        } else if (slots.containsSlot((short) ByteBuffer.wrap(key).getLong(1))) {
            byte[] attemptId = Arrays.copyOfRange(key, ATTEMPT_OFFSET, key.length);
            CommitDecision decision = CommitDecision.decodeValue(Arrays.copyOfRange(row, 1, row.length));
            if (row[0] == Role.HOME.code) {
                addParticipants(attemptId, decision, Kind.PARTICIPANT, parts);
            } else if (row[0] == Role.WRITER.code) {
                List<byte[]> writerKeys = listOtherWriters(decision, 0);
                Kind homeKind = decision.mayWrite(0) ? Kind.HOME : Kind.READING_HOME;
                parts.add(new TransactionPart(
                        attemptId, decision.homeKey(), writerKeys, decision.homeSequence(), homeKind));
                if (writerKeys.size() > 1) {
                    addParticipants(attemptId, decision, Kind.PEER, parts);
                }
            }
        }
    }

    /** Adds those that write. */
    private static void addParticipants(
            byte[] attemptId, CommitDecision decision, Kind kind, List<TransactionPart> parts) {
        for (int index = 0; index < decision.participants().size(); index++) {
            CommitDecision.Participant participant = decision.participants().get(index);
            if (decision.mayWrite(1 + index)) {
                parts.add(new TransactionPart(
                        attemptId,
                        participant.key(),
                        listOtherWriters(decision, 1 + index),
                        participant.prepareSequence(),
                        kind));
            }
        }
    }

    private static List<byte[]> listOtherWriters(CommitDecision decision, int partIndex) {
        return IntStream.rangeClosed(0, decision.participants().size())
                .filter(otherIndex -> otherIndex != partIndex && decision.mayWrite(otherIndex))
                .mapToObj(decision::getKey)
                .toList();
    }

    /** No command may read or write a discarded range. */
    private static boolean isRetained(byte[] attemptId, byte @Nullable [] marker) {
        return getTimeMillis(attemptId) >= decodeWatermark(marker);
    }

    private static long decodeWatermark(byte @Nullable [] marker) {
        return marker == null || marker.length == 0
                ? 0
                : ByteBuffer.wrap(marker).getLong();
    }

    private static long getTimeMillis(byte[] attemptId) {
        return RequestIds.findTimeMillis(attemptId).orElse(0);
    }

    private static byte[] createKey(int slot, byte[] attemptId) {
        return ByteBuffer.allocate(ATTEMPT_OFFSET + attemptId.length)
                .put(RowTables.RECEIPTS)
                .putLong(getTimeMillis(attemptId) << TIME_SHIFT | slot)
                .put(attemptId)
                .array();
    }

    private static byte[] createBound(long timeMillis) {
        return ByteBuffer.allocate(ATTEMPT_OFFSET)
                .put(RowTables.RECEIPTS)
                .putLong(timeMillis << TIME_SHIFT)
                .array();
    }
}
