package io.shardgate.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sums the time for which some threads have waited for a core, at no cost to those threads. It is 0 except on Linux. Thread-safe. */
final class RunQueueMeter {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunQueueMeter.class);

    private final List<Path> statisticsFiles = new CopyOnWriteArrayList<>();

    void addCurrentThread() {
        try {
            statisticsFiles.add(Path.of("/proc/thread-self/schedstat").toRealPath());
        } catch (IOException e) {
            LOGGER.debug("The scheduler's statistics are unavailable, so background work is not limited", e);
        }
    }

    long readWaitNanos() {
        long waitNanos = 0;
        for (Path file : statisticsFiles) {
            try {
                waitNanos += Long.parseLong(Files.readString(file).split(" ", -1)[1]);
            } catch (IOException e) {
                LOGGER.debug("Cannot read file={}", file, e);
            }
        }
        return waitNanos;
    }
}
