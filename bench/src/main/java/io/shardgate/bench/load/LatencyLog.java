package io.shardgate.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The intended send time and the latency of each request of one kind, in 8 bytes. It answers questions about intervals
 * whose bounds are known only afterwards. Query it only after the load has ended. Thread-safe.
 */
public final class LatencyLog {
    /** A sample holds up to 67 s of latency, and above that 38 hours of send time, both in microseconds. */
    private static final int LATENCY_BITS = 26;

    private static final long MAX_LATENCY_MICROS = (1L << LATENCY_BITS) - 1;

    private final long originNanos = System.nanoTime();
    private final LongStream.Builder builder = LongStream.builder();
    private long @Nullable [] sortedSamples;

    /** The logs of one stream. */
    public record StreamLogs(LatencyLog reads, LatencyLog writes, LatencyLog logins) {}

    /** The bounds are values of {@link System#nanoTime}. The end is exclusive. */
    public record Interval(long startNanos, long endNanos) {
        public long getDurationNanos() {
            return endNanos - startNanos;
        }
    }

    public synchronized void addSample(long dueNanos, long latencyNanos) {
        // No sample has the latency 0, so none equals a bound of selectSamples.
        builder.add(encodeTime(dueNanos) | Math.clamp(latencyNanos / 1000, 1, MAX_LATENCY_MICROS));
    }

    /** Returns the latencies, in microseconds, of the requests that were due in {@code intervals}. */
    public Histogram createHistogram(List<Interval> intervals) {
        Histogram micros = Measurements.createHistogram();
        intervals.forEach(
                interval -> selectSamples(interval).forEach(sample -> micros.recordValue(sample & MAX_LATENCY_MICROS)));
        return micros;
    }

    /** Returns 0 if no request was due in {@code interval}. */
    public double findMaxMillis(Interval interval) {
        return selectSamples(interval)
                        .map(sample -> sample & MAX_LATENCY_MICROS)
                        .max()
                        .orElse(0)
                / 1e3;
    }

    /** Returns the answers per second that arrived in {@code interval}, whenever their requests were due. */
    public double computeGoodput(Interval interval) {
        return selectAnswerNanos(interval).count() * 1e9 / interval.getDurationNanos();
    }

    /** Returns the longest part of {@code interval} in which no answer arrived. */
    public double findLongestGapMillis(Interval interval) {
        long previousNanos = interval.startNanos;
        long longestNanos = 0;
        for (long nanos : selectAnswerNanos(interval).sorted().toArray()) {
            longestNanos = Math.max(longestNanos, nanos - previousNanos);
            previousNanos = nanos;
        }
        return Math.max(longestNanos, interval.endNanos - previousNanos) / 1e6;
    }

    private LongStream selectAnswerNanos(Interval interval) {
        return Arrays.stream(getSortedSamples())
                .map(sample -> originNanos + 1000 * ((sample >> LATENCY_BITS) + (sample & MAX_LATENCY_MICROS)))
                .filter(endNanos -> endNanos - interval.startNanos >= 0 && endNanos - interval.endNanos < 0);
    }

    private LongStream selectSamples(Interval interval) {
        long[] samples = getSortedSamples();
        int startIndex = -1 - Arrays.binarySearch(samples, encodeTime(interval.startNanos));
        int endIndex = -1 - Arrays.binarySearch(samples, encodeTime(interval.endNanos));
        return Arrays.stream(samples, startIndex, endIndex);
    }

    private long encodeTime(long nanos) {
        return ((nanos - originNanos) / 1000) << LATENCY_BITS;
    }

    private synchronized long[] getSortedSamples() {
        if (sortedSamples == null) {
            sortedSamples = builder.build().sorted().toArray();
        }
        return sortedSamples;
    }
}
