package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.shardgate.bench.ClusterControl.Role;
import io.shardgate.bench.ClusterControl.ServerProcess;
import io.shardgate.bench.driver.Request.RequestType;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadContext.GameSession;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.ServerSample;
import io.shardgate.bench.report.ServerUsage;
import io.shardgate.bench.scenario.HeldRouter.MapHold;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Half of the routers carry the load. The others get no traffic and no map updates while a shard changes its epoch,
 * and then get purchases on that shard, whose refusals are their only source of the new route unless its primary was killed.
 */
final class StaleRoutersScenario implements Scenario {
    private static final int PURCHASES_PER_ROUTER = 4;
    private static final Duration MAP_UPDATE_DELAY = Duration.ofMillis(500);
    private static final String ROUTER_REFUSALS_METRIC = "shardgate_router_stale_route_retries_total";
    private static final String HOPS_METRIC = "shardgate_router_retries_total";
    private static final String REFUSALS_METRIC = "shardgate_stale_epoch_refusals_total";
    private static final List<Round> ROUNDS = List.of(
            new Round("one move", List.of(Change.MOVE)),
            new Round("there and back", List.of(Change.MOVE, Change.MOVE_BACK)),
            new Round("three moves", List.of(Change.MOVE, Change.MOVE, Change.MOVE)),
            new Round("new primary", List.of(Change.SWITCH_PRIMARY)),
            new Round("moves and new primary", List.of(Change.SWITCH_PRIMARY, Change.MOVE, Change.MOVE_BACK)));
    private static final List<Round> KILL_ROUNDS = List.of(
            new Round("moves, no coordinator", List.of(Change.MOVE, Change.MOVE, Change.KILL_COORDINATORS)),
            new Round("dead primary, no coordinator", List.of(Change.KILL_PRIMARY, Change.KILL_COORDINATORS)),
            new Round(
                    "move, dead former primary, no coordinator",
                    List.of(Change.MOVE, Change.KILL_PRIMARY, Change.KILL_COORDINATORS)),
            new Round(
                    "there, failover and back, no coordinator",
                    List.of(
                            Change.MOVE,
                            Change.KILL_PRIMARY,
                            Change.RESTART,
                            Change.MOVE_BACK,
                            Change.KILL_COORDINATORS)));

    private final List<HeldRouter> heldRouters = new ArrayList<>();
    private final List<Check> checks = new ArrayList<>();
    private List<String> heldAddresses = List.of();
    private int shardId;
    private int playerId;

    private enum Change {
        MOVE,
        MOVE_BACK,
        SWITCH_PRIMARY,
        /** Kills the primary of the group that owned the shard at the start of the round, and awaits its successor. */
        KILL_PRIMARY,
        RESTART,
        KILL_COORDINATORS
    }

    private record Round(String name, List<Change> changes) {
        long countEpochChanges() {
            return changes.stream()
                    .filter(change -> change != Change.RESTART && change != Change.KILL_COORDINATORS)
                    .count();
        }

        /** A router that has seen its primary's connection close asks the other members, and sends no stale write. */
        boolean expectsRefusal() {
            return !changes.contains(Change.KILL_PRIMARY);
        }
    }

    @Override
    public List<String> selectRouters(List<String> routers) {
        if (routers.size() < 2) {
            throw new IllegalArgumentException("stale-routers needs at least 2 routers, but has " + routers.size());
        }
        heldAddresses = routers.subList(0, routers.size() / 2);
        return routers.subList(routers.size() / 2, routers.size());
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        if (run.workloadOptions.getGeneratorIndex() == 0) {
            run.mover.checkGroupCount();
        }
        shardId = run.scenarioOptions.getShardId(run.getContext().driver.getShardCount());
        playerId = HotShardScenario.selectPlayers(run.getContext(), 1, id -> id == shardId)[0];
        if (playerId >= run.workloadOptions.getPlayerCount()) {
            throw new IllegalArgumentException("--shard=" + shardId + " has no player; increase --players");
        }
        run.extraPlayerIds.set(playerId);
        return List.of(GameScenario.createGameStream(run, 0, 0));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            for (String address : heldAddresses) {
                heldRouters.add(new HeldRouter(address, run, eventLoops.next()));
            }
            run.beginPhase("stale routers");
            for (Round round : ROUNDS) {
                runRound(run, round);
            }
            for (Round round : run.scenarioOptions.isKillEnabled() ? KILL_ROUNDS : List.<Round>of()) {
                runRound(run, round);
            }
            run.endPhase();
        } finally {
            heldRouters.forEach(HeldRouter::close);
            eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        long retryCount = heldRouters.stream()
                .flatMap(router -> router.driver.getRetryCounts().values().stream())
                .mapToLong(Long::longValue)
                .sum();
        List<Check> allChecks = new ArrayList<>(checks);
        allChecks.add(createRequirement("failed moves", (double) report.moves().failedCount(), 0));
        allChecks.add(createRequirement("errors from stale routers", (double) retryCount, 0));
        return allChecks;
    }

