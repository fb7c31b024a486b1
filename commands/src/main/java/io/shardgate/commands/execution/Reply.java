package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.CommandBudget;
import io.shardgate.commands.keyspace.StoredString;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.protocol.RespWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply of one command, which stops growing at the limit of its budget. */
final class Reply {
    private final RespWriter writer = new RespWriter();
    private final CommandBudget budget;

    Reply(CommandBudget budget) {
        this.budget = budget;
    }

    /** Returns the writer for small elements. {@link #checkSize} follows each step and covers them. */
    RespWriter getWriter() {
        return writer;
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

    /** Copies the fields of {@code records}, which are RESP already. */
    void writeBodies(List<FieldRecord> records) {
        int length = 0;
        for (int i = 0; i < records.size(); i++) {
            length += records.get(i).getBodyBytes();
        }
        checkSize(length);
        writer.ensureCapacity(length);
        for (int i = 0; i < records.size(); i++) {
            FieldRecord record = records.get(i);
            writer.writeEncoded(record.bytes(), record.getBodyStart(), record.getBodyBytes());
        }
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
        budget.checkReplySize((long) writer.getSize() + additionalBytes);
    }
}
