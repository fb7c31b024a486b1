package io.shardgate.commands.transaction;

import io.shardgate.commands.keyspace.ExecutionContext;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A participant's promise to run its steps if the home commits. Its keys are locked, so executing the steps again in the same context gives
 * the result with which it has voted.
 */
public record Intent(DataCommand prepare, ExecutionContext context) {
    public static Intent decodeRow(byte[] row) {
        ByteBuffer input = ByteBuffer.wrap(row).position(Integer.BYTES);
        ExecutionContext context = new ExecutionContext(input.getLong(), input.getLong(), input.getLong());
        return new Intent(CommandTable.parseRouterCommand(readArguments(row, Integer.MAX_VALUE)), context);
    }

    /** Returns the prepare command without its steps, whose number would otherwise determine the cost of each report. */
    static DataCommand decodeWithoutSteps(byte[] row) {
        byte[][] arguments = readArguments(row, CommitCommands.FIRST_STEP_INDEX);
        return new DataCommand(CommandType.TXNPREPARE, arguments, Slots.computeSlot(arguments[1]), true, List.of());
    }

    private static byte[][] readArguments(byte[] row, int maxCount) {
        ByteBuffer input = ByteBuffer.wrap(row).position(Integer.BYTES + 3 * Long.BYTES);
        byte[][] arguments = new byte[Math.min(RowNumbers.readInt(input), maxCount)][];
        for (int index = 0; index < arguments.length; index++) {
            arguments[index] = new byte[RowNumbers.readInt(input)];
            input.get(arguments[index]);
        }
        return arguments;
    }

    static int readTimeoutMillis(byte[] row) {
        return ByteBuffer.wrap(row).getInt();
    }

    /** Returns the timeout in 4 bytes, the context in 24, and the arguments, each after its length. */
    public byte[] encodeRow() {
        byte[][] arguments = prepare.arguments();
        int byteCount = Integer.BYTES + 3 * Long.BYTES + RowNumbers.getEncodedLength(arguments.length);
        for (byte[] argument : arguments) {
            byteCount += RowNumbers.getEncodedLength(argument.length) + argument.length;
        }
        ByteBuffer output = ByteBuffer.allocate(byteCount)
                .putInt((int) CommitCommands.getTimeoutMillis(prepare))
                .putLong(context.timeMillis())
                .putLong(context.deadlineBaseMillis())
                .putLong(context.randomSeed());
        RowNumbers.writeNumber(output, arguments.length);
        for (byte[] argument : arguments) {
            RowNumbers.writeNumber(output, argument.length);
            output.put(argument);
        }
        return output.array();
    }
}
