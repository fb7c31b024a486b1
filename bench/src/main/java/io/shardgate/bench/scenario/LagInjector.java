package io.shardgate.bench.scenario;

import io.shardgate.bench.ClusterControl;
import io.shardgate.bench.ClusterControl.Group;
import io.shardgate.bench.options.LagMode;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Delays the followers of every group, and clears the delays when it is closed or the process is interrupted. */
final class LagInjector implements AutoCloseable {
    private final BenchRun run;
    private final Queue<String> delayedNodeIds = new ConcurrentLinkedQueue<>();
    private final Thread shutdownHook = new Thread(this::clearLag, "bench-clear-lag");

    LagInjector(BenchRun run) {
        this.run = run;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Injects the lag of {@code --lag}, if any. */
    void injectRequestedLag() throws IOException {
        Duration lag = run.scenarioOptions.getLag(Duration.ZERO);
        if (!lag.isZero()) {
            injectLag(run.scenarioOptions.getLagModes(LagMode.APPLY).getFirst(), lag);
        }
    }

    void injectLag(LagMode mode, Duration lag) throws IOException {
        Duration applyDelay = mode == LagMode.RECEIVE ? Duration.ZERO : lag;
        Duration receiveDelay = mode == LagMode.APPLY ? Duration.ZERO : lag;
        ClusterControl cluster = run.getCluster();
        for (Group group : cluster.getTopology().groups()) {
            if (group.primary().isEmpty()) {
                throw new IOException("cannot inject lag: group=" + group.id() + " has no primary");
            }
            cluster.injectLag(group.syncFollower(), applyDelay, Duration.ZERO);
            delayedNodeIds.add(group.syncFollower());
            cluster.injectLag(group.asyncFollower(), applyDelay, receiveDelay);
            delayedNodeIds.add(group.asyncFollower());
        }
    }

    /** Call it before a delayed node is killed; its delays end with it. */
    void forgetNode(String nodeId) {
        delayedNodeIds.remove(nodeId);
    }

    void clearLag() {
        for (String nodeId = delayedNodeIds.poll(); nodeId != null; nodeId = delayedNodeIds.poll()) {
            try {
                run.getCluster().injectLag(nodeId, Duration.ZERO, Duration.ZERO);
            } catch (IOException e) {
                run.printProgress("cannot clear the lag of node=" + nodeId + ": " + e.getMessage());
            }
        }
    }

    @Override
    public void close() {
        clearLag();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
}
