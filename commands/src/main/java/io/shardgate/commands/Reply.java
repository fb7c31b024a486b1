package io.shardgate.commands;

import io.shardgate.protocol.RespWriter;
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
    void writeChunks(List<byte[]> chunks) {
        int length = chunks.stream().mapToInt(chunk -> chunk.length).sum();
        checkSize(length);
        writer.writeBulkHeader(length).ensureCapacity(length + 2);
        chunks.forEach(writer::writeEncoded);
        writer.writeLineEnd();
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
