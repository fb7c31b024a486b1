package io.shardgate.transport.metrics;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Counts durations in fixed buckets from 50 microseconds to 10 seconds. */
final class LatencyHistogram implements Series.Value {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long[] UPPER_BOUND_NANOS = LongStream.of(
                    50,
                    100,
                    250,
                    500,
                    1_000,
                    2_500,
                    5_000,
                    10_000,
                    25_000,
                    50_000,
                    100_000,
                    250_000,
                    500_000,
                    1_000_000,
                    2_500_000,
                    10_000_000)
            .map(micros -> micros * 1000)
            .toArray();

    /** The last bucket has no upper bound. */
    private final AtomicLongArray counts = new AtomicLongArray(UPPER_BOUND_NANOS.length + 1);

    private final AtomicLong sumNanos = new AtomicLong();

    void recordDuration(long nanos) {
        int bucketIndex = 0;
        while (bucketIndex < UPPER_BOUND_NANOS.length && nanos > UPPER_BOUND_NANOS[bucketIndex]) {
            bucketIndex++;
        }
        counts.setOpaque(bucketIndex, counts.getPlain(bucketIndex) + 1);
        sumNanos.setOpaque(sumNanos.getPlain() + nanos);
    }

    static double[] getUpperBoundSeconds() {
        double[] bounds = new double[UPPER_BOUND_NANOS.length + 1];
        Arrays.setAll(
                bounds,
                index -> index < UPPER_BOUND_NANOS.length
                        ? UPPER_BOUND_NANOS[index] / NANOS_PER_SECOND
                        : Double.POSITIVE_INFINITY);
        return bounds;
    }

    long[] getCounts() {
        return IntStream.range(0, counts.length()).mapToLong(counts::get).toArray();
    }

    double getSumSeconds() {
        return sumNanos.get() / NANOS_PER_SECOND;
    }
}
