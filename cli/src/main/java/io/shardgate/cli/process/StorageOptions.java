package io.shardgate.cli.process;

import io.shardgate.cli.text.Units;
import io.shardgate.server.ProcessSettings;
import io.shardgate.server.StorageProcessSettings;
import io.shardgate.storage.runtime.ScrubSettings;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The settings of a storage node. */
public final class StorageOptions {
    @Option(
            names = "--request-id-retention",
            paramLabel = "DURATION",
            description = "How long a UUIDv7 request ID is remembered. Default: 1h.")
    Duration requestIdRetention = StorageProcessSettings.DEFAULT_REQUEST_ID_RETENTION;

    @Option(
            names = "--scrub-interval",
            paramLabel = "DURATION",
            description = "Time between the scrubs of a shard. Default: 168h.")
    Duration scrubInterval = Duration.ofMillis(ScrubSettings.DEFAULT.intervalMillis());

    @Option(
            names = "--scrub-rate",
            paramLabel = "SIZE",
            converter = Units.SizeConverter.class,
            description = "Bytes per second that a scrub reads. Default: 8MiB.")
    long scrubBytesPerSecond = ScrubSettings.DEFAULT.bytesPerSecond();

    @Option(
            names = "--third-copy-interval",
            paramLabel = "DURATION",
            description =
                    "Send the log to the second follower in batches at this interval, to save CPU time; 0s sends it at once. Default: 20ms.")
    Duration thirdCopyInterval = Duration.ofMillis(20);

    public StorageProcessSettings createSettings(
            ProcessSettings process, Path dataDirectory, CommonServerOptions commonOptions, int memberCount) {
        return new StorageProcessSettings(
                process,
                dataDirectory,
                requestIdRetention,
                commonOptions.isFaultInjectionEnabled,
                new ScrubSettings(scrubInterval.toMillis(), scrubBytesPerSecond),
                thirdCopyInterval,
                memberCount);
    }
}
