package io.shardgate.router.dispatch;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.router.dispatch.CallResult.Status;
import org.jspecify.annotations.Nullable;

/** The errors with which a router ends a call. */
final class CallErrors {

    static final CallResult ROUTER_OVERLOADED =
            CallResult.createError(Status.TRYAGAIN, "the router has too many requests in flight");
    static final CallResult GROUP_OVERLOADED =
            CallResult.createError(Status.TRYAGAIN, "the shard's replicas are overloaded");
    static final CallResult DISK_BUSY = CallResult.createError(Status.TRYAGAIN, "the shard's disks are overloaded");
    static final CallResult ABANDONED =
            CallResult.createError(Status.TRYAGAIN, "the call was not executed within its timeout");
    static final CallResult ABANDONED_AFTER_SEND =
            CallResult.createError(Status.TIMEOUT, "the outcome of the write is unknown after the call's timeout");
    static final CallResult CLOSED_IN_STALL = CallResult.createError(
            Status.TRYAGAIN, "not executed, because the client closed the connection during a stall");
    static final CallResult CLOSED_IN_STALL_AFTER_SEND = CallResult.createError(
            Status.TIMEOUT, "the outcome of the write is unknown, and the client closed the connection during a stall");
    private static final CallResult THROTTLED =
            CallResult.createError(Status.TRYAGAIN, "a move is throttling the shard's writes");
    private static final CallResult NO_SPACE = CallResult.createError(
            Status.NOSPACE,
            "not executed, because the shard's group is out of disk space; delete data, move shards or enlarge the volumes");
    private static final CallResult BAD_TOKEN =
            CallResult.createError(Status.BADTOKEN, "the token is ahead of the shard; use NEW");
    static final CallResult REFUSED_ID_TIME = CallResult.createError(
            Status.TIMEOUT, "the shard refused the request ID's time after a send with an unknown outcome");

    private CallErrors() {}

    /** Returns the error of a call that has reached its deadline. */
    static CallResult createDeadlineError(RoutedRequest call, long requestTimeoutMillis) {
        boolean isOutcomeUnknown = call.isOutcomeUnknown || (call.isWrite && call.findNode() != null);
        String description = (isOutcomeUnknown ? "the outcome of the write is unknown" : "the request was not executed")
                + " on shardId=" + call.shardId + " after requestTimeoutMillis="
                + requestTimeoutMillis + ": " + call.delayReason;
        return CallResult.createError(isOutcomeUnknown ? Status.TIMEOUT : Status.TRYAGAIN, description);
    }

    /** Returns the error of a refusal that the router does not retry, or null. */
    static @Nullable CallResult findFinalError(RefusalReason reason) {
        return switch (reason) {
            case BAD_TOKEN -> BAD_TOKEN;
            case THROTTLED -> THROTTLED;
            case NO_SPACE -> NO_SPACE;
            default -> null;
        };
    }

    static String describeRefusal(RefusalReason reason) {
        return switch (reason) {
            case STALE_ROUTE -> "the route is stale";
            case BEHIND -> "the replicas are behind the token";
            case UNAVAILABLE -> "the storage node is unavailable";
            case OVERLOADED -> "the storage node is overloaded";
            case DISK_BUSY -> "the storage node's disk is overloaded";
            case DAMAGED -> "a store of the shard is damaged";
            case THROTTLED -> "a move is throttling the shard's writes";
            case BAD_TOKEN -> "the token is ahead of the shard";
            case NO_SPACE -> "the group is out of disk space";
            case EXPIRED -> "the request expired in a queue of the storage node";
            case STALLED -> "the storage node has stalled";
            case OUTCOME_UNKNOWN -> "the primary lost its term";
        };
    }
}
