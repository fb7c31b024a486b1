package io.shardgate.cli.process;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.store.NativeLibrary;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the directory to which RocksDB, Zstandard, Netty and Snappy extract their native libraries. */
final class NativeLibraryDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(NativeLibraryDirectory.class);
    private static final String PROPERTY_NAME = "java.io.tmpdir";

    private NativeLibraryDirectory() {}

    /** Replaces a temporary directory that is read-only or noexec. Runs before any of those libraries is loaded. */
    static void selectDirectory(@Nullable Path dataDirectory) {
        Path temporaryDirectory = Path.of(System.getProperty(PROPERTY_NAME));
        if (canHoldLibraries(temporaryDirectory)) {
            return;
        }
        Path replacement = dataDirectory == null
                ? null
                : dataDirectory.resolve(NativeLibrary.DIRECTORY_NAME).toAbsolutePath();
        if (replacement != null && canHoldLibraries(replacement)) {
            LOGGER.info("{}={} is read-only or noexec; using {}", PROPERTY_NAME, temporaryDirectory, replacement);
            System.setProperty(PROPERTY_NAME, replacement.toString());
            // zstd-jni would otherwise use the value that the JVM cached at its start.
            System.setProperty("ZstdTempFolder", replacement.toString());
        } else {
            LOGGER.warn(
                    "No native library can be loaded: {}={} and dataDirectory={} are absent, read-only or noexec",
                    PROPERTY_NAME,
                    temporaryDirectory,
                    dataDirectory);
        }
    }

    private static boolean canHoldLibraries(Path directory) {
        try {
            File probe = Files.createTempFile(DurableFiles.createDirectories(directory), "shardgate-probe", null)
                    .toFile();
            // On a noexec mount, no file is executable whatever its mode.
            boolean isExecutable = probe.setExecutable(true) && probe.canExecute();
            Files.delete(probe.toPath());
            return isExecutable;
        } catch (IOException e) {
            return false;
        }
    }
}
