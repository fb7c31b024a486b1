package io.shardgate.commands;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The writes of an {@link InternalCommands#createBatch}. Each gets the request record that it would get by itself. */
record RequestBatch(List<byte[]> recordKeys, List<DataCommand> writes) {
    /** The entry holds each reply twice. */
    static final int MAX_REPLY_BYTES = 1 << 20;

    static boolean isBatch(DataCommand command) {
        return command.type() == CommandType.SHARDEXEC
                && command.steps().getFirst().type() == CommandType.REQUESTID;
    }

    /**
     * Returns null unless every request ID is valid, distinct and unused.
     *
     * @param admission returns the record key of a request ID and its write, or throws CommandException
     */
    static @Nullable RequestBatch admitBatch(
            RowReader rows, DataCommand batch, BiFunction<byte[], DataCommand, byte[]> admission) {
        int writeCount = batch.steps().size() / 2;
        List<DataCommand> writes = batch.steps().subList(writeCount, 2 * writeCount);
        List<byte[]> recordKeys = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            byte[] recordKey;
            try {
                recordKey = admission.apply(batch.steps().get(index).arguments()[2], writes.get(index));
            } catch (CommandException reportedForTheSingleWrite) {
                return null;
            }
            if (rows.getRow(recordKey) != null || recordKeys.stream().anyMatch(key -> Arrays.equals(key, recordKey))) {
                return null;
            }
            recordKeys.add(recordKey);
        }
        return new RequestBatch(recordKeys, writes);
    }

    /** {@code reply} is the array of the writes' replies. */
    void saveRecords(RowBuffer rows, byte[] reply) {
        List<byte[]> replies = RespValues.splitArray(reply);
        for (int index = 0; index < writes.size(); index++) {
            long digest = RequestRecord.computeDigest(writes.get(index));
            rows.putUncachedRow(
                    recordKeys.get(index),
                    new RequestRecord(digest, rows.getSequence() + 1, replies.get(index)).encodeRow());
        }
    }
}
