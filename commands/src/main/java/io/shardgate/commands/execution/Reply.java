package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.CommandBudget;
import io.shardgate.commands.keyspace.StoredString;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.protocol.RespWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply of one command, which stops growing at the limit of its budget. */
final class Reply {
    /** Below this size, growing and trimming the writer's array costs less than deferring the copy. */
    private static final int MIN_DEFERRED_BYTES = 4 << 10;

    /** Records whose bodies belong at {@code writerOffset} of the writer's bytes. */
    private record DeferredBodies(int writerOffset, List<FieldRecord> records, int byteCount) {}

    private final RespWriter writer = new RespWriter();
    private final CommandBudget budget;
    private final List<DeferredBodies> deferredBodies = new ArrayList<>();
    private final List<Integer> sequenceOffsets = new ArrayList<>();
    private int deferredBytes;

    Reply(CommandBudget budget) {
        this.budget = budget;
    }

    /** Returns the writer for small elements. {@link #checkSize} follows each step and covers them. */
    RespWriter getWriter() {
        return writer;
    }

    CommandBudget getBudget() {
        return budget;
    }

    /** See {@link CommandExecution#getSequenceOffsets}. */
    List<Integer> getSequenceOffsets() {
        return sequenceOffsets;
    }

    /** Writes a bulk string, or a null. */
    void writeValue(byte @Nullable [] value) {
        checkSize(value == null ? 0 : value.length);
        writer.writeBulkString(value);
    }

    /** Writes the concatenation of {@code chunks} as one bulk string. */
    void writeChunks(List<ByteBuffer> chunks) {
        int length = StoredString.computeLength(chunks);
        checkSize(length);
        writer.writeBulkHeader(length).ensureCapacity(length + 2);
        chunks.forEach(chunk -> writer.writeEncoded(chunk, 0, chunk.limit()));
        writer.writeLineEnd();
    }

    /**
     * Appends the fields of {@code records}, which are RESP already. A read copies large ones only once, in {@link #takeBytes}. A
     * write copies them now, because its later steps change records in place.
     */
    void writeBodies(List<FieldRecord> records) {
        int length = 0;
        for (int i = 0; i < records.size(); i++) {
            length += records.get(i).getBodyBytes();
        }
        checkSize(length);
        if (length >= MIN_DEFERRED_BYTES && !budget.isWrite()) {
            deferredBodies.add(new DeferredBodies(writer.getSize(), records, length));
            deferredBytes += length;
            return;
        }
        writer.ensureCapacity(length);
        copyBodies(records, writer);
    }

    void writeInteger(long value) {
        writer.writeInteger(value);
    }

    /** Writes the integer 1 or 0. */
    void writeFlag(boolean isSet) {
        writer.writeInteger(isSet ? 1 : 0);
    }

    void writeOk() {
        writer.writeSimpleString("OK");
    }

    void checkSize(int additionalBytes) {
        budget.checkReplySize((long) getSize() + additionalBytes);
    }

    int getSize() {
        return writer.getSize() + deferredBytes;
    }

    /** Discards what was written after {@link #getSize} returned {@code newSize}. */
    void truncateOutput(int newSize) {
        budget.addWork(getSize() - newSize);
        while (!sequenceOffsets.isEmpty() && sequenceOffsets.getLast() >= newSize) {
            sequenceOffsets.removeLast();
        }
        while (!deferredBodies.isEmpty() && deferredBodies.getLast().writerOffset() + deferredBytes > newSize) {
            deferredBytes -= deferredBodies.removeLast().byteCount();
        }
        writer.truncateOutput(newSize - deferredBytes);
    }

    /** Returns the complete reply. No other call may follow. */
    byte[] takeBytes() {
        byte[] writtenBytes = writer.takeBytes();
        if (deferredBodies.isEmpty()) {
            return writtenBytes;
        }
        RespWriter output = new RespWriter(writtenBytes.length + deferredBytes);
        int offset = 0;
        for (DeferredBodies bodies : deferredBodies) {
            output.writeEncoded(writtenBytes, offset, bodies.writerOffset() - offset);
            copyBodies(bodies.records(), output);
            offset = bodies.writerOffset();
        }
        return output.writeEncoded(writtenBytes, offset, writtenBytes.length - offset)
                .takeBytes();
    }

    private static void copyBodies(List<FieldRecord> records, RespWriter output) {
        for (int i = 0; i < records.size(); i++) {
            FieldRecord record = records.get(i);
            output.writeEncoded(record.bytes(), record.getBodyStart(), record.getBodyBytes());
        }
    }
}
