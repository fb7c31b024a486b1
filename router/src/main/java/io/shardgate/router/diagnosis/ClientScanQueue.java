package io.shardgate.router.diagnosis;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.WorkerLane;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Runs the commands that visit all connections on a worker thread, because each takes milliseconds. They run one at a time, so at most one
 * reply of an event loop exists without credit.
 */
public final class ClientScanQueue {
    private record Scan(Callable<byte[]> task, Consumer<byte[]> callback) {}

    private final Environment environment;

    /** The first one is running. */
    private final ArrayDeque<Scan> scans = new ArrayDeque<>();

    public ClientScanQueue(Environment environment) {
        this.environment = environment;
    }

    public void submitScan(Callable<byte[]> task, Consumer<byte[]> callback) {
        scans.add(new Scan(task, callback));
        if (scans.size() == 1) {
            startScan();
        }
    }

    private void startScan() {
        environment.runBlocking(WorkerLane.BACKGROUND, scans.element().task(), reply -> {
            Scan finished = scans.remove();
            if (!scans.isEmpty()) {
                startScan();
            }
            finished.callback().accept(reply);
        });
    }
}
