package io.shardgate.storage;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.SurveyMessage.MemberLatency;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.core.message.TimingMessage.TimingReport;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Member;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.PeakDuration;
import io.shardgate.storage.state.MemberData;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Times this member's disk, core and peers in the same way in every role, so that the coordinator can compare the members. */
final class TimingReporter {
    /** Reports continue for this long after the last request or commit, because a blocked primary commits nothing. */
    private static final long ACTIVE_PERIOD_NANOS = 10 * SECOND;

    /** One slow ping starts a second of frequent ones, because packet loss delays only some of them. */
    private static final long SLOW_PING_NANOS = 20 * MILLISECOND;

    private static final long FREQUENT_PING_INTERVAL_NANOS = 5 * MILLISECOND;

    private final NodeContext context;
    private final MemberData data;
    private final CoordinatorLink coordinator;
    private final HostMeter hostMeter;
    private final PeakDuration readLaneWait = new PeakDuration();
    private final PeakDuration applyLaneWait = new PeakDuration();
    private final Map<Member, PeerPinger> pingersByMember = new LinkedHashMap<>();
    private boolean hasNewActivity;
    private long activeUntilNanos;
    private long lastTailSpaceNanos;

    /** Keeps at most one ping to a peer unanswered. */
    private final class PeerPinger {
        private final Peer peer;
        private final PeakDuration roundTrip = new PeakDuration();
        private long pingId;
        private long frequentUntilNanos = context.getNanoTime();

        PeerPinger(Member member) {
            peer = context.environment().getPeer(member.nodeId(), member.address());
        }

        void sendPing() {
            long nowNanos = context.getNanoTime();
            // A closed connection loses the ping. Its ID is its send time.
            if (roundTrip.isRunning() && nowNanos - pingId > SECOND) {
                roundTrip.recordEnd(nowNanos);
            }
            if (!roundTrip.isRunning()) {
                pingId = nowNanos;
                roundTrip.recordStart(nowNanos);
                if (peer.isWritable()) {
                    peer.sendMessage(new Ping(pingId));
                }
            }
        }

        void handleReply(Peer sender, PingReply reply) {
            long nowNanos = context.getNanoTime();
            if (!sender.equals(peer) || reply.pingId() != pingId || !roundTrip.isRunning()) {
                return;
            }
            if (roundTrip.recordEnd(nowNanos) >= SLOW_PING_NANOS) {
                frequentUntilNanos = nowNanos + SECOND;
            }
            if (frequentUntilNanos - nowNanos > 0 && activeUntilNanos - nowNanos > 0) {
                context.environment().scheduleTask(FREQUENT_PING_INTERVAL_NANOS, this::sendPing);
            }
        }
    }

    TimingReporter(NodeContext context, MemberData data, CoordinatorLink coordinator) {
        this.context = context;
        this.data = data;
        this.coordinator = coordinator;
        this.hostMeter = new HostMeter(context.environment());
        this.activeUntilNanos = context.getNanoTime();
        this.lastTailSpaceNanos = activeUntilNanos;
    }

    void recordActivity() {
        hasNewActivity = true;
    }

    void handlePingReply(Peer sender, PingReply reply) {
        pingersByMember.values().forEach(pinger -> pinger.handleReply(sender, reply));
    }

    void handleTick(boolean isReportDue) {
        long nowNanos = context.getNanoTime();
        if (!data.replicas().isTailAbove(1)) {
            lastTailSpaceNanos = nowNanos;
        }
        if (hasNewActivity) {
            hasNewActivity = false;
            activeUntilNanos = nowNanos + ACTIVE_PERIOD_NANOS;
        }
        if (activeUntilNanos - nowNanos <= 0 || !data.member().hasJoined()) {
            pingersByMember.clear();
            return;
        } else if (!isReportDue) {
            return;
        }
        long laneWaitMicros = Math.max(
                probeLane(WorkerLane.READ, readLaneWait, hostMeter::takeSample),
                probeLane(WorkerLane.APPLY, applyLaneWait, () -> {}));
        coordinator.sendMessage(new TimingReport(
                data.log().getSyncDuration().takePeakMicros(nowNanos),
                // Behind a full tail, writes wait for the stores without reaching a lane or the log.
                Math.max(laneWaitMicros, TimeUnit.NANOSECONDS.toMicros(nowNanos - lastTailSpaceNanos)),
                (int) (100 * context.environment().getUtilization()),
                hostMeter.getLostCpuPercent(),
                pingPeers(),
                hostMeter.getDiskBytesPerSecond()));
    }

    /** Starts {@code task}, unless the last one still waits, and returns the microseconds that that one waited. */
    private long probeLane(WorkerLane lane, PeakDuration wait, Runnable task) {
        long waitMicros = wait.takePeakMicros(context.getNanoTime());
        if (!wait.isRunning()) {
            wait.recordStart(context.getNanoTime());
            context.runBlocking(lane, task, () -> wait.recordEnd(context.getNanoTime()));
        }
        return waitMicros;
    }

    private List<MemberLatency> pingPeers() {
        List<Member> members = data.member().getStoredMembership().members();
        pingersByMember.keySet().retainAll(members);
        List<MemberLatency> latencies = new ArrayList<>();
        for (Member member : members) {
            if (!member.nodeId().equals(data.member().getNodeId())) {
                PeerPinger pinger = pingersByMember.computeIfAbsent(member, PeerPinger::new);
                latencies.add(
                        new MemberLatency(member.nodeId(), pinger.roundTrip.takePeakMicros(context.getNanoTime())));
                pinger.sendPing();
            }
        }
        return latencies;
    }
}
