package io.shardgate.storage.shard;

import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All applied rows of one replica's {@link RowTables#TRANSACTIONS}. Invariant: the copy is complete, so no lookup of an intent or a
 * decision reads the store, and a new primary or owner knows the unresolved ones at once.
 */
public final class TransactionTable {
    /** An intent or a decision, and when this replica applied or loaded it. */
    public record Row(byte[] key, byte[] value, long addedNanos) {}

    private final Map<RowKey, Row> rowsByKey = new LinkedHashMap<>();
    private final Environment environment;
    private byte @Nullable [] marker;
    private long lastSequence;

    TransactionTable(Environment environment, OpenedStore store) {
        this.environment = environment;
        store.transactionRows().forEach(this::applyChange);
        lastSequence = marker != null ? store.snapshot().getSequence() : 0;
    }

    /** Returns the intents and decisions, oldest first. */
    public Collection<Row> listRows() {
        return rowsByKey.values();
    }

    /** Returns an upper bound of the sequence at which a transaction on several slots last took effect, or 0 if none has. */
    public long getLastSequence() {
        return lastSequence;
    }

    /** Reports a change of the table that may be uncommitted. */
    void recordChange(RowChange change, long sequence) {
        if (TransactionRows.mayMarkEffect(change)) {
            lastSequence = Math.max(lastSequence, sequence);
        }
    }

    void applyChange(RowChange change) {
        if (TransactionRows.isMarker(change.key())) {
            marker = change.value();
        } else if (change.kind() == RowChange.Kind.DELETE) {
            rowsByKey.remove(new RowKey(change.key()));
        } else {
            rowsByKey.put(new RowKey(change.key()), new Row(change.key(), change.value(), environment.getNanoTime()));
        }
    }

    @Nullable
    ByteBuffer findRecord(byte[] key, long keyHash) {
        if (TransactionRows.isMarker(key)) {
            return marker == null ? null : ByteBuffer.wrap(marker);
        }
        Row row = rowsByKey.get(new RowKey(key, keyHash));
        return row == null ? null : ByteBuffer.wrap(row.value);
    }
}
