package io.shardgate.bench.scenario;

import io.shardgate.bench.Poller;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Kills processes of a local cluster, and starts them again when it is closed. */
final class KilledProcesses implements AutoCloseable {
    static final Poller RECOVERY_POLLER = new Poller(BenchRun.RECOVERY_TIMEOUT, false);

    private final BenchRun run;
    private final List<String> nodeIds = new ArrayList<>();

    KilledProcesses(BenchRun run) {
        this.run = run;
    }

    static void waitUntilHealthy(BenchRun run) throws IOException, InterruptedException {
        RECOVERY_POLLER.waitUntil("all groups are healthy", run.getCluster()::isHealthy);
    }

    void killProcess(String nodeId) throws IOException {
        run.getCluster().killProcess(nodeId);
        nodeIds.add(nodeId);
    }

    void startProcesses() throws IOException {
        while (!nodeIds.isEmpty()) {
            run.getCluster().startNode(nodeIds.removeLast());
        }
    }

    @Override
    public void close() throws IOException {
        startProcesses();
    }
}
