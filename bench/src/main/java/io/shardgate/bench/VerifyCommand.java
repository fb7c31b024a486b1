package io.shardgate.bench;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.load.BlockingRequests;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.report.ReportFormatter;
import io.shardgate.bench.scenario.BenchRun;
import io.shardgate.bench.verify.HistoryVerifier;
import io.shardgate.bench.verify.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code verify}. The command line that mounts it supplies the cluster, and converts durations. */
@Command(
        name = "verify",
        description = {
            "Check the histories of a bench run against the promises.",
            "With --dir or --router it also reads the run's players again, to check that they hold every"
                    + " acknowledged purchase exactly once."
        })
public abstract class VerifyCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The history of each generator.")
    private List<Path> historyFiles;

    @Option(names = "--allow-partial", description = "Accept truncated files and missing generators; check less.")
    private boolean isPartialAllowed;

    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--json", description = "Print the verdict as JSON.")
    private boolean isJson;

    @Spec
    private CommandSpec spec;

    /** Returns null if the command line names no cluster. */
    protected abstract @Nullable ClusterControl openCluster() throws IOException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        HistoryVerifier verifier = new HistoryVerifier(historyFiles, isPartialAllowed);
        List<Operation> liveReads = List.of();
        try (ClusterControl cluster = openCluster()) {
            if (cluster != null || connection.hasRouters()) {
                liveReads = readPlayers(verifier, connection.listRouters(cluster));
            }
        }
        Verdict verdict = verifier.verifyHistories(liveReads);
        PrintWriter output = spec.commandLine().getOut();
        output.print(isJson ? ReportFormatter.formatJson(verdict) : verdict.formatText());
        output.flush();
        return verdict.isValid() ? 0 : 1;
    }

    private List<Operation> readPlayers(HistoryVerifier verifier, List<String> routers)
            throws IOException, InterruptedException {
        Dataset dataset =
                new Dataset(verifier.getHeader().dataset(), verifier.getHeader().writerId());
        List<Operation> reads = Collections.synchronizedList(new ArrayList<>());
        try (Driver driver = connection.openDriver(routers, 1, dataset)) {
            if (driver.getShardCount() != verifier.getHeader().shardCount()) {
                throw new IOException(
                        "the cluster has shardCount=" + driver.getShardCount() + ", but the history has shardCount="
                                + verifier.getHeader().shardCount());
            }
            LoadContext context =
                    new LoadContext(driver, dataset, HistoryVerifier.LIVE_GENERATOR_INDEX, () -> reads::add);
            new BlockingRequests(context, BenchRun.RECOVERY_TIMEOUT, 0).readFinalStates(verifier.listPlayerIds());
        }
        return reads;
    }
}
