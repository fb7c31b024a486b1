package io.shardgate.router;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage.DiscardNotice;
import io.shardgate.core.message.ControlMessage.FormatNotice;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.message.DataMessage.TransactionReport;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.core.message.SurveyMessage.SlowMemberNotice;
import io.shardgate.core.message.SurveyMessage.SurveyRequest;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.core.message.TimingMessage.ReadFloor;
import io.shardgate.core.runtime.ClusterDiscardedException;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.router.diagnosis.ClientScanQueue;
import io.shardgate.router.diagnosis.Diagnostics;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.FloorAnnouncer;
import io.shardgate.router.dispatch.ReachabilityReporter;
import io.shardgate.router.dispatch.RequestDispatcher;
import io.shardgate.router.dispatch.RequestMonitor;
import io.shardgate.router.dispatch.ResponseHandler;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.router.routing.ClusterContact;
import io.shardgate.router.routing.CommitReporter;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.MapSubscription;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.RoutingTable;
import io.shardgate.router.routing.TrafficReporter;
import io.shardgate.router.transaction.TransactionPlan;
import io.shardgate.router.transaction.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes requests to storage nodes. It needs a coordinator only for its first shard map: afterwards refusals, hints and
 * route replies also keep the routes current.
 */
public final class Router implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);
    private static final long ROUTE_REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
    private static final long PRECONNECT_INTERVAL_NANOS = MILLISECONDS.toNanos(5_000);

    private static final long MAP_TIMEOUT_NANOS = MILLISECONDS.toNanos(OutageNotice.MIN_OUTAGE_MILLIS);
    private static final long TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private final Environment environment;
    private final RouterSettings settings;
    private final RoutingTable routes;
    private final MapSubscription subscription;
    private final ClusterContact contact;
    private final ReachabilityReporter reachability;
    private final CommitReporter commits;
    private final RequestDispatcher dispatcher;
    private final ResponseHandler responses;
    private final RequestMonitor monitor;
    private final PoolRefresher poolRefresher;
    private final FloorAnnouncer floorAnnouncer;
    private final Transactions transactions;

    private final TrafficReporter trafficReporter;
    private final StallDetector stallDetector;

    private final SequenceFloors sequenceFloors;
    private final Diagnostics diagnostics;
    private final ClientScanQueue clientScans;
    private final long startNanos;
    private boolean isIgnoringMapUpdates;
    private boolean isRefusalRequired;
    private boolean hasLoggedForeignCluster;

    public Router(Environment environment, RouterSettings settings) {
        this(environment, settings, new SequenceFloors(), new Diagnostics());
    }

    /** The routers of one process share {@code sequenceFloors} and {@code diagnostics}. */
    public Router(
            Environment environment, RouterSettings settings, SequenceFloors sequenceFloors, Diagnostics diagnostics) {
        this.diagnostics = diagnostics;
        clientScans = new ClientScanQueue(environment);
        this.sequenceFloors = sequenceFloors;
        this.environment = environment;
        this.settings = settings;
        startNanos = environment.getNanoTime();
        stallDetector = new StallDetector(environment);
        routes = new RoutingTable(environment);
        subscription =
                new MapSubscription(environment, settings.coordinatorAddresses(), routes, this::scheduleContactCheck);
        contact = new ClusterContact(environment, routes, subscription);
        commits = new CommitReporter(subscription);
        reachability = new ReachabilityReporter(environment, routes, subscription, stallDetector);
        dispatcher = new RequestDispatcher(environment, settings, routes, reachability, diagnostics);
        responses = new ResponseHandler(routes, dispatcher);
        monitor = dispatcher.getMonitor();
        poolRefresher = new PoolRefresher(environment, routes, dispatcher);
        floorAnnouncer = new FloorAnnouncer(environment, routes, route -> learnProbedRoutes(route, null));

        transactions = new Transactions(
                environment,
                routes,
                this::submitRequest,
                (result, slot) -> sequenceFloors.recordResult(slot, result),
                (deadlineNanos, callback) -> poolRefresher.refreshPools(deadlineNanos, _ -> callback.run()));
        trafficReporter = new TrafficReporter(environment, routes, subscription);
    }

    @Override
    public void handleStart() {
        runTick();
        subscription.startSearch();
    }

    /** Returns whether the router has a shard map. Once true, it stays true. */
    public boolean isReady() {
        return routes.getShardCount() > 0;
    }

    /** Returns whether the router has a shard map, and reaches a coordinator or a storage group of its cluster. */
    public boolean canServe() {
        return isReady() && !contact.isUnreachable();
    }

    /** Valid once {@link #isReady}; it never changes afterwards. */
    @Override
    public long getClusterId() {
        return routes.getClusterId();
    }

    /** Returns the number of root shards, or 0 until {@link #isReady}. */
    public int getShardCount() {
        return routes.getShardCount();
    }

    /** Valid once {@link #isReady}. Later results may have further pools. */
    public PoolTable getPools() {
        return routes.getPools();
    }

    /** Returns a time that no later forced recovery precedes. Only for a coordinator of 0.3.0, it comes from this router's clock. */
    public long getMinRecoveryTimeMillis() {
        long timeMillis = routes.getMinRecoveryTimeMillis();
        return timeMillis == 0 ? environment.getWallClockMillis() : timeMillis;
    }

    /** Returns the {@linkplain SessionSummaries summary} of a session that begins now. */
    public long getStartSummary() {
        return Math.max(SessionSummaries.INITIAL, routes.getMinRecoveryTimeMillis());
    }

    public PoolRefresher getPoolRefresher() {
        return poolRefresher;
    }

    public RouterSettings getSettings() {
        return settings;
    }

    public Environment getEnvironment() {
        return environment;
    }

    public StallDetector getStallDetector() {
        return stallDetector;
    }

    /** Returns whether a client has recently sent single small requests beside the many of another. */
    public boolean hasSparseTraffic() {
        return dispatcher.hasSparseTraffic();
    }

    public Diagnostics getDiagnostics() {
        return diagnostics;
    }

    public ClientScanQueue getClientScans() {
        return clientScans;
    }

    public SequenceFloors getSequenceFloors() {
        return sequenceFloors;
    }

    /** Returns whether a request with {@code deadlineNanos} would expire now. */
    public boolean isDeadlineNear(long deadlineNanos) {
        return dispatcher.isDeadlineNear(deadlineNanos, environment.getNanoTime());
    }

    /** Returns the deadline of a {@code CALL} that arrives now. */
    public long computeDeadlineNanos() {
        return environment.getNanoTime() + settings.getRequestTimeoutNanos();
    }

    /** Returns the deadline of any other command that arrives now. */
    public long computeOrderedDeadlineNanos() {
        return environment.getNanoTime() + settings.getOrderedTimeoutNanos();
    }

    /** Routes {@code request}, and calls {@code callback} exactly once, possibly before returning. */
    public void submitRequest(ShardRequest request, Consumer<CallResult> callback) {
        if (TransactionPlan.hasSeveralParts(request.command(), getPools())) {
            transactions.submitTransaction(request, callback);
            return;
        }
        routes.getShard(request.shardId()).countRequest();
        if (request.command().type() == CommandType.SHARDSCAN && getPools().hasPools()) {
            dispatcher.submitRequest(request, page -> poolRefresher.completeScanPage(request, page, callback));
        } else if (request.command().type() == CommandType.SHARDCOUNT
                && getPools().hasPools()
                && !request.isOrdered()) {
            // DataCommands confirms the pools once for all parts of an ordered DBSIZE.
            dispatcher.submitRequest(request, result -> poolRefresher.completeCountCall(request, result, callback));
        } else if (request.command().type() == CommandType.GETREPLY
                || request.command().type() == CommandType.CANCELREQUEST) {
            dispatcher.submitRequest(request, result -> transactions.completeLookup(request, result, callback));
        } else {
            dispatcher.submitRequest(request, callback);
        }
    }

    public int getShardGroupId(int shardId) {
        return routes.getShard(shardId).groupId;
    }

    /** Returns whether an ordered write on {@code clusterSlot} would get {@code CLUSTERDOWN} at once. */
    public boolean isSlotDown(int clusterSlot) {
        return dispatcher.isShardDown(getPools().getShardId(clusterSlot));
    }

    /** Runs {@code callback} once {@link FloorAnnouncer} has announced each sequence that {@code result} reflects. */
    public void announceFloors(CallResult result, Runnable callback) {
        List<ReadFloor> floors =
                new ArrayList<>(List.of(new ReadFloor(getClusterId(), result.shardId(), result.sequence())));
        result.participants()
                .forEach(part -> floors.add(new ReadFloor(getClusterId(), part.shardId(), part.sequence())));
        floorAnnouncer.announceFloors(floors, callback);
    }

    /** Returns whether ordered commands still wait for the first shard map, as they would for a shard that does not serve. */
    public boolean isExpectingShardMap() {
        return environment.getNanoTime() - startNanos < MAP_TIMEOUT_NANOS;
    }

    /** Counts the error of a command that was not submitted. */
    public void countError(CallResult.Status status) {
        dispatcher.countError(status);
    }

    /** Runs {@code task}, which would occupy the event loop for too long, on a worker thread. */
    public <T> void runOnWorker(Callable<T> task, Consumer<T> callback) {
        environment.runBlocking(WorkerLane.CODEC, task, callback);
    }

    /** Fault injection: while set, a router that has a shard map learns routes only from storage nodes. */
    public void setIgnoringMapUpdates(boolean isIgnoring) {
        if (isIgnoringMapUpdates && !isIgnoring) {
            subscription.startSearch();
        }
        isIgnoringMapUpdates = isIgnoring;
    }

    /**
     * Fault injection: while set, the only message of a storage node that changes a route is the {@code STALE_ROUTE} refusal of a
     * pending request. Such a router cannot find the successor of a dead primary.
     */
    public void setRefusalRequired(boolean isRequired) {
        isRefusalRequired = isRequired;
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        if (message instanceof MapUpdate update) {
            handleMapUpdate(sender, update);
            return;
        } else if (message instanceof RelayMessage relayMessage) {
            subscription.getCoordinatorRoute().handleMessage(sender, relayMessage, this::handleMessage);
            return;
        } else if (message instanceof SlowMemberNotice notice) {
            reachability.handleSlowMember(notice);
            return;
        } else if (message instanceof OutageNotice notice) {
            dispatcher.handleOutageNotice(notice);
            return;
        } else if (message instanceof TransactionReport report && report.needsRouter()) {
            transactions.handleReport(report);
            return;
        } else if (message instanceof SurveyRequest request) {
            reachability.handleSurveyRequest(sender, request);
            return;
        } else if (message instanceof DiscardNotice notice
                && notice.clusterIds().contains(getClusterId())) {
            throw new ClusterDiscardedException(getClusterId());
        } else if (message instanceof FormatNotice notice) {
            FormatLevels.checkSupported("the cluster", notice.formatLevel(), environment.getMaxFormatLevel());
            return;
        }
        Node node = routes.findNode(sender);
        if (node == null) {
            return;
        }
        long nowNanos = environment.getNanoTime();
        switch (message) {
            case DataReply reply -> {
                node.recordUtilization(reply.hints());
                commits.recordReply(node, reply.hints());
                responses.handleReply(node, reply, nowNanos);
                followHints(node, reply.hints(), nowNanos);
            }
            case DataRefusal refusal -> {
                node.recordUtilization(refusal.hints());
                if (!isRefusalRequired || responses.isAwaitedStaleRouteRefusal(refusal)) {
                    if (refusal.shardRoute() != null) {
                        routes.inferSplits(refusal.shardRoute());
                    }
                    learnRoutes(refusal.shardRoute(), refusal.groupRoute(), false);
                }
                responses.handleRefusal(node, refusal, nowNanos);
                followHints(node, refusal.hints(), nowNanos);
            }
            case Ping ping -> {
                responses.handlePing(node, ping, nowNanos);
                return;
            }
            case PingReply reply -> {
                floorAnnouncer.handleReply(node, reply);
                reachability.handlePingReply(node, reply);
            }
            case TransactionReport report -> transactions.handleReport(report);

            case RouteReply reply
            when reply.clusterId() == routes.getClusterId() -> {
                learnProbedRoutes(null, reply.route());
                reachability.handleRouteReply(node, nowNanos);
            }
            default -> {
                return;
            }
        }
        monitor.markResponsive(node, nowNanos);
    }

    @Override
    public void handleDisconnect(Peer peer) {
        subscription.handleDisconnect(peer);
        Node node = routes.findNode(peer);
        if (node != null) {
            commits.handleDisconnect(node);
            monitor.handleDisconnect(node);
        }
    }

    /** Returns whether the process may keep a fragment of a node's reply. */
    public boolean reserveReplyFragment(long callId, int offset, int fragmentBytes) {
        return responses.reserveFragment(callId, offset, fragmentBytes);
    }

    /** Reports that the complete reply to {@code callId} begins or ceases to wait for a worker thread. */
    public void setReplyDecoding(long callId, boolean isDecoding) {
        responses.setDecoding(callId, isDecoding);
    }

    /** Reports that a node's reply was discarded, because the process had no memory for it. */
    public void handleDiscardedReply(long callId, int replyBytes) {
        responses.handleDiscardedReply(callId, replyBytes, environment.getNanoTime());
    }

    private void scheduleContactCheck() {
        if (isReady() && !isIgnoringMapUpdates) {
            contact.scheduleCheck();
        }
    }

    private void runTick() {
        stallDetector.recordTick(environment.getNanoTime());
        trafficReporter.reportIfDue();
        environment.scheduleTask(TICK_INTERVAL_NANOS, this::runTick);
    }

    private void handleMapUpdate(Peer sender, MapUpdate update) {
        if (update.shardCount() == 0 || (isIgnoringMapUpdates && isReady())) {
            return;
        }
        if (!routes.bindCluster(update.clusterId(), update.shardCount())) {
            if (!hasLoggedForeignCluster) {
                hasLoggedForeignCluster = true;
                LOGGER.warn(
                        "Ignoring the shard map of clusterId={}: this router serves clusterId={} until it restarts",
                        update.clusterId(),
                        routes.getClusterId());
            }
            return;
        }
        boolean isPublished = subscription.recordUpdate(sender, update);
        if (isPublished) {
            contact.recordMapUpdate();
        }
        routes.setMinRecoveryTimeMillis(update.minRecoveryTimeMillis());
        routes.learnPools(update.pools());
        update.removedGroupIds().forEach(routes::removeGroup);
        for (GroupRoute route : update.groups()) {
            learnRoutes(null, route, isPublished);
        }
        for (ShardRoute route : update.shards()) {
            learnRoutes(route, null, isPublished);
        }
    }

    private void learnProbedRoutes(@Nullable ShardRoute shardRoute, @Nullable GroupRoute groupRoute) {
        if (!isRefusalRequired) {
            learnRoutes(shardRoute, groupRoute, false);
        }
    }

    private void learnRoutes(@Nullable ShardRoute shardRoute, @Nullable GroupRoute groupRoute, boolean isPublished) {
        if (shardRoute != null && routes.updateShard(shardRoute, isPublished)) {
            monitor.handleShardRouteChange();
        }
        if (groupRoute != null && routes.updateGroup(groupRoute, isPublished)) {
            monitor.handleGroupRouteChange();
        }
    }

    private void followHints(Node node, RoutingHints hints, long nowNanos) {
        GroupRoute route = node.group.route;
        if (hints.term() > route.term()
                || (hints.term() == route.term() && hints.roleVersion() > route.roleVersion())) {
            node.requestRoute(nowNanos, ROUTE_REFRESH_INTERVAL_NANOS);
        }
        Group moveTarget = hints.moveTargetGroupId() < 0 ? null : routes.findGroup(hints.moveTargetGroupId());
        if (moveTarget != null) {
            // Keeps the connection setup out of the move's write pause.
            moveTarget.requestRoutes(nowNanos, PRECONNECT_INTERVAL_NANOS);
        }
    }
}
