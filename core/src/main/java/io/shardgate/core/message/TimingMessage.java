package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.SurveyMessage.MemberLatency;
import io.shardgate.core.topology.ShardRoute;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages by which the coordinator compares the speed of a group's members. An idle group sends none. */
public sealed interface TimingMessage extends Message {
    /** A sequence that later token reads of the shard must see. */
    record ReadFloor(
            @Tag(1) long clusterId,
            @Tag(2) int shardId,
            @Tag(3) long sequence) {}

    /**
     * Tells a router which further nodes must get a {@link ReadFloor}.
     *
     * @param route the newest owner of the floor's shard that the member knows
     * @param moveTargetGroupId the group that this shard is moving to, or -1
     * @param storedShardIds the shards whose token reads the member may answer; empty unless the ping asked for them
     */
    record StoreReport(
            @Tag(1) @Nullable ShardRoute route,
            @Tag(2) int moveTargetGroupId,
            @Tag(3) List<Integer> storedShardIds) {}

    /**
     * Between two members, or a member and a router. The receiver answers with a {@link PingReply}.
     *
     * @param floor set only by a router
     * @param abandonedCallId a stalled plain write whose client has closed its connection to the sending router, or 0
     */
    @Tag(330)
    record Ping(
            @Tag(1) long pingId,
            @Tag(2) @Nullable ReadFloor floor,
            @Tag(3) long abandonedCallId,
            @Tag(4) boolean needsStoredShardIds)
            implements TimingMessage {
        public Ping(long pingId, @Nullable ReadFloor floor, long abandonedCallId) {
            this(pingId, floor, abandonedCallId, false);
        }

        public Ping(long pingId, @Nullable ReadFloor floor) {
            this(pingId, floor, 0);
        }

        public Ping(long pingId) {
            this(pingId, null);
        }
    }

    /** Every receiver ignores it. TCP closes the connection if the receiver's host has lost it, or acknowledges nothing. */
    @Tag(808)
    record ConnectionProbe() implements TimingMessage {}

    /** {@code routerTimeMillis} is the clock that a router puts in its writes, or 0 from a member. {@code stores} answers a floor. */
    @Tag(331)
    record PingReply(
            @Tag(1) long pingId,
            @Tag(2) long routerTimeMillis,
            @Tag(3) @Nullable StoreReport stores) implements TimingMessage {
        public PingReply(long pingId, long routerTimeMillis) {
            this(pingId, routerTimeMillis, null);
        }

        public PingReply(long pingId) {
            this(pingId, 0);
        }
    }

    /**
     * From a member to the coordinator, every 100 ms. Each duration is the longest since the last report, including an
     * operation that is still running.
     *
     * @param syncMicros a sync of the log, or -1 if there was none
     * @param workerWaitMicros the wait for a thread that reads or writes the stores
     * @param lostCpuPercent the share of time in which the event loop had work but no core
     * @param diskBytesPerSecond the reads and writes of the process in about the last second, or 0 if unknown
     */
    @Tag(332)
    record TimingReport(
            @Tag(1) long syncMicros,
            @Tag(2) long workerWaitMicros,
            @Tag(3) int utilizationPercent,
            @Tag(4) int lostCpuPercent,
            @Tag(5) List<MemberLatency> peers,
            @Tag(6) long diskBytesPerSecond)
            implements TimingMessage {}
}
