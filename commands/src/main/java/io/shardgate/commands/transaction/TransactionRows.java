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
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The keys of {@link RowTables#TRANSACTIONS}: the table, the slot in 2 bytes, the kind of row and the attempt ID. The table's first key
 * is a <em>marker</em>, which a shard has from its first transaction on. It holds the watermark of the {@link Receipts}. While that is 0, it is empty if that transaction had no receipts.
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

    public static boolean hasMarker(RowBuffer rows) {
        return rows.findRecord(MARKER_KEY) != null;
    }

    public static void saveMarker(RowBuffer rows, boolean usesReceipts) {
        rows.putRow(
                MARKER_KEY,
                Objects.requireNonNullElse(rows.copyRow(MARKER_KEY), new byte[usesReceipts ? Long.BYTES : 0]));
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
