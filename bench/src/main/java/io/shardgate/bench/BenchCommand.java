package io.shardgate.bench;

import java.io.IOException;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code bench}. The command line that mounts it supplies the cluster, and converts durations and {@link ByteSize}. */
@Command(
        name = "bench",
        description = {
            "Run a game workload, report its latency, and check its history against the promises.",
            "It creates players in the cluster and leaves them there. Exit code 1: a wrong answer or a failure."
                    + " Exit code 3: a scenario missed a required figure."
        })
public abstract class BenchCommand implements Callable<Integer> {
    @Mixin
    private final Execution execution =
            ServiceLoader.load(Execution.class).findFirst().orElseThrow();

    /** The service that declares the command's options and executes it. */
    public interface Execution {
        /** Returns the exit code. */
        int executeCommand(ClusterControl.Opener opener) throws IOException, InterruptedException;
    }

    /** Returns null if the command line names no cluster. */
    protected abstract @Nullable ClusterControl openCluster() throws IOException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        return execution.executeCommand(this::openCluster);
    }
}
