package io.shardgate.core.runtime;

/** Stops a state machine whose empty cluster a restore has replaced. Its process deletes any files, and starts it again. */
public final class ClusterDiscardedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterDiscardedException(long clusterId) {
        super("a restore has replaced clusterId=" + Long.toHexString(clusterId) + ", which had no writes");
    }
}
