package io.shardgate.router.dispatch;

/** Keeps a connection's later commands on the slots of one ordered request behind a write that may still be applied. */
public interface SlotFence {
    /** Returns whether an earlier write of the connection on one of the slots is unresolved. */
    boolean isBlocked();

    void setBlocked(boolean isBlocked);

    /** Makes later reads of the slot see the state of {@code result}, which the client does not get. */
    void raiseFloor(CallResult result);
}
