package io.shardgate.router.transaction;

import static java.util.Objects.requireNonNull;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a {@code TXN}, divided by pool and slot. No step uses another key's result, so the parts execute independently.
 *
 * @param parts each a {@code TXN} of one slot. The first is the home, and the others are the participants
 * @param partIndexes for each step of {@code command}, the index of its part
 */
public record TransactionPlan(DataCommand command, List<DataCommand> parts, byte[] partIndexes) {
    /** Returns whether {@code command} is a {@code TXN} on several slots, which includes the equal slots of different pools. It throws {@link UnknownPoolException} like {@link PoolTable#getPoolOfKey}. */
    public static boolean hasSeveralParts(DataCommand command, PoolTable pools) {
        if (command.type() != CommandType.TXN || (command.slot() != DataCommand.MULTIPLE_SLOTS && !pools.hasPools())) {
            return false;
        }
        long poolBits = 0;
        for (byte[] key : pools.hasPools() ? command.getKeys() : List.<byte[]>of()) {
            poolBits |= 1L << pools.getPoolOfKey(key).index();
        }
        return command.slot() == DataCommand.MULTIPLE_SLOTS || Long.bitCount(poolBits) > 1;
    }

    /** Throws CommandException if {@code command} exceeds a limit of transactions on several slots. */
    static TransactionPlan createPlan(DataCommand command, PoolTable pools, byte @Nullable [] requestId) {
        Map<Integer, Integer> partIndexesBySlot = new HashMap<>();
        List<List<DataCommand>> stepsByPart = new ArrayList<>();
        byte[] partIndexes = new byte[command.steps().size()];
        for (int stepIndex = 0; stepIndex < partIndexes.length; stepIndex++) {
            DataCommand step = command.steps().get(stepIndex);
            if (step.findFirstKey() == null) {
                throw new CommandException(CommandTable.CROSS_SLOT_ERROR);
            }
            int partIndex = partIndexesBySlot.computeIfAbsent(
                    pools.getPoolOfCommand(step).getClusterSlot(step.slot()), _ -> stepsByPart.size());
            if (partIndex == Limits.MAX_TXN_SLOTS) {
                throw new CommandException(
                        "TOOLARGE transaction exceeds the limit of " + Limits.MAX_TXN_SLOTS + " slots");
            } else if (partIndex == stepsByPart.size()) {
                stepsByPart.add(new ArrayList<>());
            }
            stepsByPart.get(partIndex).add(step);
            partIndexes[stepIndex] = (byte) partIndex;
        }
        List<DataCommand> parts = new ArrayList<>();
        stepsByPart.forEach(steps -> parts.add(CommitCommands.joinSteps(steps)));
        TransactionPlan plan = new TransactionPlan(command, parts, partIndexes);
        parts.forEach(TransactionPlan::checkPartSize);
        if (command.isWrite()) {
            plan.checkParticipantSteps(
                    requestId != null && RequestIds.findTimeMillis(requestId).isEmpty());
        }
        return plan;
    }

    byte[] getKey(int partIndex) {
        return requireNonNull(parts.get(partIndex).findFirstKey());
    }

    private static void checkPartSize(DataCommand part) {
        long byteCount = 0;
        for (byte[] argument : part.arguments()) {
            byteCount += argument.length;
        }
        if (byteCount > Limits.MAX_TXN_PART_BYTES) {
            throw new CommandException(
                    Limits.formatSizeError("one slot's part of a transaction", byteCount, Limits.MAX_TXN_PART_BYTES));
        }
    }

    /** The home stores the whole reply, where the erasure of a participant's hash tag would not reach a permanent one. */
    private void checkParticipantSteps(boolean isReplyPermanent) {
        Set<ByteBuffer> writtenKeys = new HashSet<>();
        for (int stepIndex = 0; stepIndex < partIndexes.length; stepIndex++) {
            DataCommand step = command.steps().get(stepIndex);
            if (partIndexes[stepIndex] == 0) {
                continue;
            }
            boolean usesVersion = step.type() == CommandType.KEYVERSION || step.type() == CommandType.REQUIREVERSION;
            if (usesVersion && writtenKeys.contains(ByteBuffer.wrap(step.arguments()[1]))) {
                throw new CommandException("ERR TXN step " + stepIndex
                        + ": the new version of a key is known only in the slot of the transaction's first key");
            } else if (isReplyPermanent && step.mayReturnValues()) {
                throw new CommandException(
                        "ERR TXN step " + stepIndex
                                + ": with a permanent request ID, only the slot of the first key may return values; use a guard or a UUIDv7");
            } else if (step.isWrite()) {
                step.getKeys().forEach(key -> writtenKeys.add(ByteBuffer.wrap(key)));
            }
        }
    }
}
