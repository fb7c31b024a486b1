package io.shardgate.commands;

import io.shardgate.core.row.LostHistory;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a large write at an earlier sequence. If no key that it examined has changed since, it becomes the
 * outcome at the present sequence without another execution, so the shard's other writes need not wait for one.
 */
final class Speculation {
    /** Above every index that an ordinary write allocates, because one of those has the same sequence in its IDs. */
    private static final int FIRST_OBJECT_INDEX = 4 * Limits.MAX_TXN_STEPS;

    private static final int MAX_COPIED_VALUE_BYTES = 256;

    /** The order of {@link RowBuffer#collectChanges}. */
    private static final Comparator<RowChange> CHANGE_ORDER = Comparator.comparing(
                    (RowChange change) -> change.kind() != RowChange.Kind.DISCARD_RANGE)
            .thenComparing(RowChange::key, Arrays::compareUnsigned);

    private final long writeSequence;
    private final byte[] reply;
    private final List<RowChange> changes;
    private final boolean hasNewObjects;
    private final boolean isReusable;

    /** Body, field and chunk rows are not among them, because those change only together with their key's head. */
    private final List<RowChange> examinedRows;

    Speculation(RowReader reader, DataCommand command) {
        RecordingReader recorder = new RecordingReader(reader);
        RowBuffer rows = new RowBuffer(recorder, true);
        Keyspace keyspace = new Keyspace(rows, List.of(), FIRST_OBJECT_INDEX);
        writeSequence = reader.getSequence() + 1;
        reply = new CommandExecution(keyspace).executeCommand(command);
        changes = rows.collectChanges();
        changes.replaceAll(Speculation::copyChange);
        hasNewObjects = keyspace.getNextObjectIndex() > FIRST_OBJECT_INDEX;
        isReusable = !recorder.hasScannedHeads && !keyspace.hasExposedWriteSequence();
        examinedRows = recorder.examinedRows;
    }

    byte[] getReply() {
        return reply;
    }

    List<RowChange> getChanges() {
        return changes;
    }

    /** Returns whether the outcome is valid on {@code rows}, and then reserves its object IDs in them. */
    boolean validateOutcome(RowBuffer rows, RowReader reader) {
        if (!isReusable) {
            return false;
        }
        for (RowChange row : examinedRows) {
            if (!Arrays.equals(
                    RowChange.createChange(row.key(), reader.getRow(row.key())).value(), row.value())) {
                return false;
            }
        }
        return !hasNewObjects || reserveObjectIds(rows);
    }

    /** Returns the changes as of {@code sequence}, merged with the few {@code otherChanges}, which are of other rows. */
    List<RowChange> rebaseChanges(long sequence, List<RowChange> otherChanges) {
        List<RowChange> rebased = new ArrayList<>(changes.size() + otherChanges.size());
        for (RowChange change : changes) {
            rebased.add(change.kind() == RowChange.Kind.PUT ? rebaseChange(change, sequence) : change);
        }
        for (RowChange change : otherChanges) {
            rebased.add(-1 - Collections.binarySearch(rebased, change, CHANGE_ORDER), change);
        }
        return rebased;
    }

    /** Two speculations at one sequence allocate the same IDs, so the sequences of the accepted ones must ascend. */
    private boolean reserveObjectIds(RowBuffer rows) {
        byte[] row = rows.getRow(RowKeys.SPECULATION_SEQUENCE_KEY);
        if (row != null && ByteBuffer.wrap(row).getLong() >= writeSequence) {
            return false;
        }
        rows.putRow(
                RowKeys.SPECULATION_SEQUENCE_KEY,
                ByteBuffer.allocate(Long.BYTES).putLong(writeSequence).array());
        return true;
    }

    private RowChange rebaseChange(RowChange change, long sequence) {
        return switch (change.key()[0]) {
            case RowKeys.HEAD_TABLE ->
                RowChange.createChange(
                        change.key(),
                        KeyHead.decodeRow(change.value())
                                .replaceVersion(sequence)
                                .encodeRow());
            case RowKeys.DELETION_TABLE ->
                RowChange.createChange(
                        change.key(), LastDeletions.replaceSequence(change.value(), writeSequence, sequence));
            default -> change;
        };
    }

    /** Copies in key order are adjacent in memory, which speeds up the event loop's passes over them. */
    private static RowChange copyChange(RowChange change) {
        byte[] value = change.value();
        return new RowChange(
                change.kind(), change.key().clone(), value.length <= MAX_COPIED_VALUE_BYTES ? value.clone() : value);
    }

    private static final class RecordingReader implements RowReader {
        private final RowReader source;
        private final List<RowChange> examinedRows = new ArrayList<>();
        private boolean hasScannedHeads;

        RecordingReader(RowReader source) {
            this.source = source;
        }

        @Override
        public LostHistory getLostHistory() {
            return source.getLostHistory();
        }

        @Override
        public long getSequence() {
            return source.getSequence();
        }

        @Override
        public byte @Nullable [] getRow(byte[] key) {
            byte[] value = source.getRow(key);
            if (key[0] != RowKeys.BODY_TABLE && key[0] != RowKeys.FIELD_TABLE) {
                examinedRows.add(RowChange.createChange(key, value));
            }
            return value;
        }

        @Override
        public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
            hasScannedHeads |= fromKey[0] != RowKeys.FIELD_TABLE;
            source.scanRows(fromKey, toKey, visitor);
        }
    }
}
