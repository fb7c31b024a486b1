package io.shardgate.storage.move;

import java.util.ArrayDeque;
import java.util.stream.Stream;

/** Converts the writes that a target lacks to bytes, from samples of the shard's running totals. Writes may have any mix of sizes. */
final class BacklogEstimator {
    /** Bounds the number of samples by the size of the pinned log, and the error of an estimate. */
    private static final long SAMPLE_INTERVAL_BYTES = 256 << 10;

    /** The shard's running totals, and its sequence, when the log was committed up to {@code logIndex}. */
    record Sample(long writeCount, long writtenBytes, long sequence, long logIndex) {}

    private final ArrayDeque<Sample> laterSamples = new ArrayDeque<>();
    private Sample oldest;
    private Sample newest;

    BacklogEstimator(Sample first) {
        oldest = first;
        newest = first;
    }

    void recordSample(Sample sample) {
        Sample last = laterSamples.isEmpty() ? oldest : laterSamples.getLast();
        if (sample.writtenBytes - last.writtenBytes >= SAMPLE_INTERVAL_BYTES) {
            laterSamples.add(newest);
        }
        newest = sample;
    }

    /** Returns a log index that no write after {@code sequence} precedes, or 0 if no sample is that early. */
    long findLogIndex(long sequence) {
        return Stream.concat(Stream.of(oldest), laterSamples.stream())
                .filter(sample -> sample.sequence <= sequence)
                .mapToLong(Sample::logIndex)
                .max()
                .orElse(0);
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
