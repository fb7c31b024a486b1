package io.shardgate.router.connection;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.ScanCursors;
import java.util.SortedMap;
import java.util.TreeMap;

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
        SortedMap<Integer, byte[]> cursorsByOffset = new TreeMap<>();
        if (command.steps().isEmpty()) {
            convertCursor(reply, 0, cursorsByOffset);
        } else {
            int offset = RespValues.skipValue(reply, RespValues.skipHeaderAndString(reply, 0));
            if (reply[offset] != '*') {
                // A guard has failed, so the steps have no replies.
                return reply;
            }
            offset = RespValues.skipHeaderAndString(reply, offset);
            for (DataCommand step : command.steps()) {
                if (step.type() == CommandType.SCAN && reply[offset] == '*') {
                    convertCursor(reply, offset, cursorsByOffset);
                }
                offset = RespValues.skipValue(reply, offset);
            }
        }
        return RespValues.replaceValues(reply, cursorsByOffset);
    }

    private static void convertCursor(byte[] reply, int pageOffset, SortedMap<Integer, byte[]> cursorsByOffset) {
        int offset = RespValues.skipHeaderAndString(reply, pageOffset);
        long cursor = ScanCursors.parseCursor(RespValues.readBulkString(reply, offset));
        String position =
                Long.toUnsignedString(ScanCursors.convertToPosition(cursor) | ScanCursors.getPoolIndex(cursor));
        cursorsByOffset.put(offset, new RespWriter().writeBulkString(position).toByteArray());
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
