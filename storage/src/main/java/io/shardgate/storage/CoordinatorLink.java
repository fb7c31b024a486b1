package io.shardgate.storage;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.CoordinatorRoute;
import io.shardgate.core.runtime.Peer;
import io.shardgate.storage.runtime.NodeContext;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends a node's heartbeats to the elected coordinator, or to all coordinators while none or several claim that role. */
final class CoordinatorLink {
    private static final long REPORT_DELAY_NANOS = 5 * NodeContext.MILLISECOND;
    private static final long SILENCE_NANOS = SECOND;

    private final NodeContext context;
    private final Function<Boolean, Heartbeat> heartbeatFactory;
    private final CoalescedTask sendTask;
    private final CoalescedTask reportTask;
    private final CoordinatorRoute route;
    private @Nullable Peer elected;
    private long lastMessageNanos;

    /** The sender before {@link #elected}. Either of the two may be deposed without knowing it. */
    private @Nullable Peer previous;

    private long previousMessageNanos;
    private boolean needsShardReports;

    /** {@code heartbeatFactory} takes whether to include the shard reports. */
    CoordinatorLink(NodeContext context, Function<Boolean, Heartbeat> heartbeatFactory) {
        this.context = context;
        this.heartbeatFactory = heartbeatFactory;
        this.sendTask = new CoalescedTask(context.environment(), this::sendHeartbeat);
        this.reportTask = new CoalescedTask(context.environment(), () -> requestHeartbeat(true));
        this.route = new CoordinatorRoute(
                context.environment(),
                context.settings().coordinatorAddresses(),
                sendTask::deferRun,
                this::handleDisconnect);
    }

    CoordinatorRoute getRoute() {
        return route;
    }

    boolean isReachable() {
        return elected != null && context.getNanoTime() - lastMessageNanos < SILENCE_NANOS;
    }

    void recordContact(Peer sender) {
        route.recordAnswer(sender);
        if (!sender.equals(elected)) {
            needsShardReports = true;
            previous = elected;
            previousMessageNanos = lastMessageNanos;
        }
        elected = sender;
        lastMessageNanos = context.getNanoTime();
    }

    /** Drops {@code message} while no coordinator is known to be elected. */
    void sendMessage(Message message) {
        if (elected != null) {
            elected.sendMessage(message);
        }
        if (previous != null && isPreviousResponsive()) {
            previous.sendMessage(message);
        }
    }

    void handleDisconnect(Peer peer) {
        route.handleDisconnect(peer);
        if (peer.equals(elected)) {
            elected = null;
        } else if (peer.equals(previous)) {
            previous = null;
        }
    }

    void requestHeartbeat(boolean includesShardReports) {
        needsShardReports |= includesShardReports;
        sendTask.deferRun();
    }

    void addShardReportsToNextHeartbeat() {
        needsShardReports = true;
    }

    /** The short delay keeps the reports off the path of a freeze, whose messages leave at the end of the event batch. */
    void reportShardChange() {
        reportTask.scheduleRun(REPORT_DELAY_NANOS);
    }

    private boolean isPreviousResponsive() {
        return previous != null && context.getNanoTime() - previousMessageNanos < SILENCE_NANOS;
    }

    private void sendHeartbeat() {
        Heartbeat heartbeat = heartbeatFactory.apply(needsShardReports);
        needsShardReports = false;
        if (elected != null && isReachable() && !isPreviousResponsive()) {
            elected.sendMessage(heartbeat);
        } else {
            route.listPeers().forEach(coordinator -> coordinator.sendMessage(heartbeat));
        }
        route.sendProbesIfDue(!isReachable());
    }
}
