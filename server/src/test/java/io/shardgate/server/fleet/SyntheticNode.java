package io.shardgate.server.fleet;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.HeartbeatAck;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinOffer;
import io.shardgate.core.message.ControlMessage.ListFence;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.SurveyMessage.MemberLatency;
import io.shardgate.core.message.TimingMessage.TimingReport;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.transport.NettyEnvironment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Sends a coordinator the messages of a busy storage node. It has no log: the members of a group share their state in memory. */
final class SyntheticNode implements StateMachine {
    private static final long TICK_MILLIS = 100;
    private static final long SHARD_BYTES = 7_000_000_000L;
    private static final NodeCapacity CAPACITY =
            new NodeCapacity(1L << 40, 2L << 40, 1L << 34, SpaceLevel.NORMAL, 0, 1_000, 1_000_000, 0, 0);

    static final class SharedGroup {
        volatile GroupRoute route;
        volatile SyntheticNode primary;
        volatile List<Integer> shardIds = List.of();
    }

    final NettyEnvironment environment;
    final SharedGroup group;
    private final List<String> coordinatorAddresses;
    private final long incarnation;
    private Peer elected;
    private JoinGrant grant;
    private Membership membership;
    private long joinListVersion;
    private long minListVersion;
    private long term;
    private long lastTerm;
    private long lastIndex;
    private long tickCount;
    private int ticksPerReport = 1;
    private boolean areShardReportsDue;

    SyntheticNode(NettyEnvironment environment, SharedGroup group, List<String> coordinatorAddresses) {
        this.environment = environment;
        this.group = group;
        this.coordinatorAddresses = coordinatorAddresses;
        this.incarnation = environment.getRandom().nextLong();
    }

    @Override
    public void handleStart() {
        runTick();
    }

    @Override
    public void handleDisconnect(Peer peer) {
        elected = peer.equals(elected) ? null : elected;
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        elected = sender;
        switch (message) {
            case HeartbeatAck ack -> {
                ticksPerReport = Math.clamp(Math.ceilDiv(ack.heartbeatIntervalMillis(), TICK_MILLIS), 1, 3);
                if (ack.needsShardReports()) {
                    sendHeartbeat(true);
                }
            }
            case ListFence fence -> minListVersion = fence.minListVersion();
            case JoinOffer offer -> joinListVersion = offer.listVersion();
            case JoinGrant received
            when grant == null -> {
                grant = received;
                term = received.allocatedTerm();
                membership = received.membership();
            }
            case MembershipUpdate update -> membership = update.membership();
            case Fence fence
            when fence.term() >= term -> {
                term = fence.term();
                membership = fence.membership();
                sender.sendMessage(new FenceReply(
                        environment.getNodeId(),
                        incarnation,
                        term,
                        fence.attemptId(),
                        lastTerm,
                        lastIndex,
                        lastTerm > 0,
                        isBlank(),
                        membership.version(),
                        Membership.NO_POSITION));
            }
            case Appoint appoint when appoint.term() == term && lastTerm < term -> becomePrimary(appoint);
            default -> {}
        }
    }

    private boolean isBlank() {
        return membership == null || !membership.hasDisk(environment.getNodeId(), incarnation);
    }

    private void becomePrimary(Appoint appoint) {
        List<Member> members = membership.members().stream()
                .map(Member::toRouteMember)
                .sorted(Comparator.comparing(member -> !member.nodeId().equals(environment.getNodeId())))
                .toList();
        if (group.shardIds.isEmpty()) {
            group.shardIds = appoint.initialShardIds();
        }
        group.primary = this;
        group.route = new GroupRoute(
                grant.groupId(), term, 0, members.get(0), members.get(1), members.get(2), membership.groupIdentity());
        sendHeartbeat(true);
    }

    private void runTick() {
        environment.scheduleTask(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), this::runTick);
        areShardReportsDue |= tickCount % 10 == 0;
        boolean isProgressing = lastTerm == term && group.primary != null && !group.primary.environment.isStopped();
        // As in HeartbeatSchedule.
        if (tickCount++ % ticksPerReport != 0 && isProgressing) {
            return;
        }
        if (elected != null && lastTerm > 0) {
            elected.sendMessage(new TimingReport(
                    500,
                    50,
                    30,
                    0,
                    membership.members().stream()
                            .filter(member -> !member.nodeId().equals(environment.getNodeId()))
                            .map(member -> new MemberLatency(member.nodeId(), 200))
                            .toList(),
                    0));
        }
        sendHeartbeat(areShardReportsDue);
        areShardReportsDue = false;
    }

    private void sendHeartbeat(boolean includesShards) {
        GroupRoute shared = group.route;
        GroupRoute route = shared != null && shared.term() == term ? shared : null;
        boolean isPrimary = route != null && equals(group.primary);
        boolean isPrimaryLost = route != null && group.primary.environment.isStopped();
        if (route != null && !isPrimaryLost) {
            lastTerm = term;
            lastIndex = environment.getWallClockMillis() / 1_000 + term;
        }
        List<ShardReport> reports = !isPrimary || !includesShards
                ? null
                : group.shardIds.stream().map(this::createReport).toList();
        Heartbeat heartbeat = new Heartbeat(
                environment.getNodeId(),
                environment.getNodeId() + ".invalid:1",
                incarnation,
                grant == null ? 0 : grant.clusterId(),
                grant == null ? -1 : grant.groupId(),
                term,
                membership,
                grant != null,
                lastTerm > 0,
                isBlank(),
                route,
                isPrimary,
                lastIndex,
                Math.max(0, lastIndex - 5),
                0,
                0,
                isPrimaryLost,
                0,
                false,
                reports,
                incarnation,
                joinListVersion,
                minListVersion,
                lastTerm,
                Membership.NO_POSITION,
                false,
                includesShards || grant == null ? group.shardIds : null,
                null,
                lastTerm > 0 ? FormatLevels.MAX_SUPPORTED : FormatLevels.MIN_SUPPORTED,
                FormatLevels.MAX_SUPPORTED,
                Location.UNKNOWN,
                CAPACITY,
                lastIndex,
                lastIndex,
                false,
                includesShards ? PoolCatalog.EMPTY : null,
                lastTerm > 0,
                true,
                incarnation,
                null,
                0,
                FormatLevels.MAX_SUPPORTED,
                0,
                0,
                List.of(),
                null);
        if (elected != null) {
            elected.sendMessage(heartbeat);
        } else {
            coordinatorAddresses.forEach(
                    address -> environment.getCoordinatorPeer(address).sendMessage(heartbeat));
        }
    }

    private ShardReport createReport(int shardId) {
        return new ShardReport(
                new ShardRoute(shardId, 1, grant.groupId()),
                true,
                false,
                0,
                lastIndex,
                SHARD_BYTES,
                200 * lastIndex,
                40 * lastIndex,
                null,
                0,
                List.of());
    }
}
