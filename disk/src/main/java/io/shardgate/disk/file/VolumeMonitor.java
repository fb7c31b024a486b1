package io.shardgate.disk.file;

import io.shardgate.storage.disk.VolumeSpace;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Measures a file system's space on a background thread, because statfs can block. Thread-safe. */
public final class VolumeMonitor implements AutoCloseable {
    private static final Duration MEASUREMENT_DELAY = Duration.ofMillis(50);

    private final FileStore fileStore;
    private final BackgroundThread thread = new BackgroundThread("volume-monitor", this::updateSpace);
    private volatile VolumeSpace space;

    public VolumeMonitor(Path directory) throws IOException {
        fileStore = Files.getFileStore(directory);
        space = measureSpace();
    }

    /** Returns the last measurement, and schedules the next one. */
    public VolumeSpace getSpace() {
        thread.requestDelayedRun(MEASUREMENT_DELAY);
        return space;
    }

    @Override
    public void close() {
        thread.close();
    }

    private void updateSpace() throws IOException {
        space = measureSpace();
    }

    private VolumeSpace measureSpace() throws IOException {
        return new VolumeSpace(fileStore.getUsableSpace(), fileStore.getTotalSpace());
    }
}
