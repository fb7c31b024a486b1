package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.RepairMessage.StoreSize;
import io.shardgate.core.topology.RebuildProgress;
import io.shardgate.storage.runtime.CopyRateController;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures the copies that a member makes from its peers until it has every store, and sets their rate. */
final class RebuildTracker {
    private static final double RATE_SMOOTHING_FACTOR = 0.2;
    private static final long LARGE_STORE_BYTES = 32 << 20;

    private final CopyRateController rateController;
    private final Set<Integer> neededShardIds = new HashSet<>();
    private final Map<Integer, Long> sizesByShardId = new HashMap<>();
    private Set<Integer> remainingShardIds = Set.of();
    private long runningCopyBytes;
    private long intervalBytes;
    private long totalCopiedBytes;
    private long slowIntervalCount;
    private long intervalStartNanos;
    private long primaryCommitIndex;
    private double measuredBytesPerSecond;

    RebuildTracker(long nowNanos) {
        intervalStartNanos = nowNanos;
        rateController = new CopyRateController(nowNanos);
    }

    long getRateLimit() {
        return rateController.getBytesPerSecond();
    }

    boolean isLargeStore(int shardId) {
        return getSizeBytes(shardId) >= LARGE_STORE_BYTES;
    }

    private long getSizeBytes(int shardId) {
        return sizesByShardId.getOrDefault(shardId, 0L);
    }

    void recordSizes(List<StoreSize> sizes) {
        sizes.forEach(size -> sizesByShardId.put(size.shardId(), size.byteCount()));
    }

    void setRemainingShards(Set<Integer> shardIds) {
        remainingShardIds = shardIds;
        neededShardIds.addAll(shardIds);
    }

    /** {@code copiedBytes} is the sum of the running copies. The caller reports it before and after one of them ends. */
    void recordCopiedBytes(long copiedBytes) {
        intervalBytes += Math.max(0, copiedBytes - runningCopyBytes);
        runningCopyBytes = copiedBytes;
    }

    void updateRates(long nowNanos, @Nullable StoreReport primaryReport, long lastLogIndex) {
        if (nowNanos - intervalStartNanos < SECOND) {
            return;
        }
        double bytesPerSecond = (double) intervalBytes * SECOND / (nowNanos - intervalStartNanos);
        measuredBytesPerSecond +=
                (bytesPerSecond - measuredBytesPerSecond) * (measuredBytesPerSecond == 0 ? 1 : RATE_SMOOTHING_FACTOR);
        intervalStartNanos = nowNanos;
        totalCopiedBytes += intervalBytes;
        intervalBytes = 0;
        boolean isLogBehind = false;
        if (primaryReport != null && primaryReport.commitIndex() != primaryCommitIndex) {
            isLogBehind = lastLogIndex < primaryCommitIndex;
            primaryCommitIndex = primaryReport.commitIndex();
            slowIntervalCount = primaryReport.slowIntervalCount();
        }
        rateController.updateRate(nowNanos, totalCopiedBytes, slowIntervalCount);
        if (isLogBehind) {
            rateController.halveRate();
        }
    }

    RebuildProgress getProgress() {
        long totalBytes = sumSizes(neededShardIds);
        long remainingBytes = Math.max(0, sumSizes(remainingShardIds) - runningCopyBytes);
        return new RebuildProgress(
                remainingShardIds.size(),
                totalBytes - remainingBytes,
                totalBytes,
                (long) measuredBytesPerSecond,
                measuredBytesPerSecond < 1 || totalBytes == 0
                        ? -1
                        : (long) Math.ceil(remainingBytes / measuredBytesPerSecond));
    }

    private long sumSizes(Set<Integer> shardIds) {
        return shardIds.stream().mapToLong(this::getSizeBytes).sum();
    }
}
