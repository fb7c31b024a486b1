package io.shardgate.protocol.admission;

import io.shardgate.protocol.command.DataCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the reply size of a read from earlier reads of the same shape: the same command on keys that differ only in their
 * hash tag and their numbers. A wrong prediction only puts the read in another queue. Not thread-safe.
 */
public final class ReplySizeEstimator {
    public static final int UNKNOWN_BYTES = 0;

    private static final int SHAPE_BITS = 10;
    private static final int MAX_HASHED_STEP_COUNT = 4;
    private static final int MAX_HASHED_KEY_BYTES = 96;
    private static final int SMOOTHING_DIVISOR = 8;
    private static final int MAX_CACHED_ARGUMENT_COUNT = 16;

    private final int[] averageBytesByShape = new int[1 << SHAPE_BITS];

    private @Nullable DataCommand lastCommand;
    private int lastShape;

    /** The last result is cached, because each layer of a router asks in turn. */
    @SuppressWarnings("ReferenceEquality")
    public int getShape(DataCommand command) {
        if (command.isWrite() || command.arguments().length > MAX_CACHED_ARGUMENT_COUNT) {
            // Each event loop would retain a large command outside every memory budget.
            return computeShape(command);
        }
        if (command != lastCommand) {
            lastCommand = command;
            lastShape = computeShape(command);
        }
        return lastShape;
    }

    private static int computeShape(DataCommand command) {
        int hash = hashCommand(command);
        List<DataCommand> steps = command.steps();
        for (int index = 0; index < Math.min(steps.size(), MAX_HASHED_STEP_COUNT); index++) {
            hash = 31 * hash + hashCommand(steps.get(index));
        }
        return (hash * 0x9E3779B9) >>> (Integer.SIZE - SHAPE_BITS);
    }

    /** Returns {@link #UNKNOWN_BYTES} before the first reply of that shape. */
    public int estimateBytes(int shape) {
        return averageBytesByShape[shape];
    }

    public void recordReply(int shape, int replyBytes) {
        int averageBytes = averageBytesByShape[shape];
        averageBytesByShape[shape] = averageBytes == UNKNOWN_BYTES
                ? replyBytes
                : averageBytes + (replyBytes - averageBytes) / SMOOTHING_DIVISOR;
    }

    /** Hashes the type, the magnitude of the argument count, and the words of the first key that have no digit. */
    private static int hashCommand(DataCommand command) {
        byte[][] arguments = command.arguments();
        int hash = 31 * command.type().name().hashCode() + Integer.numberOfLeadingZeros(arguments.length);
        byte[] key = arguments[Math.min(1, arguments.length - 1)];
        int wordHash = 0;
        boolean isInTag = false;
        boolean isWordVariable = false;
        for (int index = 0; index < Math.min(key.length, MAX_HASHED_KEY_BYTES); index++) {
            int character = key[index];
            if ((character | ' ') >= 'a' && (character | ' ') <= 'z') {
                wordHash = 31 * wordHash + character;
            } else if (character >= '0' && character <= '9') {
                isWordVariable = true;
            } else {
                hash = isWordVariable ? hash : 31 * hash + wordHash;
                wordHash = 0;
                isInTag = character == '{' || (isInTag && character != '}');
                isWordVariable = isInTag;
            }
        }
        return isWordVariable ? hash : 31 * hash + wordHash;
    }
}
