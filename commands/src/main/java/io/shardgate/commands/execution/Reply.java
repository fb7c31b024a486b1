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
    private static final int MIN_DEFERRED_BYTES = 1536;

    /** Part of a record, which belongs at {@code writerOffset} of the writer's bytes. */
    private record DeferredRange(int writerOffset, ByteBuffer record, int startOffset, int byteCount) {}

    private final RespWriter writer = new RespWriter();
    private final CommandBudget budget;
    private final List<DeferredRange> deferredRanges = new ArrayList<>();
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

    /** Writes all of {@code record} as one bulk string. */
    void writeRecord(ByteBuffer record) {
        checkSize(record.limit());
        writer.writeBulkHeader(record.limit());
        writeRange(record, 0, record.limit());
        writer.ensureCapacity(2);
        writer.writeLineEnd();
    }

    /** Appends the fields of {@code record}, which are RESP already. */
    void writeBody(FieldRecord record) {
        checkSize(record.getBodyBytes());
        writeRange(record.bytes(), record.getBodyStart(), record.getBodyBytes());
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
        while (!deferredRanges.isEmpty() && deferredRanges.getLast().writerOffset() + deferredBytes > newSize) {
            deferredBytes -= deferredRanges.removeLast().byteCount();
        }
        writer.truncateOutput(newSize - deferredBytes);
    }

    /** Returns the complete reply. No other call may follow. */
    byte[] takeBytes() {
        byte[] writtenBytes = writer.takeBytes();
        if (deferredRanges.isEmpty()) {
            return writtenBytes;
        }
        RespWriter output = new RespWriter(writtenBytes.length + deferredBytes);
        int offset = 0;
        for (DeferredRange range : deferredRanges) {
            output.writeEncoded(writtenBytes, offset, range.writerOffset() - offset);
            output.writeEncoded(range.record(), range.startOffset(), range.byteCount());
            offset = range.writerOffset();
        }
        return output.writeEncoded(writtenBytes, offset, writtenBytes.length - offset)
                .takeBytes();
    }

    /** A read copies a large range only once, in {@link #takeBytes}. A write copies it now, because its later steps change records in place. */
    private void writeRange(ByteBuffer record, int startOffset, int byteCount) {
        if (byteCount >= MIN_DEFERRED_BYTES && !budget.isWrite()) {
            deferredRanges.add(new DeferredRange(writer.getSize(), record, startOffset, byteCount));
            deferredBytes += byteCount;
        } else {
            writer.writeEncoded(record, startOffset, byteCount);
        }
    }
}
