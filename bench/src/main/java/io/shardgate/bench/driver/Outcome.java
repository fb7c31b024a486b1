package io.shardgate.bench.driver;

/** How a request ended. A new constant needs a code in HistoryFormat. */
public enum Outcome {
    /** The reply shows the player's state; for a purchase, the state directly after it. */
    OK,
    /** A purchase found too little gold, or the player to create exists. */
    GUARD_FAILED,
    /** The player does not exist. */
    MISSING,
    /** The reply lacks a field, or holds content that no client wrote. */
    CORRUPT,
    /** An error that guarantees that nothing changed. */
    NOT_APPLIED,
    /** A write that may have been applied. */
    UNKNOWN;

    public boolean isError() {
        return this == NOT_APPLIED || this == UNKNOWN;
    }
}
