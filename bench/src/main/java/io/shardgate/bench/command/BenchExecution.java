package io.shardgate.bench.command;

import io.shardgate.bench.BenchCommand;
import io.shardgate.bench.ClusterControl;
import io.shardgate.bench.ClusterControl.Role;
import io.shardgate.bench.ClusterControl.ServerProcess;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.driver.MultiplexDriver;
import io.shardgate.bench.history.HistoryHeader;
import io.shardgate.bench.history.HistoryWriter;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.options.ConnectionOptions;
import io.shardgate.bench.options.ScenarioOptions;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.ReportFormatter;
import io.shardgate.bench.scenario.BenchRun;
import io.shardgate.bench.scenario.Scenario;
import io.shardgate.bench.verify.HistoryVerifier;
import io.shardgate.bench.verify.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The options and the execution of {@code bench}. */
public final class BenchExecution implements BenchCommand.Execution {
    @Parameters(arity = "0..1", paramLabel = "SCENARIO", description = Scenario.NAMES + ". Default: game.")
    private String scenarioName = "game";

    @Mixin
    private WorkloadOptions workload;

    @Mixin
    private ScenarioOptions scenarioOptions;

    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--history", paramLabel = "FILE", description = "Keep the history in this file, for `verify`.")
    private @Nullable Path historyFile;

    @Option(names = "--no-verify", description = "Do not check the history; without --history, do not record it.")
    private boolean isVerificationSkipped;

    @Option(
            names = "--server-pid",
            split = ",",
            paramLabel = "PID",
            description = "Local processes to count as server CPU, for another database's driver.")
    private List<Long> serverPids = new ArrayList<>();

    @Option(
            names = "--monitor",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Each storage host's tools/storage_monitor.py, for disk traffic and table sizes.")
    private List<String> monitorAddresses = new ArrayList<>();

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean isJson;

    @Option(names = "--json-file", paramLabel = "FILE", description = "Also write the report to FILE as JSON.")
    private @Nullable Path jsonFile;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Override
    public int executeCommand(ClusterControl.Opener opener) throws IOException, InterruptedException {
        Scenario scenario = Scenario.createScenario(scenarioName);
        scenario.applyDefaults(workload);
        workload.checkOptions();
        scenarioOptions.checkOptions();
        Path temporaryFile = null;
        if (historyFile == null && !isVerificationSkipped) {
            temporaryFile = Files.createTempFile("shardgate-", ".history");
            temporaryFile.toFile().deleteOnExit();
        }
        Path path = historyFile != null ? historyFile : temporaryFile;
        BenchReport report;
        try (scenario;
                ClusterControl cluster = opener.openCluster()) {
            report = runBenchmark(scenario, cluster, path);
        }
        if (path != null && !isVerificationSkipped) {
            report = report.withResults(report.checks(), verifyHistory(path));
        }
        PrintWriter output = spec.commandLine().getOut();
        output.print(isJson ? ReportFormatter.formatJson(report) : ReportFormatter.formatText(report));
        output.flush();
        if (jsonFile != null) {
            Files.writeString(jsonFile, ReportFormatter.formatJson(report));
        }
        return report.computeExitCode();
    }

    private BenchReport runBenchmark(Scenario scenario, @Nullable ClusterControl cluster, @Nullable Path path)
            throws IOException, InterruptedException {
        Dataset dataset = workload.createDataset();
        List<String> routers = connection.listRouters(cluster);
        int generatorIndex = workload.getGeneratorIndex();
        try (Driver driver =
                        connection.openDriver(scenario.selectRouters(routers), workload.getThreadCount(), dataset);
                HistoryWriter history = path == null ? null : createHistory(path, dataset, driver)) {
            LoadContext context = new LoadContext(
                    driver,
                    dataset,
                    generatorIndex,
                    () -> history == null ? _ -> {} : history.createAppender()::appendOperation);
            BenchRun.Options options = new BenchRun.Options(
                    workload,
                    scenarioOptions,
                    connection,
                    listProcesses(routers, cluster != null),
                    listMonitors(),
                    history != null);
            BenchRun run = new BenchRun(
                    options,
                    context,
                    selectPool(cluster, dataset, routers),
                    spec.commandLine().getErr());
            BenchReport report = run.runScenario(scenarioName, scenario);
            if (history != null) {
                history.finishHistory();
            }
            return generatorIndex == 0 ? report.withResults(scenario.evaluateChecks(run, report), null) : report;
        }
    }

    private @Nullable ClusterControl selectPool(@Nullable ClusterControl cluster, Dataset dataset, List<String> routers)
            throws IOException {
        String poolName = dataset.getParameters().extractPoolName();
        return cluster == null || poolName.isEmpty()
                ? cluster
                : new PoolControl(
                        cluster, MultiplexDriver.fetchFirstShardId(connection.createSettings(routers), poolName));
    }

    private HistoryWriter createHistory(Path path, Dataset dataset, Driver driver) throws IOException {
        return new HistoryWriter(
                path,
                new HistoryHeader(
                        dataset.getParameters(),
                        driver.getShardCount(),
                        workload.getGeneratorIndex(),
                        workload.getGeneratorCount(),
                        dataset.getWriterId()));
    }

    private List<ServerProcess> listMonitors() {
        return monitorAddresses.stream()
                .map(address -> new ServerProcess(address, Role.STORAGE, -1, address, null))
                .toList();
    }

    /**
     * Lists the processes that a cluster may not know. A router serves HTTP on the port after its RESP port. Without a
     * cluster, as for another database, the monitors report the CPU time.
     */
    private List<ServerProcess> listProcesses(List<String> routers, boolean hasCluster) {
        if (!hasCluster && !monitorAddresses.isEmpty()) {
            return listMonitors();
        }
        if (!serverPids.isEmpty()) {
            return serverPids.stream()
                    .map(pid -> new ServerProcess("pid-" + pid, Role.STORAGE, pid, "", null))
                    .toList();
        }
        return routers.stream()
                .map(address -> {
                    int portStart = address.lastIndexOf(':') + 1;
                    int httpPort = Integer.parseInt(address.substring(portStart)) + 1;
                    return new ServerProcess(
                            address, Role.ROUTER, -1, address.substring(0, portStart) + httpPort, address);
                })
                .toList();
    }

    private Verdict verifyHistory(Path path) throws IOException {
        PrintWriter progress = spec.commandLine().getErr();
        progress.printf("Checking %,d bytes of history%n", Files.size(path));
        progress.flush();
        return new HistoryVerifier(List.of(path), workload.getGeneratorCount() > 1).verifyHistories(List.of());
    }
}
