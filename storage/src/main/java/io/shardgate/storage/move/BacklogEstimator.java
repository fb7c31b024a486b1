package io.shardgate.storage.move;

import java.util.ArrayDeque;

/** Converts the writes that a target lacks to bytes, from samples of the shard's running totals. Writes may have any mix of sizes. */
final class BacklogEstimator {
    /** Bounds the number of samples by the size of the pinned log, and the error of an estimate. */
    private static final long SAMPLE_INTERVAL_BYTES = 256 << 10;

    private record Sample(long writeCount, long writtenBytes) {}

    private final ArrayDeque<Sample> laterSamples = new ArrayDeque<>();
    private Sample oldest;
    private Sample newest;

    BacklogEstimator(long writeCount, long writtenBytes) {
        oldest = new Sample(writeCount, writtenBytes);
        newest = oldest;
    }

    void recordTotals(long writeCount, long writtenBytes) {
        Sample last = laterSamples.isEmpty() ? oldest : laterSamples.getLast();
        if (writtenBytes - last.writtenBytes >= SAMPLE_INTERVAL_BYTES) {
            laterSamples.add(newest);
        }
        newest = new Sample(writeCount, writtenBytes);
    }

    /**
     * Returns the size of the writes after the first {@code importedCount}, which must not decrease. Those of an earlier primary
     * have no sample, and count as {@code meanWriteBytes} each.
     */
    long estimateBytes(long importedCount, double meanWriteBytes) {
        while (!laterSamples.isEmpty() && laterSamples.element().writeCount <= importedCount) {
            oldest = laterSamples.remove();
        }
        if (importedCount >= newest.writeCount) {
            return 0;
        }
        Sample next = laterSamples.isEmpty() ? newest : laterSamples.element();
        double writeBytes = importedCount < oldest.writeCount
                ? meanWriteBytes
                : (double) (next.writtenBytes - oldest.writtenBytes) / (next.writeCount - oldest.writeCount);
        return newest.writtenBytes - oldest.writtenBytes - (long) ((importedCount - oldest.writeCount) * writeBytes);
    }
}
