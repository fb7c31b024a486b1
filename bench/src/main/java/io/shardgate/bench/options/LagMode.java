package io.shardgate.bench.options;

/** Which delays are injected into each group. */
public enum LagMode {
    /** Both followers apply late. */
    APPLY,
    /** The asynchronous follower receives the log late. */
    RECEIVE,
    BOTH
}
