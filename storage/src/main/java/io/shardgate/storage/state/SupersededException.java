package io.shardgate.storage.state;

import io.shardgate.core.topology.Member;

/** Stops a storage process because a later process has joined its group under the same node ID. */
public final class SupersededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SupersededException(long incarnation, Member successor) {
        super("incarnation=" + incarnation + " of nodeId=" + successor.nodeId() + " was superseded by incarnation="
                + successor.incarnation() + " at address=" + successor.address()
                + "; run only one process for each node ID");
    }
}
