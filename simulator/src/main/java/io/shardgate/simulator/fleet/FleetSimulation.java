package io.shardgate.simulator.fleet;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.check.Checkers;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.fleet.TrafficMeter.Traffic;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.Scheduler;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.runtime.TimingSettings;
import io.shardgate.simulator.workload.Player;
import io.shardgate.simulator.workload.Players;
import io.shardgate.simulator.workload.Session;
import io.shardgate.simulator.workload.Write;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Measures what a cluster of a given size costs its coordinator and routers: idle, per move and per election. */
public final class FleetSimulation {
    public static final String IDLE_MESSAGES = "Idle: coordinator messages/s";
    public static final String MOVE_UPDATES = "Move: map updates per router";
    public static final String MOVE_BYTES = "Move: map bytes per router";
    public static final String ELECTION_UPDATES = "Election: map updates per router";
    public static final String ELECTION_TERMS = "Election: terms allocated";

    public static final String HISTORY_BYTES = "History: ratio of idle coordinator bytes";

    static final int MOVE_COUNT = 20;
    private static final int HISTORY_PHASE_COUNT = 41;
    private static final int PHASE_SECONDS = 5;
    private static final int QUIESCENCE_SECONDS = 30;

    private record Cost(
            Traffic traffic, long coordinatorCpuNanos, long routerCpuNanos, long storageCpuNanos, long metadataBytes) {}

    private final SimulationContext context = new SimulationContext(1, null);
    private final Scheduler scheduler = context.scheduler();
    private final TrafficMeter meter = new TrafficMeter();
    private final Map<String, Double> measurements = new LinkedHashMap<>();
    private final ClusterSettings settings;
    private final SimulatedCluster cluster;
    private final Players players;

    /** Needs at least 2 groups and 20 shards. */
    public FleetSimulation(int groupCount, int routerCount, int shardCount) {
        settings = ClusterSettings.createDefault(groupCount, routerCount, shardCount)
                .withBehavior(
                        new TimingSettings(100 * MICROSECOND, 300 * MICROSECOND, 0, 0, 1000),
                        DiskSettings.DEFAULT,
                        StorageLimits.DEFAULT);
        cluster = new SimulatedCluster(context, settings);
        players = new Players(cluster, 1);
        Checkers.attachTo(cluster);
        cluster.getNetwork().addObserver(meter);
    }

    /** Returns the measurements by name. Those of CPU time vary between runs; the others do not. */
    public Map<String, Double> measureWork() {
        cluster.createCluster();
        cluster.waitUntilHealthy();
        scheduler.runFor(PHASE_SECONDS * SECOND);
        cluster.getCoordinators().forEach(Host::startCpuMeasurement);
        cluster.getRouters().forEach(Host::startCpuMeasurement);

        Cost idle = measurePhase(() -> {});
        addMeasurement(IDLE_MESSAGES, idle.traffic.messageCount(), PHASE_SECONDS);
        addMeasurement("Idle: coordinator KB/s", idle.traffic.byteCount(), 1e3 * PHASE_SECONDS);
        addMeasurement("Idle: coordinator CPU, ms/s", idle.coordinatorCpuNanos, 1e6 * PHASE_SECONDS);
        addMeasurement("Idle: metadata bytes written/s", idle.metadataBytes, PHASE_SECONDS);
        measureMoves(idle);
        measureElection();
        checkEveryRouterWrites();
        return new LinkedHashMap<>(measurements);
    }

    /** Follows {@link #measureWork}. Returns the idle cost after {@code moveCount} further moves, relative to that of a new cluster. */
    public Map<String, Double> measureHistory(int moveCount) {
        measurements.clear();
        moveRandomShards(moveCount);
        FleetSimulation control =
                new FleetSimulation(settings.groupCount(), settings.routerCount(), settings.shardCount());
        control.measureWork();
        for (FleetSimulation simulation : List.of(this, control)) {
            simulation.scheduler.runFor(QUIESCENCE_SECONDS * SECOND);
            simulation.cluster.listStorageHosts().forEach(Host::startCpuMeasurement);
        }
        // The phases alternate, so that both clusters have the same compiled code and the same load on the host.
        List<Cost> costs = new ArrayList<>();
        List<Cost> controlCosts = new ArrayList<>();
        for (int phase = 0; phase < HISTORY_PHASE_COUNT; phase++) {
            costs.add(measurePhase(() -> {}));
            controlCosts.add(control.measurePhase(() -> {}));
        }
        BiConsumer<String, ToLongFunction<Cost>> ratioRecorder = (name, metric) ->
                addMeasurement(name, computeMedian(costs, metric), (double) computeMedian(controlCosts, metric));
        ratioRecorder.accept(HISTORY_BYTES, cost -> cost.traffic.byteCount());
        ratioRecorder.accept("History: ratio of idle coordinator CPU", Cost::coordinatorCpuNanos);
        ratioRecorder.accept("History: ratio of idle storage CPU", Cost::storageCpuNanos);
        return new LinkedHashMap<>(measurements);
    }

