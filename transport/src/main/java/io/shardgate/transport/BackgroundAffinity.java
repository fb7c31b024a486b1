package io.shardgate.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a busy host, the threads that copy and preload a shard run only on the last eighth of the process's cores, and so does compaction
 * while they work. All processes choose the same cores, so the limit holds for the host. The threads keep their priority, so they
 * cannot starve while they hold a lock. See journal/background-affinity.md.
 */
public final class BackgroundAffinity implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundAffinity.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

    /** Linux truncates a thread's name to 15 characters. */
    private static final List<String> COPY_PREFIXES =
            List.of("transfer-", "read-transfer", "write-transfer", "background-");

    private static final String COMPACTION_PREFIX = "rocksdb:low";
    /** Above the CPU time that the idle transfer loop takes in one interval. */
    private static final long MIN_COPY_CPU_NANOS = 10_000_000;

    private final ConfinementPolicy policy = new ConfinementPolicy();
    private final Thread thread = Thread.ofPlatform().daemon().name("affinity").unstarted(this::runUpdates);
    private Map<Long, String> threadNames = Map.of();
    private long previousCopyCpuNanos;
    private boolean areNamesFinal;
    private boolean wasConfined;

    BackgroundAffinity() {}

    public static BackgroundAffinity startUpdates() {
        BackgroundAffinity affinity = new BackgroundAffinity();
        if (Files.isDirectory(TASK_DIRECTORY)) {
            affinity.thread.start();
        }
        return affinity;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void runUpdates() {
        try {
            CoreTimes previousTimes = CoreTimes.readTimes();
            while (true) {
                Thread.sleep(INTERVAL);
                CoreTimes times = CoreTimes.readTimes();
                // An operator may change the affinity of a running process.
                BitSet cores =
                        ThreadAffinity.getAffinity(ProcessHandle.current().pid());
                updateThreads(cores, times.computeBusyFraction(previousTimes, cores), times.readLoadPerCore());
                previousTimes = times;
            }
        } catch (InterruptedException closed) {
            LOGGER.debug("Stopped updating the affinity of background threads");
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot update the affinity of background threads", e);
        }
    }

    void updateThreads(BitSet cores, double busyFraction, double loadPerCore) throws IOException {
        threadNames = readThreadNames();
        long copyCpuNanos = 0;
        for (Map.Entry<Long, String> entry : threadNames.entrySet()) {
            if (isCopyThread(entry.getValue())) {
                String statistics = readThreadFile(entry.getKey(), "schedstat");
                copyCpuNanos +=
                        statistics.isEmpty() ? 0 : Long.parseLong(statistics.split(" ", 2)[0]);
            }
        }
        boolean isCopying = copyCpuNanos - previousCopyCpuNanos >= MIN_COPY_CPU_NANOS;
        previousCopyCpuNanos = copyCpuNanos;
        boolean isConfined = policy.updateConfinement(busyFraction, loadPerCore, isCopying);
        if (isConfined || wasConfined) {
            BitSet copyCores = isConfined ? ConfinementPolicy.selectCores(cores) : cores;
            threadNames.forEach((threadId, name) -> {
                if (isCopyThread(name)) {
                    ThreadAffinity.setAffinity(threadId, copyCores);
                } else if (name.startsWith(COMPACTION_PREFIX)) {
                    ThreadAffinity.setAffinity(threadId, isCopying ? copyCores : cores);
                }
            });
        }
        wasConfined = isConfined;
    }

    private static boolean isCopyThread(String name) {
        return COPY_PREFIXES.stream().anyMatch(name::startsWith);
    }

    /** A new thread has its creator's name until it runs, so the names are read until two results agree. */
    private Map<Long, String> readThreadNames() throws IOException {
        List<Long> threadIds;
        try (Stream<Path> paths = Files.list(TASK_DIRECTORY)) {
            threadIds = paths.map(path -> Long.valueOf(String.valueOf(path.getFileName())))
                    .toList();
        }
        if (areNamesFinal
                && threadIds.size() == threadNames.size()
                && threadNames.keySet().containsAll(threadIds)) {
            return threadNames;
        }
        Map<Long, String> names = new HashMap<>();
        threadIds.forEach(threadId -> names.put(threadId, readThreadFile(threadId, "comm")));
        areNamesFinal = names.equals(threadNames);
        return names;
    }

    /** Returns an empty string if the thread has exited. */
    private static String readThreadFile(long threadId, String fileName) {
        try {
            return Files.readString(TASK_DIRECTORY.resolve(threadId + "/" + fileName));
        } catch (IOException exited) {
            return "";
        }
    }
}
