package io.shardgate.bench.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.bench.ClusterControl;
import io.shardgate.bench.ClusterControl.ServerProcess;
import io.shardgate.bench.ClusterControl.Topology;
import io.shardgate.bench.load.BlockingRequests;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadGenerator;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.ConnectionOptions;
import io.shardgate.bench.options.ScenarioOptions;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.MovesReport;
import io.shardgate.bench.report.ServerSample;
import io.shardgate.bench.report.ServerSampler;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** One run of a scenario: it creates the players, runs the load through its phases, and reads the final states. */
public final class BenchRun {
    /** How long the requests before and after the load are repeated, so that a run outlasts a fault. */
    public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration OTHER_GENERATORS_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(200);

    final WorkloadOptions workloadOptions;
    final ScenarioOptions scenarioOptions;
    final ConnectionOptions connectionOptions;
    final ShardMover mover = new ShardMover(this);
    final BlockingRequests requests;
    final Figures figures = new Figures();

    /** Players that a scenario used outside its streams. */
    final BitSet extraPlayerIds = new BitSet();

    private final LoadContext context;
    private final @Nullable ClusterControl cluster;
    private final List<ServerProcess> extraProcesses;
    private final PrintWriter progress;
    private final List<PhaseRecorder> phases = new ArrayList<>();
    private final List<ServerProcess> monitors;
    private final boolean hasHistory;
    private final ServerSampler sampler;

    /** Monitors have no TLS, even if the cluster has. */
    private final ServerSampler monitorSampler = new ServerSampler(null);

    private final long startNanos = System.nanoTime();
    private @Nullable PhaseRecorder currentPhase;
    private volatile String activity = "creating players";
    private volatile List<ServerProcess> clusterProcesses = List.of();
    private long lastAnswerCount;

    /** The parsed command line. {@code extraProcesses} are sampled unless the cluster lists them itself. */
    public record Options(
            WorkloadOptions workload,
            ScenarioOptions scenario,
            ConnectionOptions connection,
            List<ServerProcess> extraProcesses,
            List<ServerProcess> monitors,
            boolean hasHistory) {}

    public BenchRun(Options options, LoadContext context, @Nullable ClusterControl cluster, PrintWriter progress) {
        workloadOptions = options.workload;
        scenarioOptions = options.scenario;
        connectionOptions = options.connection;
        extraProcesses = options.extraProcesses;
        monitors = options.monitors;
        hasHistory = options.hasHistory;
        sampler = new ServerSampler(connectionOptions.createSslContext());
        this.context = context;
        context.setPermanentIdShare(workloadOptions.getPermanentIdShare());
        this.cluster = cluster;
        this.progress = progress;
        requests = new BlockingRequests(context, RECOVERY_TIMEOUT, workloadOptions.getLoadConcurrency());
    }

    /** Returns the report without checks and verdict. */
    @SuppressWarnings("FutureReturnValueIgnored") // The timers end with their executor.
    public BenchReport runScenario(String name, Scenario scenario) throws IOException, InterruptedException {
        if (cluster != null) {
            refreshTopology();
            clusterProcesses = cluster.listProcesses();
        }
        List<LoadStream> streams = scenario.createStreams(this);
        LoadGenerator generator = new LoadGenerator(context, streams, requests);
        ScheduledExecutorService timers = Executors.newScheduledThreadPool(
                2, Thread.ofPlatform().name("bench-timer").daemon().factory());
        long unsentCount;
        try {
            timers.scheduleAtFixedRate(() -> printStatus(generator), 1, 1, SECONDS);
            timers.scheduleWithFixedDelay(this::pollCluster, 1, 1, SECONDS);
            createPlayers(generator);
            generator.awaitGenerators(workloadOptions.getGeneratorCount(), OTHER_GENERATORS_TIMEOUT);
            activity = "starting sessions";
            generator.prepareSessions();
            // The first sample loads the HTTP client's classes, which would disturb a measured phase.
            sampleServers();
            generator.startLoad();
            try {
                runLoad(scenario);
            } finally {
                unsentCount = generator.stopLoad();
            }
            activity = "final reads";
            generator.awaitAnswers(connectionOptions.getCallTimeout().plus(RECOVERY_TIMEOUT));
            if (hasHistory) {
                generator.readFinalStates(extraPlayerIds);
            }
        } finally {
            timers.shutdownNow();
        }
        return new BenchReport(
                name,
                connectionOptions.getDriverName(),
                context.dataset.getParameters().name(),
                workloadOptions.getGeneratorIndex(),
                workloadOptions.getGeneratorCount(),
                context.errorCount.sum(),
                unsentCount,
                phases.stream().map(phase -> phase.createReport(streams)).toList(),
                MovesReport.summarizeMoves(mover.listMoves()),
                figures.values,
                figures.latencies,
                figures.series,
                List.of(),
                null);
    }

