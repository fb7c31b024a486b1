package io.shardgate.storage.request.call;

/**
 * Where a request is on a storage node. It waits in one place at a time, and gets exactly one answer. Each wait ends in {@link
 * #DISPATCHING}, so a write repeats every check in the same event in which it is logged.
 */
public enum RequestPhase {
    /** The event loop is deciding on the request, or executing it. */
    DISPATCHING,
    /** It waits for its flow's turn on the event loop. */
    QUEUED,
    /** It waits for the answer to an equal request. */
    JOINED,
    /** It waits for a change that is expected soon, such as a new primary. */
    HELD,
    /** It waits for a read index. */
    CONFIRMING,
    /** A transaction has locked one of its keys. */
    WAITING_FOR_KEY,
    /** The read waits for the deletion of its expired keys. */
    WAITING_FOR_EXPIRY,
    /** The write waits for one of its hash tag, slot or shard that is on a worker thread. */
    WAITING_FOR_WRITE,
    /** The large write waits for its next step. */
    PACED,
    /** A move throttles the shard of the write, or has frozen it. */
    GATED,
    WAITING_FOR_WORKER,
    ON_WORKER,
    /** The write has a result, and waits for the commit of the log up to its entry. */
    COMMITTING,
    ANSWERED;

    boolean mayFollow(RequestPhase previous) {
        return switch (this) {
            case DISPATCHING, ANSWERED -> previous != ANSWERED;
            case ON_WORKER -> previous == DISPATCHING || previous == WAITING_FOR_WORKER;
            default -> previous == DISPATCHING;
        };
    }
}
