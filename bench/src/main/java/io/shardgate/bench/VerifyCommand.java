package io.shardgate.bench;

import java.io.IOException;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code verify}. The command line that mounts it supplies the cluster, and converts durations. */
@Command(
        name = "verify",
        description = {
            "Check the histories of a bench run against the promises.",
            "With --dir or --router it also reads the run's players again, to check that they hold every"
                    + " acknowledged purchase exactly once."
        })
public abstract class VerifyCommand implements Callable<Integer> {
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
