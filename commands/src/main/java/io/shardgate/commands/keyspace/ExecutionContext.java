package io.shardgate.commands.keyspace;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.protocol.command.CommandException;

/**
 * The inputs of an execution besides its arguments and the rows: equal contexts give equal results. Only the primary executes a
 * write, and it logs the effects, so no replica applies a write by its own clock.
 *
 * @param timeMillis the Unix time with which deadlines are compared
 * @param deadlineBaseMillis the Unix time at which a relative deadline starts; at least {@code timeMillis}
 */
public record ExecutionContext(long timeMillis, long deadlineBaseMillis, long randomSeed) {
    /** Precedes every deadline, so an execution sees all stored keys. */
    public static final ExecutionContext WITHOUT_TIME = new ExecutionContext(0, 0);

    public ExecutionContext(long timeMillis, long randomSeed) {
        this(timeMillis, timeMillis, randomSeed);
    }

    /** Returns false on a follower, and below the format level of expiry. */
    public boolean hasTime() {
        return deadlineBaseMillis != 0;
    }

    /** Refuses a write whose rows of {@code feature} a member of an earlier release could not read. */
    public void checkFormatLevel(String feature) {
        if (!hasTime()) {
            throw new CommandException("ERR " + feature + " needs format level " + FormatLevels.EXPIRY
                    + "; run shardgate cluster upgrade");
        }
    }
}