    private void runRound(BenchRun run, Round round) throws IOException, InterruptedException {
        Thread.sleep(MAP_UPDATE_DELAY);
        int groupId = run.refreshTopology().shardGroupIds().get(shardId);
        try (KilledProcesses killed = new KilledProcesses(run)) {
            // With ON, a survey of the coordinator or a probe for a slow request can deliver the route before a
            // refusal.
            setMapHolds(round.expectsRefusal() ? MapHold.STRICT : MapHold.ON);
            // After these, the event loop of each driver has the current route, and has applied the hold.
            sendPurchases(run);
            for (Change change : round.changes) {
                applyChange(run, change, groupId, killed);
            }
            ServerSample start = run.sampleServers();
            long startNanos = System.nanoTime();
            sendPurchases(run);
            run.figures.addValue(
                    round.name + ": ms until all routers have finished", (System.nanoTime() - startNanos) / 1e6);
            addChecks(run, round, start, run.sampleServers());
        } finally {
            setMapHolds(MapHold.OFF);
        }
        KilledProcesses.waitUntilHealthy(run);
    }

    private void applyChange(BenchRun run, Change change, int groupId, KilledProcesses killed)
            throws IOException, InterruptedException {
        switch (change) {
            case MOVE -> run.mover.moveShard(shardId, 1);
            case MOVE_BACK -> run.mover.moveShard(shardId, -1);
            case SWITCH_PRIMARY -> run.getCluster().switchPrimary(groupId);
            case KILL_PRIMARY -> {
                String primaryId = findPrimaryId(run, groupId);
                killed.killProcess(primaryId);
                KilledProcesses.RECOVERY_POLLER.waitUntil(
                        "primary=" + primaryId + " has a successor",
                        () -> !List.of("", primaryId).contains(findPrimaryId(run, groupId)));
                // The appointment must reach the members before the coordinators are killed.
                Thread.sleep(MAP_UPDATE_DELAY);
            }
            case RESTART -> {
                killed.startProcesses();
                KilledProcesses.waitUntilHealthy(run);
            }
            case KILL_COORDINATORS -> {
                for (ServerProcess process : run.getCluster().listProcesses()) {
                    if (process.role() == Role.COORDINATOR) {
                        killed.killProcess(process.id());
                    }
                }
            }
        }
    }

    private static String findPrimaryId(BenchRun run, int groupId) throws IOException {
        return run.refreshTopology().groups().stream()
                .filter(group -> group.id() == groupId)
                .findFirst()
                .orElseThrow()
                .primary();
    }

    private void setMapHolds(MapHold hold) throws IOException, InterruptedException {
        for (HeldRouter router : heldRouters) {
            router.setMapHold(hold);
        }
    }

    private void sendPurchases(BenchRun run) throws IOException, InterruptedException {
        LoadContext context = run.getContext();
        run.requests.runTasks("write through the stale routers", heldRouters.size(), routerIndex -> {
            GameSession session = context.createSession(heldRouters.get(routerIndex).driver);
            for (int index = 0; index < PURCHASES_PER_ROUTER; index++) {
                run.requests.runOperation(
                        Kind.PURCHASE,
                        RequestType.PURCHASE,
                        session,
                        playerId,
                        context.createPurchase(ThreadLocalRandom.current(), true));
                run.requests.runOperation(Kind.SESSION_READ, RequestType.READ_INVENTORY, session, playerId, null);
            }
        });
    }

    private void addChecks(BenchRun run, Round round, ServerSample start, ServerSample end) {
        DoubleSummaryStatistics hopCounts = summarizeRouters(start, end, HOPS_METRIC);
        DoubleSummaryStatistics receivedRefusals = summarizeRouters(start, end, ROUTER_REFUSALS_METRIC);
        double refusalCount =
                ServerUsage.sumIncrease(start, end, process -> process.role() == Role.STORAGE, REFUSALS_METRIC);
        run.figures.addValue(round.name + ": stale writes refused", refusalCount);
        checks.add(createRequirement(round.name + ": most extra hops of one router", hopCounts.getMax(), (double)
                round.countEpochChanges()));
        if (round.expectsRefusal()) {
            checks.add(createRequirement(
                    round.name + ": a stale router had no refusal", receivedRefusals.getMin() == 0 ? 1 : 0, 0));
            checks.add(createRequirement(
                    round.name + ": stale routers beyond the storage nodes' refusal count",
                    Math.max(0, heldAddresses.size() - refusalCount),
                    0));
        }
    }

    private DoubleSummaryStatistics summarizeRouters(ServerSample start, ServerSample end, String metricName) {
        return heldAddresses.stream()
                .mapToDouble(address -> ServerUsage.sumIncrease(
                        start, end, process -> address.equals(process.clientAddress()), metricName))
                .summaryStatistics();
    }
}
