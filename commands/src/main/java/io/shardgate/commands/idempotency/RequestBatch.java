package io.shardgate.commands.idempotency;

import io.shardgate.commands.idempotency.RequestAdmission.Lookup;
import io.shardgate.commands.keyspace.RowBuffer;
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
public record RequestBatch(List<Lookup> lookups, List<DataCommand> writes) {
    /** The entry holds each reply twice. */
    public static final int MAX_REPLY_BYTES = 1 << 20;

    public static boolean isBatch(DataCommand command) {
        return command.type() == CommandType.SHARDEXEC
                && command.steps().getFirst().type() == CommandType.REQUESTID;
    }

    /**
     * Returns null unless every request ID is valid, distinct and unused.
     *
     * @param admission looks up the request ID of a write, or throws CommandException
     */
    public static @Nullable RequestBatch admitBatch(
            DataCommand batch, BiFunction<byte[], DataCommand, Lookup> admission) {
        int writeCount = batch.steps().size() / 2;
        List<DataCommand> writes = batch.steps().subList(writeCount, 2 * writeCount);
        List<Lookup> lookups = new ArrayList<>();
        for (int index = 0; index < writeCount; index++) {
            Lookup lookup;
            try {
                lookup = admission.apply(batch.steps().get(index).arguments()[2], writes.get(index));
            } catch (CommandException reportedForTheSingleWrite) {
                return null;
            }
            // An ID with two keys runs alone, because the comparison of one key would miss its repetition.
            if (lookup.storedRecord() != null
                    || lookup.aliasKey() != null
                    || lookups.stream().anyMatch(other -> Arrays.equals(other.recordKey(), lookup.recordKey()))) {
                return null;
            }
            lookups.add(lookup);
        }
        return new RequestBatch(lookups, writes);
    }

    /** {@code reply} is the array of the writes' replies. */
    public void saveRecords(RowBuffer rows, byte[] reply) {
        List<byte[]> replies = RespValues.splitArray(reply);
        for (int index = 0; index < writes.size(); index++) {
            long digest = RequestDigests.computeDigest(writes.get(index));
            lookups.get(index).saveRecord(rows, new RequestRecord(digest, rows.getSequence() + 1, replies.get(index)));
        }
    }
}
