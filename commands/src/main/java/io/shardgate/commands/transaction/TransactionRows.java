package io.shardgate.commands.transaction;

import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.topology.UnresolvedTransaction;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The keys of {@link RowTables#TRANSACTIONS}: the table, the slot in 2 bytes, the kind of row and the attempt ID. The table's first key
 * is a <em>marker</em>, which a shard has from its first transaction on. It holds the watermark of the {@link Receipts}. If that transaction had no receipts, the marker is empty until the
 * first one that has, whose sequence then follows the watermark.
 */
public final class TransactionRows {
    static final byte[] MARKER_KEY = RowTables.createStartKey(RowTables.TRANSACTIONS);
    private static final byte INTENT = 'I';
    private static final byte DECISION = 'D';
    private static final int KIND_OFFSET = 1 + Short.BYTES;

    private TransactionRows() {}

    public static byte[] createIntentKey(int slot, byte[] attemptId) {
        return createKey(slot, INTENT, attemptId);
    }

    public static byte[] createDecisionKey(int slot, byte[] attemptId) {
        return createKey(slot, DECISION, attemptId);
    }

    public static boolean isMarker(byte[] key) {
        return key.length == MARKER_KEY.length;
    }

    public static boolean hasCurrentMarker(RowBuffer rows) {
        ByteBuffer marker = rows.findRecord(MARKER_KEY);
        return marker != null && marker.hasRemaining();
    }

    /** A write that is logged later than it was executed keeps its earlier sequence here, at which the shard had receipts too. */
    public static void saveMarker(RowBuffer rows) {
        byte[] marker = rows.copyRow(MARKER_KEY);
        if (marker == null) {
            marker = encodeMarker(0, 0);
        } else if (marker.length == 0) {
            marker = encodeMarker(0, rows.getSequence() + 1);
        }
        rows.putRow(MARKER_KEY, marker);
    }

    /** Returns whether a write at {@code sequence} may belong to a transaction without receipts and stored votes. */
    public static boolean mayPrecedeReceipts(RowBuffer rows, long sequence) {
        return sequence < decodeFirstReceiptSequence(rows.copyRow(MARKER_KEY));
    }

    static byte[] encodeMarker(long watermarkMillis, long firstReceiptSequence) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(watermarkMillis)
                .putLong(firstReceiptSequence)
                .array();
    }

    /** Returns a sequence from which each transaction of the shard has receipts. */
    static long decodeFirstReceiptSequence(byte @Nullable [] marker) {
        if (marker == null) {
            return 0;
        }
        return marker.length == 0 ? Long.MAX_VALUE : ByteBuffer.wrap(marker).getLong(Long.BYTES);
    }

    /** Returns whether {@code change} of this table stores a decision or deletes an intent. Only such a write applies a transaction's steps. */
    public static boolean mayMarkEffect(RowChange change) {
        return !isMarker(change.key()) && isDecision(change.key()) != (change.kind() == RowChange.Kind.DELETE);
    }

    /** Describes an intent or a decision of the age {@code ageMillis}, if that exceeds its timeout. */
    public static Optional<UnresolvedTransaction> describeIfOverdue(
            int shardId, byte[] key, byte[] row, long ageMillis) {
        if (ageMillis
                < (isDecision(key) ? UnresolvedTransaction.DECISION_TIMEOUT_MILLIS : Intent.readTimeoutMillis(row))) {
            return Optional.empty();
        } else if (isDecision(key)) {
            CommitDecision decision = CommitDecision.decodeValue(row);
            return Optional.of(new UnresolvedTransaction(
                    shardId, copyAttemptId(key), decision.homeKey(), decision.listParticipantKeys(), true, ageMillis));
        }
        DataCommand prepare = Intent.decodeWithoutSteps(row);
        return Optional.of(new UnresolvedTransaction(
                shardId,
                copyAttemptId(key),
                CommitCommands.getHomeKey(prepare),
                List.of(CommitCommands.getKey(prepare)),
                false,
                ageMillis));
    }

    /** Returns the timeout of the intent in {@code row}, if that is of the transaction with {@code priority} in {@code slot}. */
    public static OptionalInt findIntentTimeoutMillis(byte[] key, byte[] row, int slot, long priority) {
        return !isDecision(key)
                        && ByteBuffer.wrap(key).getShort(1) == slot
                        && CommitCommands.getPriority(Intent.decodeWithoutSteps(row)) == priority
                ? OptionalInt.of(Intent.readTimeoutMillis(row))
                : OptionalInt.empty();
    }

    static byte[] copyAttemptId(byte[] key) {
        return Arrays.copyOfRange(key, KIND_OFFSET + 1, key.length);
    }

    public static boolean isDecision(byte[] key) {
        return key[KIND_OFFSET] == DECISION;
    }

    private static byte[] createKey(int slot, byte kind, byte[] attemptId) {
        return ByteBuffer.allocate(KIND_OFFSET + 1 + attemptId.length)
                .put(RowTables.TRANSACTIONS)
                .putShort((short) slot)
                .put(kind)
                .put(attemptId)
                .array();
    }

    /** Returns whether the row of {@code key} belongs to a slot outside {@code slots}. The marker belongs to every slot. */
    public static boolean isForeign(byte[] key, SlotRange slots) {
        return key.length > MARKER_KEY.length
                && !slots.containsSlot(ByteBuffer.wrap(key).getShort(1));
    }
}
