package io.shardgate.router.routing;

/** The role of a member in its group's route. */
public enum Role {
    PRIMARY,
    SYNC_FOLLOWER,
    ASYNC_FOLLOWER;

    public int getBit() {
        return 1 << ordinal();
    }
}
