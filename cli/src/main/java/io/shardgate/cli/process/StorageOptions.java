package io.shardgate.cli.process;

import io.shardgate.server.ProcessSettings;
import io.shardgate.server.StorageProcessSettings;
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

    public StorageProcessSettings createSettings(
            ProcessSettings process, Path dataDirectory, CommonServerOptions commonOptions) {
        return new StorageProcessSettings(
                process, dataDirectory, requestIdRetention, commonOptions.isFaultInjectionEnabled);
    }
}
