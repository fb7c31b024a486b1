package io.shardgate.protocol.command;

import io.shardgate.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A command that {@link CommandTable} has accepted.
 *
 * @param arguments as sent, starting with the command name
 * @param slot the slot of all keys, or {@link #MULTIPLE_SLOTS}
 * @param isWrite whether the command, or one of its steps, may change data
 * @param steps the steps of a transaction; otherwise empty
 */
public record DataCommand(CommandType type, byte[][] arguments, int slot, boolean isWrite, List<DataCommand> steps) {
    /**
     * The slot of an {@code MGET} or {@code EXISTS} whose keys differ in slot, which a router splits by shard, and of a
     * {@code SCAN} whose pattern does not fix a slot, for which it sends {@link InternalCommands#createScan}.
     */
    public static final int MULTIPLE_SLOTS = -1;

    /** Returns the keys in argument order, those of the steps included, with repetitions. */
    public List<byte[]> getKeys() {
        if (steps.isEmpty()) {
            int firstIndex = type.getLayout().getFirstKeyIndex();
            int keyCount = getKeyCount(type, arguments);
            return type.getLayout().getKeyStep() == 1
                    ? Arrays.asList(arguments).subList(firstIndex, firstIndex + keyCount)
                    : IntStream.range(0, keyCount)
                            .mapToObj(index -> getKey(type, arguments, index))
                            .toList();
        }
        List<byte[]> keys = new ArrayList<>();
        for (DataCommand step : steps) {
            keys.addAll(step.getKeys());
        }
        return keys;
    }

    /** Returns the heap of the steps' own argument arrays, which {@link Arguments#estimateHeapBytes} does not include. */
    public long estimateStepBytes() {
        long byteCount = 0;
        for (int index = 0; index < steps.size(); index++) {
            DataCommand step = steps.get(index);
            byteCount += Arguments.estimateCopyBytes(step.arguments) + step.estimateStepBytes();
        }
        return byteCount;
    }

    /** Returns the heap of the arguments and of the steps. */
    public long estimateHeapBytes() {
        return Arguments.estimateHeapBytes(arguments) + estimateStepBytes();
    }

    /** Returns the first key, whose hash tag is the scope of a request ID. Only a scan has none. */
    public byte @Nullable [] findFirstKey() {
        for (DataCommand step : steps) {
            byte[] key = step.findFirstKey();
            if (key != null) {
                return key;
            }
        }
        return getKeyCount(type, arguments) == 0 ? null : getKey(type, arguments, 0);
    }

    /** Returns the slots that the command is limited to, with repetitions; none for a scan of all keys. */
    public int[] listSlots() {
        if (slot == MULTIPLE_SLOTS) {
            return getKeys().stream().mapToInt(Slots::computeSlot).toArray();
        }
        return type == CommandType.SHARDSCAN ? new int[0] : new int[] {slot};
    }

    /** Returns whether the command, or one of its steps, is an {@linkplain CommandType#isIncrement increment}. */
    public boolean hasIncrement() {
        return steps.isEmpty() ? type.isIncrement() : steps.stream().anyMatch(DataCommand::hasIncrement);
    }

    /** Returns whether the reply may have stored values. */
    public boolean mayReturnValues() {
        return switch (type) {
            case SET -> SetOptions.parseOptions(arguments).returnsOldValue();
            case TXN -> steps.stream().anyMatch(DataCommand::mayReturnValues);
            default -> type.mayReturnValues();
        };
    }

    /** Returns whether the command is a write whose reply is stored. A cancellation is idempotent without that. */
    public boolean needsRequestId() {
        return isWrite && type != CommandType.CANCELREQUEST;
    }

    /** Returns whether the command, or one of its steps, is a write other than a deletion or a cancellation. */
    public boolean mayAddData() {
        return steps.isEmpty()
                ? needsRequestId() && !type.isDeletion()
                : steps.stream().anyMatch(DataCommand::mayAddData);
    }

    static byte[] getKey(CommandType type, byte[][] arguments, int keyIndex) {
        return arguments[
                type.getLayout().getFirstKeyIndex()
                        + keyIndex * type.getLayout().getKeyStep()];
    }

    /** Throws CommandException if the arguments do not tell where the keys are. */
    static int getKeyCount(CommandType type, byte[][] arguments) {
        return switch (type.getLayout()) {
            case NO_KEY -> 0;
            case KEYS -> arguments.length - 1;
            case KEY_VALUE_PAIRS -> (arguments.length - 1) / 2;
            case COUNTED_KEY_VALUE_PAIRS -> CommandSyntax.parsePairCount(arguments);
            case SUBCOMMAND_KEY -> {
                CommandSyntax.checkMemorySubcommand(arguments);
                yield 1;
            }
            default -> 1;
        };
    }

    /** Returns whether the command is complete on whichever shard has {@link #slot}. */
    public boolean hasSingleSlot() {
        return slot != MULTIPLE_SLOTS && type != CommandType.SHARDSCAN;
    }
}