    LoadContext getContext() {
        return context;
    }

    ClusterControl getCluster() {
        if (cluster == null) {
            throw new IllegalArgumentException("moves and lag need a cluster to control: pass --dir or --coordinator");
        }
        return cluster;
    }

    Topology refreshTopology() throws IOException {
        Topology current = getCluster().getTopology();
        context.setShardGroupIds(current.shardGroupIds());
        return current;
    }

    ProcessHandle findProcess(String nodeId) throws IOException {
        return getCluster().listProcesses().stream()
                .filter(process -> process.id().equals(nodeId) && process.pid() > 0)
                .flatMap(process -> ProcessHandle.of(process.pid()).stream())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the scenario needs --dir: nodeId=" + nodeId + " has no process on this machine"));
    }

    ServerSample sampleServers() {
        List<ServerProcess> processes = new ArrayList<>(clusterProcesses);
        if (processes.stream().allMatch(process -> process.clientAddress() == null)) {
            processes.addAll(extraProcesses);
        }
        return sampler.takeSample(processes);
    }

    ServerSample sampleMonitors() {
        return monitorSampler.takeSample(monitors);
    }

    /** Ends the current phase, if any, and begins a measured one. */
    PhaseRecorder beginPhase(String name) {
        endPhase();
        activity = name;
        currentPhase = new PhaseRecorder(name, this);
        phases.add(currentPhase);
        return currentPhase;
    }

    /** Until the next phase, operations are checked and not measured. */
    void endPhase() {
        if (currentPhase != null) {
            currentPhase.endPhase();
            activity = "after " + currentPhase.name;
            currentPhase = null;
        }
    }

    /** Runs a phase of {@code --duration}. */
    void runPhase(String name, boolean hasMoves) throws IOException, InterruptedException {
        runPhase(name, hasMoves, workloadOptions.getDuration());
    }

    void runPhase(String name, boolean hasMoves, Duration duration) throws IOException, InterruptedException {
        beginPhase(name);
        if (hasMoves) {
            mover.moveConstantly(duration);
        } else {
            waitForPhaseEnd(duration);
        }
        endPhase();
    }

    /** Waits for {@code duration} or for {@code --stop-file}. */
    void waitForPhaseEnd(Duration duration) throws InterruptedException {
        long remainingNanos = duration.toNanos();
        long deadlineNanos = System.nanoTime() + remainingNanos;
        while (remainingNanos > 0 && !workloadOptions.isStopRequested()) {
            Thread.sleep(Duration.ofNanos(Math.min(remainingNanos, STOP_POLL_INTERVAL.toNanos())));
            remainingNanos = deadlineNanos - System.nanoTime();
        }
    }

    void printProgress(String text) {
        progress.printf("%5.0f s  %s%n", (System.nanoTime() - startNanos) / 1e9, text);
        progress.flush();
    }

    private void createPlayers(LoadGenerator generator) throws IOException, InterruptedException {
        long loadStartNanos = System.nanoTime();
        long createdBytes = generator.createPlayers(workloadOptions.getGeneratorCount());
        if (createdBytes > 0 && context.dataset.hasRealPlayers()) {
            figures.addValue("bulk load (MB/s)", createdBytes * 1e3 / (System.nanoTime() - loadStartNanos));
            figures.addValue("bulk load: retries after TIMEOUT", 0);
            context.driver
                    .getRetryCounts()
                    .forEach((cause, count) -> figures.addValue("bulk load: retries after " + cause, (double) count));
        }
    }

    private void runLoad(Scenario scenario) throws IOException, InterruptedException {
        activity = "warm-up";
        Thread.sleep(workloadOptions.getWarmUp(scenario.getDefaultWarmUp()));
        if (workloadOptions.getGeneratorIndex() == 0) {
            scenario.runPhases(this);
        } else {
            runPhase("load", false);
        }
        endPhase();
    }

    private void printStatus(LoadGenerator generator) {
        long answerCount = context.answerCount.sum();
        printProgress(String.format(
                "%-18s %,9d operations/s, %,d in flight, %,d errors, %d moves",
                activity + ":",
                answerCount - lastAnswerCount,
                generator.countInFlightRequests(),
                context.errorCount.sum(),
                mover.countMoves()));
        lastAnswerCount = answerCount;
    }

    /** Runs on its own thread, so that a coordinator outage delays neither the load nor the end of a phase. */
    private void pollCluster() {
        try {
            if (cluster != null) {
                clusterProcesses = cluster.listProcesses();
                refreshTopology();
            }
        } catch (IOException e) {
            if (!Thread.currentThread().isInterrupted()) {
                printProgress("cannot read the cluster's status: " + e.getMessage());
            }
        }
    }
}
