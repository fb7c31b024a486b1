package io.shardgate.bench.command;

import io.shardgate.bench.ClusterControl;
import io.shardgate.bench.VerifyCommand;
import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Driver;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.load.BlockingRequests;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.options.ConnectionOptions;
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
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The options and the execution of {@code verify}. */
public final class VerifyExecution implements VerifyCommand.Execution {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The history of each generator.")
    private List<Path> historyFiles;

    @Option(names = "--allow-partial", description = "Accept truncated files and missing generators; check less.")
    private boolean isPartialAllowed;

    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--json", description = "Print the verdict as JSON.")
    private boolean isJson;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Override
    public int executeCommand(ClusterControl.Opener opener) throws IOException, InterruptedException {
        HistoryVerifier verifier = new HistoryVerifier(historyFiles, isPartialAllowed);
        List<Operation> liveReads = List.of();
        try (ClusterControl cluster = opener.openCluster()) {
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