    /** Stops the cluster, and returns the heap that is freed with each kind of state machine. */
    public Map<String, Double> measureMemory() {
        measurements.clear();
        List<StateMachine> coordinators = listStateMachines(
                cluster.getCoordinators(), host -> cluster.getMetadata().isLeader(host.getProcess()));
        List<StateMachine> routers = listStateMachines(cluster.getRouters(), _ -> true);
        List<StateMachine> others = listStateMachines(cluster.listStorageHosts(), _ -> true);
        cluster.getHosts().forEach(Host::killProcess);
        scheduler.runFor(SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        try {
            addMeasurement("Heap: coordinator, KB", measureFreedBytes(coordinators), 1e3);
            addMeasurement("Heap: one router, KB", measureFreedBytes(routers), 1e3 * settings.routerCount());
        } finally {
            Reference.reachabilityFence(others);
        }
        return new LinkedHashMap<>(measurements);
    }

    private void measureMoves(Cost idle) {
        ClusterStatus status = cluster.fetchStatus();
        Cost cost = measurePhase(() -> {
            for (int shardId = 0; shardId < MOVE_COUNT; shardId++) {
                moveShard(shardId, (status.getShard(shardId).groupId() + 1) % settings.groupCount());
            }
        });
        double routerMoveCount = (double) MOVE_COUNT * settings.routerCount();
        addMeasurement(MOVE_UPDATES, cost.traffic.mapUpdateCount(), routerMoveCount);
        addMeasurement(MOVE_BYTES, cost.traffic.mapBytes(), routerMoveCount);
        addMeasurement("Move: CPU per router, us", cost.routerCpuNanos - idle.routerCpuNanos, 1e3 * routerMoveCount);
        addMeasurement("Move: coordinator CPU at 4 moves/s, ms/s", cost.coordinatorCpuNanos, 1e6 * PHASE_SECONDS);
        addMeasurement("Move: metadata bytes written", cost.metadataBytes, MOVE_COUNT);
    }

    /** Leaves time for the map update, so that no two moves share one. */
    private void moveShard(int shardId, int targetGroupId) {
        long endNanos = scheduler.getNowNanos() + PHASE_SECONDS * SECOND / (MOVE_COUNT + 1);
        awaitMove(startMove(shardId, targetGroupId));
        scheduler.runFor(endNanos - scheduler.getNowNanos());
    }

    /** Runs as many moves at once as there are groups, of the shards in turn. */
    private void moveRandomShards(int moveCount) {
        int[] ownerIds = cluster.fetchStatus().shards().stream()
                .mapToInt(ClusterStatus.ShardStatus::groupId)
                .toArray();
        Queue<MoveStatus> runningMoves = new ArrayDeque<>();
        for (int index = 0; index < moveCount; index++) {
            int shardId = index % ownerIds.length;
            ownerIds[shardId] = (ownerIds[shardId] + 1 + context.random().nextInt(settings.groupCount() - 1))
                    % settings.groupCount();
            runningMoves.add(startMove(shardId, ownerIds[shardId]));
            if (runningMoves.size() == Math.min(settings.groupCount(), ownerIds.length)) {
                awaitMove(runningMoves.remove());
            }
        }
        runningMoves.forEach(this::awaitMove);
    }

    private MoveStatus startMove(int shardId, int targetGroupId) {
        return cluster.runCommand(new AdminCommand.MoveShard(shardId, targetGroupId), AdminResult.Move.class)
                .move();
    }

    private void awaitMove(MoveStatus started) {
        MoveStatus move = cluster.runCommand(new AdminCommand.AwaitMove(started.moveId()), AdminResult.Move.class)
                .move();
        if (move.phase() != Phase.COMPLETED) {
            throw new InvariantViolation("Liveness", "move has not completed: " + move);
        }
    }

    private void measureElection() {
        String termCounter = "shardgate_coordinator_allocated_terms_total";
        long termCount = context.coverage().getCount(termCounter);
        Cost cost = measurePhase(() -> cluster.getCoordinators().stream()
                .filter(host -> cluster.getMetadata().isLeader(host.getProcess()))
                .forEach(Host::killProcess));
        cluster.waitUntilHealthy();
        addMeasurement(ELECTION_UPDATES, cost.traffic.mapUpdateCount(), settings.routerCount());
        addMeasurement("Election: map KB per router", cost.traffic.mapBytes(), 1e3 * settings.routerCount());
        addMeasurement("Election: map MB in total", cost.traffic.mapBytes(), 1e6);
        addMeasurement("Election: subscription MB in total", cost.traffic.subscriptionBytes(), 1e6);
        addMeasurement("Election: coordinator CPU over 5 s, ms/s", cost.coordinatorCpuNanos, 1e6 * PHASE_SECONDS);
        addMeasurement(ELECTION_TERMS, context.coverage().getCount(termCounter) - termCount, 1);
    }

    /** Each router writes to a moved shard, so its map is shown to work. */
    private void checkEveryRouterWrites() {
        List<RouterHost> pendingRouters = new ArrayList<>(cluster.getRouters());
        for (RouterHost router : cluster.getRouters()) {
            Player player = players.getShardPlayers(context.random().nextInt(MOVE_COUNT))
                    .getFirst();
            new Session(players).sendWrite(router, players.createWrite(player, Write.Kind.DEPOSIT, 1, true), reply -> {
                if (!reply.isError()) {
                    pendingRouters.remove(router);
                }
            });
            scheduler.runFor(MILLISECOND / 10);
        }
        cluster.waitUntilResolved(() -> pendingRouters.stream().findFirst().map(router -> router + " cannot write"));
    }

    /** Runs {@code action}, and then the rest of a phase of fixed length, so that the idle cost can be subtracted. */
    private Cost measurePhase(Runnable action) {
        long endNanos = scheduler.getNowNanos() + PHASE_SECONDS * SECOND;
        long coordinatorCpuNanos = sumCpuNanos(cluster.getCoordinators());
        long routerCpuNanos = sumCpuNanos(cluster.getRouters());
        long storageCpuNanos = sumCpuNanos(cluster.listStorageHosts());
        long metadataBytes = cluster.getMetadata().getWrittenBytes();
        Traffic traffic = meter.measureTraffic(() -> {
            action.run();
            scheduler.runFor(endNanos - scheduler.getNowNanos());
        });
        return new Cost(
                traffic,
                sumCpuNanos(cluster.getCoordinators()) - coordinatorCpuNanos,
                sumCpuNanos(cluster.getRouters()) - routerCpuNanos,
                sumCpuNanos(cluster.listStorageHosts()) - storageCpuNanos,
                cluster.getMetadata().getWrittenBytes() - metadataBytes);
    }

    private void addMeasurement(String name, long total, double divisor) {
        measurements.put(name, total / divisor);
    }

    private static long computeMedian(List<Cost> costs, ToLongFunction<Cost> metric) {
        return costs.stream().mapToLong(metric).sorted().toArray()[costs.size() / 2];
    }

    private static long sumCpuNanos(List<? extends Host> hosts) {
        return hosts.stream().mapToLong(Host::getCpuNanos).sum();
    }

    private static List<StateMachine> listStateMachines(List<? extends Host> hosts, Predicate<Host> filter) {
        List<StateMachine> stateMachines = new ArrayList<>();
        hosts.stream()
                .filter(filter)
                .forEach(host ->
                        stateMachines.add(requireNonNull(host.getProcess()).getStateMachine()));
        return stateMachines;
    }

    private static long measureFreedBytes(List<StateMachine> stateMachines) {
        long usedBytes = measureUsedBytes();
        stateMachines.clear();
        return usedBytes - measureUsedBytes();
    }

    private static long measureUsedBytes() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .map(pool -> Optional.ofNullable(pool.getCollectionUsage()))
                .mapToLong(usage -> usage.map(MemoryUsage::getUsed).orElse(0L))
                .sum();
    }
}
