package io.shardgate.router.dispatch;

import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.Priority;
import java.util.function.BooleanSupplier;

/** The connection's side of a {@link ReplyReservation}. */
public interface RequestCredit {
    CreditAccount getAccount();

    /** An ordered request becomes {@link Priority#REQUIRED} once all earlier replies of its connection have been sent. */
    Priority getPriority();

    /** Adds {@code byteCount} to the account, unless the connection or the pool is at its limit. */
    boolean reserveBytes(long byteCount, boolean isReplyArriving);

    /** Like {@link #reserveBytes}, but the oldest command of a connection may also use the credit that is reserved for the groups that answer. */
    default boolean reserveForGroup(long byteCount, int groupId, boolean isReplyArriving) {
        return (getPriority() != Priority.REQUIRED || getAccount().ensureGroupCredit(byteCount, groupId))
                && reserveBytes(byteCount, isReplyArriving);
    }

    /** Returns the reply size to assume for a read without a prediction. */
    default int getDefaultReplyBytes() {
        return 0;
    }

    /** Counts further bytes of an actual reply. Returns false once the replies that share this credit exceed their limit. */
    default boolean countReplyBytes(int byteCount) {
        return true;
    }

    /** Calls {@code retry} after each progress of the connection, until it returns true. Only an ordered request waits. */
    default void awaitAdmission(BooleanSupplier retry) {}

    /** Counts the requests with this credit that wait for admission. They hold memory that no credit covers. */
    default void addWaitingCount(int deltaCount) {}

    default boolean hasWaitingRequest() {
        return false;
    }
}
