package io.shardgate.commands;

import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandTable;
import java.util.Arrays;
import java.util.function.Consumer;

/** Predicts the first rows that a command reads, without validating it. A wrong prediction costs only time. */
public final class RowPredictions {
    private static final int MAX_STEP_COUNT = 4;

    private RowPredictions() {}

    /** Visits the head keys of the command's first key, or of those of a transaction's first steps. */
    public static void visitHeadKeys(byte[][] arguments, Consumer<byte[]> visitor) {
        if (arguments.length < 2) {
            return;
        } else if (!Arguments.isKeyword(arguments[0], "TXN")) {
            visitor.accept(RowKeys.createHeadKey(arguments[1]));
            return;
        }
        byte[] previousKey = null;
        int countIndex = 1;
        for (int step = 0; step < MAX_STEP_COUNT && countIndex > 0 && countIndex + 2 < arguments.length; step++) {
            byte[] key = arguments[countIndex + 2];
            if (!Arrays.equals(key, previousKey)) {
                visitor.accept(RowKeys.createHeadKey(key));
            }
            previousKey = key;
            countIndex = CommandTable.findStepEnd(arguments, countIndex);
        }
    }
}
