package io.shardgate.router.connection;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.ScanCursors;
import java.util.List;

/**
 * Converts between the {@code SCAN} cursors of {@code CALL} and those of storage nodes. A cursor in {@code CALL} is a whole
 * 64-bit position, because a multiplexing client takes the slot from its top 14 bits. Its lowest 6 bits hold the pool index.
 */
final class CallCursors {
    private CallCursors() {}

    /** Returns a storage node's {@code reply} to {@code command} with the cursors of {@code CALL}. */
    static byte[] convertReply(DataCommand command, byte[] reply) {
        if (reply[0] != '*' || !hasScan(command)) {
            return reply;
        }
        List<byte[]> elements = RespValues.splitArray(reply);
        if (command.steps().isEmpty()) {
            long cursor = ScanCursors.parseCursor(RespValues.readBulkString(elements.getFirst()));
            String position =
                    Long.toUnsignedString(ScanCursors.convertToPosition(cursor) | ScanCursors.getPoolIndex(cursor));
            elements.set(0, new RespWriter().writeBulkString(position).toByteArray());
        } else if (elements.getLast()[0] == '*') {
            List<byte[]> stepReplies = RespValues.splitArray(elements.getLast());
            for (int i = 0; i < stepReplies.size(); i++) {
                stepReplies.set(i, convertReply(command.steps().get(i), stepReplies.get(i)));
            }
            elements.set(1, RespValues.joinArray(stepReplies));
        }
        return RespValues.joinArray(elements);
    }

    static boolean hasScan(DataCommand command) {
        for (int i = 0; i < command.steps().size(); i++) {
            if (command.steps().get(i).type() == CommandType.SCAN) {
                return true;
            }
        }
        return command.type() == CommandType.SCAN || command.type() == CommandType.SHARDSCAN;
    }
}
