package io.shardgate.protocol.command;

/** Converts the 64-bit {@code SCAN} cursors in the arguments of a {@code CALL} to the key cursors of {@link ScanCursors}. */
public final class CallScanArguments {
    private CallScanArguments() {}

    /** Replaces the cursors in the unparsed command {@code arguments}, including those of {@code TXN} steps. */
    public static void convertCursors(byte[][] arguments) {
        if (arguments.length > 0 && Arguments.isKeyword(arguments[0], "TXN")) {
            for (int index = 1; index > 0 && index < arguments.length; ) {
                int endIndex = CommandTable.findStepEnd(arguments, index);
                convertScanArguments(arguments, index + 1, endIndex);
                index = endIndex;
            }
        } else {
            convertScanArguments(arguments, 0, arguments.length);
        }
    }

    private static void convertScanArguments(byte[][] arguments, int nameIndex, int endIndex) {
        if (nameIndex + 1 < endIndex && Arguments.isKeyword(arguments[nameIndex], "SCAN")) {
            try {
                long position = ScanCursors.parseCursor(arguments[nameIndex + 1]);
                arguments[nameIndex + 1] = Arguments.formatInteger(ScanCursors.addPoolIndex(
                        ScanCursors.convertToKeyCursor(position), Math.floorMod(position, PoolTable.MAX_POOL_COUNT)));
            } catch (CommandException invalidCursor) {
                // The command table reports the invalid cursor, together with the index of its step.
            }
        }
    }
}
