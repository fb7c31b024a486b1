package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.SurveyMessage.MemberLatency;
import java.util.List;

/** Messages by which the coordinator compares the speed of a group's members. An idle group sends none. */
public sealed interface TimingMessage extends Message {

    /**
     * Between two members, or a member and a router. The receiver answers with a {@link PingReply}.
     *
     *  @param abandonedCallId a stalled plain write whose client has closed its connection to the sending router, or 0
     */
    @Tag(330)
    record Ping(
            @Tag(1) long pingId,
            // Release 0.2.0 uses tag 2.

            @Tag(3) long abandonedCallId)
            implements TimingMessage {

        public Ping(long pingId) {
            this(pingId, 0);
        }
    }

    /** {@code routerTimeMillis} is the clock that a router puts in its writes, or 0 from a member. */
    @Tag(331)
    record PingReply(@Tag(1) long pingId, @Tag(2) long routerTimeMillis) implements TimingMessage {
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
     */
    @Tag(332)
    record TimingReport(
            @Tag(1) long syncMicros,
            @Tag(2) long workerWaitMicros,
            @Tag(3) int utilizationPercent,
            @Tag(4) int lostCpuPercent,
            @Tag(5) List<MemberLatency> peers)
            implements TimingMessage {}
}
