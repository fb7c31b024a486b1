package io.shardgate.storage.replication;

import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.storage.repair.RepairService;

/** What a member does in a term that has a primary. A role ends when the member's term increases. */
public sealed interface Role permits Primary, Follower {
    /** Receives the events of a role. */
    interface Listener {
        /** The role, its route, its contact with the primary or the member's verification has changed. */
        void handleRoleChange();

        /** The primary and a follower were both in the term after the request for {@code batchId}. */
        void handleReadIndex(long batchId, long readIndex);

        boolean isCoordinatorReachable();

        RepairService getRepairs();
    }

    GroupRoute getRoute();

    boolean isAsyncFollowerLagging();

    /** Returns the position that an entry of this term excludes at the end of the member's log, or -1. */
    int getExcludedPosition();

    /** Returns whether the member's state has every shard that the group had when this role verified its log. */
    boolean knowsEveryShard();

    /** Starts the message exchange that confirms a batch of fresh reads. Batch IDs increase; one may be repeated. */
    void requestReadIndex(long batchId);

    void handleMessage(Peer sender, ReplicationMessage message);

    void handleDisconnect(Peer peer);

    /** Runs after a batch of the member's log became durable. */
    void handleDurable();

    /** Returns whether the log is committed and the heartbeats arrive in time, so that slow ticks suffice. */
    boolean isQuiescent();

    /** Runs every 100 ms, or every 300 ms while the node is idle. */
    void handleTick();

    void endRole();
}
