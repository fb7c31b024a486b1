package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.core.topology.UnresolvedTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages between a router and a storage node. */
public sealed interface DataMessage extends Message {
    /** The value of {@code tokenSequence} when the token has no entry for the shard. */
    long NO_SEQUENCE = -1;

    /**
     * One command on one shard. A read is fresh if {@code isFresh} is set or the token has no entry.
     *
     * @param generation with {@code term}, the routing epoch; only a write is refused for an old one
     * @param requestId present exactly if the command is a write
     * @param floorSequence a read that is not fresh must also see this one. Unlike the token's, it is never refused
     * @param routerTimeMillis the router's process clock for a write, or 0. It helps to judge the request ID's time
     * @param isPlainWrite whether the client sent the write without a request ID
     * @param flowId equal for the requests of one client and traffic class, on every router. Queues are fair between flows
     * @param timeoutMillis for how long after its arrival anyone waits for the request, or 0 without a limit
     * @param requestTimeoutMillis the router's {@code --request-timeout} for a read, or 0. It limits the read's execution
     * @param watchAgeMillis the time since the first {@code WATCH} of a transaction, or 0 without one
     * @param waitedMillis for how long a plain write has already waited, up to the time of a stall
     * @param routerStepMillis the router's wall clock minus {@code routerTimeMillis}, or 0 unless that is a step
     * @param isRouterClockConfirmed whether {@code routerTimeMillis} derives from a wall clock that ran without a step for ten minutes
     * @param readId if not 0, it is equal for the attempts of one read, each of which may get the result of another; see also {@link SampleIds}
     */
    @Tag(1)
    record DataRequest(
            @Tag(1) long callId,
            @Tag(2) long clusterId,
            @Tag(3) int shardId,
            @Tag(4) long generation,
            @Tag(5) long term,
            @Tag(6) long tokenSequence,
            @Tag(7) boolean isFresh,
            @Tag(8) byte @Nullable [] requestId,
            @Tag(9) byte[][] arguments,
            @Tag(10) long floorSequence,
            @Tag(11) long routerTimeMillis,
            @Tag(12) boolean isPlainWrite,
            @Tag(13) int flowId,
            @Tag(14) int timeoutMillis,
            @Tag(15) int requestTimeoutMillis,
            @Tag(16) long watchAgeMillis,
            @Tag(17) long waitedMillis,
            @Tag(18) long routerStepMillis,
            @Tag(19) boolean isRouterClockConfirmed,
            @Tag(760) long readId)
            implements DataMessage {
        /** Creates a request without the router's request timeout, watched keys or an earlier wait. */
        public DataRequest(
                long callId,
                long clusterId,
                int shardId,
                long generation,
                long term,
                long tokenSequence,
                boolean isFresh,
                byte @Nullable [] requestId,
                byte[][] arguments,
                long floorSequence,
                long routerTimeMillis,
                boolean isPlainWrite,
                int flowId,
                int timeoutMillis) {
            this(
                    callId,
                    clusterId,
                    shardId,
                    generation,
                    term,
                    tokenSequence,
                    isFresh,
                    requestId,
                    arguments,
                    floorSequence,
                    routerTimeMillis,
                    isPlainWrite,
                    flowId,
                    timeoutMillis,
                    0,
                    0,
                    0,
                    0,
                    false,
                    0);
        }

        /** Creates a request without a floor, the router's time, a flow or a timeout. */
        public DataRequest(
                long callId,
                long clusterId,
                int shardId,
                long generation,
                long term,
                long tokenSequence,
                boolean isFresh,
                byte @Nullable [] requestId,
                byte[][] arguments) {
            this(
                    callId,
                    clusterId,
                    shardId,
                    generation,
                    term,
                    tokenSequence,
                    isFresh,
                    requestId,
                    arguments,
                    NO_SEQUENCE,
                    0,
                    false,
                    0,
                    0);
        }
    }

    /**
     * The command ran, or its request ID had a stored reply.
     *
     * @param reply one RESP3 value, possibly an error
     * @param sequence the value that the token's entry rises to
     * @param isDuplicate the reply is a stored one: a missing token entry stays missing
     * @param hints the node's position and view of its group
     * @param transactionSequence at least the sequence at which a transaction on several slots last took effect in the shard, or 0
     */
    @Tag(2)
    record DataReply(
            @Tag(1) long callId,
            @Tag(2) byte[] reply,
            @Tag(3) long sequence,
            @Tag(4) boolean isDuplicate,
            @Tag(5) RoutingHints hints,
            @Tag(value = 6, level = 4) long transactionSequence)
            implements DataMessage {
        public DataReply(long callId, byte[] reply, long sequence, boolean isDuplicate, RoutingHints hints) {
            this(callId, reply, sequence, isDuplicate, hints, 0);
        }
    }

