package io.shardgate.disk.transfer;

import com.sun.management.UnixOperatingSystemMXBean;
import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.DescriptorUsage;
import io.shardgate.disk.store.StoreCatalog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Admits a copy only if the process can open it as a store, beside the other copies. Thread-safe. */
public final class DescriptorBudget {
    /** The event loops, the log and the first connections. */
    public static final int START_UP_DESCRIPTOR_COUNT = 64;

    private final UnixOperatingSystemMXBean system =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final Map<IncomingCopy, Integer> descriptorCountsByCopy = new ConcurrentHashMap<>();

    /** Lists every descriptor of the process. */
    public DescriptorUsage countDescriptors() {
        long limit = system.getMaxFileDescriptorCount();
        try {
            return new DescriptorUsage(system.getOpenFileDescriptorCount(), limit, getPendingCount());
        } catch (InternalError e) {
            // The JDK reports in this way that it got no descriptor for the list of descriptors.
            return new DescriptorUsage(limit, limit, getPendingCount());
        }
    }

    /** Returns {@link DescriptorUsage#pendingCount}. */
    public long getPendingCount() {
        return sumDescriptors(_ -> true);
    }

    synchronized void admitCopy(IncomingCopy copy, int fileCount) throws IOException {
        descriptorCountsByCopy.put(copy, StoreCatalog.EMPTY_STORE_DESCRIPTOR_COUNT + fileCount);
        long admittedCount = sumDescriptors(other -> other.getState() != CheckpointCopy.State.FAILED);
        DescriptorUsage usage = countDescriptors();
        long requiredCount = usage.openCount() + admittedCount + START_UP_DESCRIPTOR_COUNT;
        if (requiredCount > usage.limit()) {
            throw new IOException("a copy with fileCount=" + fileCount + " needs a limit of " + requiredCount
                    + " file descriptors, but the limit is " + usage.limit()
                    + "; raise it with 'ulimit -n' or LimitNOFILE");
        }
    }

    private long sumDescriptors(Predicate<IncomingCopy> filter) {
        descriptorCountsByCopy.keySet().removeIf(copy -> !copy.ownsFiles());
        return descriptorCountsByCopy.entrySet().stream()
                .filter(entry -> filter.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
