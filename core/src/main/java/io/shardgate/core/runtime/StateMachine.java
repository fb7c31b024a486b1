package io.shardgate.core.runtime;

import io.shardgate.core.message.Message;

/** The single-threaded logic of a process. An exception from any method stops it. */
public interface StateMachine {
    /** Called once, before any other event. It may block on the disk. */
    void handleStart();

    /** Handles a message. A message sent to {@code sender} travels on the connection that delivered this one. */
    void handleMessage(Peer sender, Message message);

    /** Reports that a connection closed or could not be opened. Messages sent on it may or may not have arrived. */
    void handleDisconnect(Peer peer);

    /** Returns the cluster ID that connections to and from storage nodes must have, or 0 while it is unknown. */
    default long getClusterId() {
        return 0;
    }
}