    /**
     * Asks a router to resolve transactions.
     *
     * @param needsRouter no connected router has sent the node a request, so the coordinator passes the report to one
     */
    @Tag(value = 190, level = 4)
    record TransactionReport(
            @Tag(1) long clusterId,
            @Tag(2) List<UnresolvedTransaction> transactions,
            @Tag(3) boolean needsRouter) implements DataMessage {}

    /**
     * The request was not executed, except with {@link RefusalReason#OUTCOME_UNKNOWN}. A refusal for load has no routes
     * if the request's epoch is current.
     *
     * @param shardRoute the newest owner that the node knows, if any
     * @param groupRoute the newest roles that the node knows: of the group in {@code shardRoute}, or else its own
     */
    @Tag(3)
    record DataRefusal(
            @Tag(1) long callId,
            @Tag(2) RefusalReason reason,
            @Tag(3) @Nullable ShardRoute shardRoute,
            @Tag(4) @Nullable GroupRoute groupRoute,
            @Tag(5) RoutingHints hints)
            implements DataMessage {}

    /** Asks any member for its group's roles. It also opens a connection ahead of its first use. */
    @Tag(4)
    record RouteRequest() implements DataMessage {}

    /** Answers a {@link RouteRequest}; a member that knows no primary sends nothing. */
    @Tag(5)
    record RouteReply(@Tag(1) long clusterId, @Tag(2) GroupRoute route) implements DataMessage {}

    /**
     * Sent with every answer, so that routers need no periodic messages.
     *
     * @param term with {@code roleVersion}, the version of the node's {@link GroupRoute}
     * @param committedSequence the node's position in the request's shard
     * @param moveTargetGroupId the group that the shard is moving to, or -1
     * @param commitIndex the commit index of a serving primary, or 0
     */
    record RoutingHints(
            @Tag(1) long term,
            @Tag(2) int roleVersion,
            @Tag(3) long committedSequence,
            @Tag(4) boolean isAsyncFollowerLagging,
            @Tag(5) int utilizationPercent,
            @Tag(6) int moveTargetGroupId,
            @Tag(7) long commitIndex) {
        public RoutingHints(
                long term,
                int roleVersion,
                long committedSequence,
                boolean isAsyncFollowerLagging,
                int utilizationPercent,
                int moveTargetGroupId) {
            this(
                    term,
                    roleVersion,
                    committedSequence,
                    isAsyncFollowerLagging,
                    utilizationPercent,
                    moveTargetGroupId,
                    0);
        }
    }

    enum RefusalReason {
        /** The epoch is old, or the node is not the shard's primary or owner. Retry with the attached routes. */
        @Tag(1)
        STALE_ROUTE,
        /** The replica has not reached the token or the read index. Try a replica that is further ahead. */
        @Tag(2)
        BEHIND,
        /** The node is unverified, out of contact or between primaries. Try another member. */
        @Tag(3)
        UNAVAILABLE,
        /** An admission limit refused the request. */
        @Tag(4)
        OVERLOADED,
        /** A move throttles the shard. The client gets TRYAGAIN at once. */
        @Tag(5)
        THROTTLED,
        /** The token is ahead of the shard, or from a history that a forced recovery lost. */
        @Tag(6)
        BAD_TOKEN,
        /** The write was logged, and the primary lost its term before the commit. Retry with the same request ID. */
        @Tag(7)
        OUTCOME_UNKNOWN,
        /** The request needs the disk, which has a persistent queue. The node still answers requests for cached rows. */
        @Tag(8)
        DISK_BUSY,
        /** The node's store of the shard is damaged, or no follower could rebuild it. Try another member. */
        @Tag(12)
        DAMAGED,
        /** The plain write may have waited through a stall since its send. Send it again unless its client has left. */
        @Tag(13)
        STALLED,
        /** The group lacks the disk space for the write, whose request ID stays unused. The client gets NOSPACE at once. */
        @Tag(20)
        NO_SPACE,
        /** The read has met an expired key, or needs the remaining time of a key. Try the primary. */
        @Tag(value = 31, level = 4)
        NEEDS_GROUP_TIME,
        /** The request's timeout elapsed before it could start. */
        @Tag(21)
        EXPIRED,
        /** A transaction has locked one of the keys, and the request cannot wait any longer on the node. */
        @Tag(value = 30, level = 4)
        LOCKED
    }
}
