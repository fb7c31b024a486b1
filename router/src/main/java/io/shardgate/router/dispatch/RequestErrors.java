package io.shardgate.router.dispatch;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.router.dispatch.CallResult.Status;
import org.jspecify.annotations.Nullable;

/** The errors with which a router ends a request. */
final class RequestErrors {

    static final CallResult ROUTER_OVERLOADED =
            CallResult.createError(Status.TRYAGAIN, "the router has too many requests in flight");
    static final CallResult GROUP_OVERLOADED =
            CallResult.createError(Status.TRYAGAIN, "the shard's replicas are overloaded");
    static final CallResult DISK_BUSY = CallResult.createError(Status.TRYAGAIN, "the shard's disks are overloaded");
    static final CallResult ABANDONED =
            CallResult.createError(Status.TRYAGAIN, "the request was not executed within its timeout");
    static final CallResult ABANDONED_AFTER_SEND =
            CallResult.createError(Status.TIMEOUT, "the outcome of the write is unknown after the request's timeout");
    private static final CallResult CLOSED_IN_STALL = CallResult.createError(
            Status.TRYAGAIN, "not executed, because the client closed the connection during a stall");
    private static final CallResult CLOSED_IN_STALL_AFTER_SEND = CallResult.createError(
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

    private RequestErrors() {}

    /** An ordered request never gets {@code TRYAGAIN}, after which go-redis would resend its whole pipeline. */
    static CallResult createDeadlineError(RoutedRequest request, RouterSettings settings) {
        String timeout = request.isOrdered
                ? "orderedTimeoutMillis=" + settings.orderedTimeoutMillis()
                : "requestTimeoutMillis=" + settings.requestTimeoutMillis();
        return createError(request, request.isOrdered ? Status.TIMEOUT : Status.TRYAGAIN, " after " + timeout);
    }

    static CallResult createOutageError(RoutedRequest request) {
        return createError(request, Status.CLUSTERDOWN, ", which is down");
    }

    static CallResult createHomeOutageError(RoutedRequest request) {
        return createError(request, Status.TRYAGAIN, ", which is down");
    }

    static CallResult createRefusedResendError(RoutedRequest request) {
        return createError(request, Status.TIMEOUT, ", which refuses its resend");
    }

    static CallResult createInputLimitError(RoutedRequest request) {
        return createError(request, Status.CLUSTERDOWN, "");
    }

    static CallResult createMemoryError(RoutedRequest request) {
        return createError(request, Status.TRYAGAIN, "");
    }

    static CallResult createCloseError(RoutedRequest request) {
        if (request.mayBeApplied()) {
            return CLOSED_IN_STALL_AFTER_SEND;
        }
        return request.isOrdered ? CallResult.DROPPED : CLOSED_IN_STALL;
    }

    /** Returns {@code TIMEOUT} instead of {@code status} for a write that may be applied. */
    private static CallResult createError(RoutedRequest request, Status status, String detail) {
        String outcome =
                request.mayBeApplied() ? "the outcome of the write is unknown" : "the request was not executed";
        return CallResult.createError(
                request.mayBeApplied() ? Status.TIMEOUT : status,
                outcome + " on shardId=" + request.shardId + detail + ": " + request.delayReason);
    }

    /** Returns the error of a refusal that the router does not retry, or null. */
    static @Nullable CallResult findFinalError(RefusalReason reason, RoutedRequest request) {
        return switch (reason) {
            case BAD_TOKEN -> BAD_TOKEN;
            case THROTTLED -> request.isOrdered ? null : THROTTLED;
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
            case NEEDS_GROUP_TIME -> "the time of a key's deadline needs a primary and a follower whose clocks agree";
            case LOCKED -> "a transaction has locked one of its keys";
            case STALLED -> "the storage node has stalled";
            case OUTCOME_UNKNOWN -> "the primary lost its term, or could not send the reply";
        };
    }
}
