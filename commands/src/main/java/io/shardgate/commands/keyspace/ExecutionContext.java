package io.shardgate.commands.keyspace;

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

    /** Returns false on a follower. */
    public boolean hasTime() {
        return deadlineBaseMillis != 0;
    }
}
