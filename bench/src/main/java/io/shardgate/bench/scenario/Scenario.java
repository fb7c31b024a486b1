package io.shardgate.bench.scenario;

import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A named load with the actions on the cluster that accompany it. An instance serves one run. */
public interface Scenario extends AutoCloseable {
    String NAMES = "game, real-players, hot-shard, stale-routers, lag-spike, failover, balancer, wide, login-burst,"
            + " overload, scan-flood, batch-job, hash-churn, key-listing, mass-deletion,"
            + " trades, active-set, cold-shard, save-burst or paused-move";

    /** Runs before the options are checked and the dataset is created. */
    default void applyDefaults(WorkloadOptions options) {}

    /** Returns the routers that get the streams' load. */
    default List<String> selectRouters(List<String> routers) {
        return routers;
    }

    default Duration getDefaultWarmUp() {
        return Duration.ofSeconds(3);
    }

    /** Also refuses a cluster that the scenario cannot use, before any data is written. */
    List<LoadStream> createStreams(BenchRun run) throws IOException;

    /** Runs the measured phases while the streams run. Only generator 0 calls it. */
    void runPhases(BenchRun run) throws IOException, InterruptedException;

    /** Compares the figures of {@link #runPhases} with their limits. */
    List<Check> evaluateChecks(BenchRun run, BenchReport report);

    @Override
    default void close() {}

    static Scenario createScenario(String name) {
        return switch (name) {
            case "game" -> new GameScenario();
            case "real-players" -> new RealPlayersScenario();
            case "hot-shard" -> new HotShardScenario();
            case "stale-routers" -> new StaleRoutersScenario();
            case "lag-spike" -> new LagSpikeScenario();
            case "failover" -> new FailoverScenario();
            case "balancer" -> new BalancerScenario();
            case "wide" -> new WideScenario();
            case "login-burst" -> new LoginBurstScenario();
            case "overload" -> new OverloadScenario();
            case "scan-flood" -> new ScanFloodScenario();
            case "batch-job" -> new BatchJobScenario();
            case "hash-churn" -> new HashChurnScenario();
            case "key-listing" -> new KeyListingScenario();
            case "mass-deletion" -> new MassDeletionScenario();
            case "trades" -> new TradesScenario();
            case "active-set" -> new ActiveSetScenario();
            case "cold-shard" -> new ColdShardScenario();
            case "save-burst" -> new SaveBurstScenario();
            case "paused-move" -> new PausedMoveScenario();
            default -> throw new IllegalArgumentException("scenario='" + name + "' must be " + NAMES);
        };
    }
}
