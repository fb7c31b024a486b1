package io.shardgate.cli.process;

import io.shardgate.server.ProcessSettings;
import io.shardgate.server.RouterProcessSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a router. */
public final class RouterOptions {
    @Option(
            names = "--request-timeout",
            paramLabel = "DURATION",
            description = "The time within which a router answers a CALL. Default: 1500ms.")
    Duration requestTimeout = RouterProcessSettings.DEFAULT_REQUEST_TIMEOUT;

    @Option(
            names = "--ordered-timeout",
            paramLabel = "DURATION",
            description =
                    "The time after which a command outside CALL gets TIMEOUT. Later writes of its pipeline then run"
                            + " without it. Default: 0s, which waits for the result.")
    Duration orderedTimeout = Duration.ZERO;

    @Option(names = "--event-loops", paramLabel = "N", description = "Threads of a router. Default: one per core.")
    @Nullable
    Integer eventLoopCount;

    @Option(
            names = "--allow-plain-increments",
            description = "Accept INCR, HINCRBY and the like without a request ID, although a client that resends one"
                    + " after a lost connection then applies it twice.")
    boolean arePlainIncrementsAllowed;

    @Option(
            names = "--prefer-primary-reads",
            description =
                    "Send reads to a primary while it has spare capacity, to save CPU time. Followers serve the rest.")
    boolean arePrimaryReadsPreferred;

    @Option(
            names = "--users-file",
            paramLabel = "FILE",
            description = "Lines of 'NAME read-only|read-write PASSWORD [PASSWORD]'. Reloaded when it changes.")
    @Nullable
    Path usersFile;

    public RouterProcessSettings createSettings(
            ProcessSettings process, ProcessResources resources, CommonServerOptions commonOptions) {
        return new RouterProcessSettings(
                process,
                Objects.requireNonNullElse(eventLoopCount, resources.coreCount()),
                requestTimeout,
                orderedTimeout,
                commonOptions.isFaultInjectionEnabled,
                arePlainIncrementsAllowed,
                arePrimaryReadsPreferred,
                usersFile);
    }
}
