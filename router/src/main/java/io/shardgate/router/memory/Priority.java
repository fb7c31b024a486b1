package io.shardgate.router.memory;

/** The purpose of a reservation. It decides how far the reservation may fill the {@link CreditPool}. */
public enum Priority {
    /** Input that could also wait in the socket. */
    READ_AHEAD(8),
    /** Input that must be read before a command may run. It waits like {@link #REQUIRED}, but leaves a part of the pool for running it. */
    REQUIRED_INPUT(10),
    /** A command whose connection has earlier commands or replies in progress, and tries again after those. */
    PIPELINED(11),
    /**
     * Tried before {@link #REQUIRED} while another group has used up its share, because the writes that wait for that group can hold all
     * required credit.
     */
    RESERVE(13),
    /** The part of a {@link #PIPELINED} command's reply that exceeds its prediction, and can be requested again. */
    ARRIVING_REPLY(12),
    /** The only way for a connection to progress. Such a reservation waits in the pool, and is always granted in the end. */
    REQUIRED(12),
    /** The input of a client that reads only after it has written its whole pipeline. */
    ARRIVING(14),
    /** A {@code CALL}, which cannot wait. A connection gets at most three times what remains free, so none takes all. */
    CALL(16),
    /** The input of a multiplexed connection, which must be read even if its calls are refused. */
    CALL_INPUT(16);

    final int poolSixteenths;

    Priority(int poolSixteenths) {
        this.poolSixteenths = poolSixteenths;
    }

    /** Returns whether a failed reservation waits in the pool. */
    boolean isRequired() {
        return this == REQUIRED || this == REQUIRED_INPUT;
    }

    /** Returns whether the failure of a reservation costs only time. */
    boolean canWait() {
        return compareTo(REQUIRED) <= 0;
    }
}
