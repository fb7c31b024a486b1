package io.shardgate.coordinator.state;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The request rate that a shard has had in most of the recent intervals, without the load of exports. A burst that covers less
 * than half of the intervals has no effect, however high it is.
 */
public final class SustainedLoad {
    static final int INTERVAL_COUNT = 17;
    public static final int MAJORITY_COUNT = INTERVAL_COUNT / 2 + 1;
    private static final int LATEST_INTERVAL_COUNT = 3;

    /** An export follows each key from {@code SCAN} with a few commands, such as {@code TYPE} and {@code HGETALL}. */
    private static final int MAX_OPERATIONS_PER_SCANNED_KEY = 8;

    private static final double SCAN_ALLOWANCE_TIME_CONSTANT_MILLIS = 60_000;
    private static final double MAX_STANDARD_DEVIATIONS = 3;

    /** A ring buffer of operations per second. An interval before the election counts as idle. */
    private final double[] rates = new double[INTERVAL_COUNT];

    /** The same for the operations that were attributed to exports. */
    private final double[] exportRates = new double[INTERVAL_COUNT];

    private int latestIndex;
    private double sustainedRate;

    /** Half of the parent's latest rate, until the child's first interval has ended; otherwise 0. */
    private double inheritedRate;

    private double operationCount;
    private double exportOperationCount;
    private long sampledMillis;

    /** The number of further operations that the recently scanned keys can explain. */
    private double scanAllowance;

    void addSample(long newOperationCount, long scannedKeyCount, long elapsedMillis) {
        scanAllowance = scanAllowance * StrictMath.exp(-elapsedMillis / SCAN_ALLOWANCE_TIME_CONSTANT_MILLIS)
                + MAX_OPERATIONS_PER_SCANNED_KEY * scannedKeyCount;
        // Only the excess is attributed to the export, or else a scanned shard would appear idle.
        double exportCount = Math.clamp(newOperationCount - sustainedRate * elapsedMillis / 1000, 0, scanAllowance);
        scanAllowance -= exportCount;
        operationCount += newOperationCount - exportCount;
        exportOperationCount += exportCount;
        sampledMillis += elapsedMillis;
    }

    /** Skips an interval without a sample, so that an outage does not look like a drop of the load. */
    public void closeInterval(long intervalMillis) {
        if (sampledMillis == 0) {
            return;
        }
        if (isEstimated()) {
            // The child's first interval tells its share of the parent's history.
            double factor = Math.min(2, operationCount * 1000 / sampledMillis / inheritedRate);
            Arrays.setAll(rates, index -> rates[index] * factor);
            inheritedRate = 0;
        }
        latestIndex = (latestIndex + 1) % INTERVAL_COUNT;
        rates[latestIndex] = operationCount * 1000 / sampledMillis;
        exportRates[latestIndex] = exportOperationCount * 1000 / sampledMillis;
        operationCount = 0;
        exportOperationCount = 0;
        sampledMillis = 0;
        double[] sortedRates = rates.clone();
        Arrays.sort(sortedRates);
        double median = sortedRates[INTERVAL_COUNT / 2];
        // The median of a few requests per interval is too coarse, so the rates within its Poisson noise are averaged.
        double intervalSeconds = intervalMillis / 1000.0;
        double tolerance = MAX_STANDARD_DEVIATIONS * Math.sqrt(median * intervalSeconds + 1) / intervalSeconds;
        sustainedRate = Arrays.stream(rates)
                .filter(rate -> Math.abs(rate - median) <= tolerance)
                .average()
                .orElseThrow();
    }

    void inheritHalfOf(SustainedLoad parent) {
        Arrays.setAll(rates, index -> parent.rates[index] / 2);
        latestIndex = parent.latestIndex;
        sustainedRate = parent.sustainedRate / 2;
        inheritedRate = parent.getLatestRate() / 2;
    }

    /** Returns whether the rates are still those of the parent, halved. */
    public boolean isEstimated() {
        return inheritedRate > 0;
    }

    public double getSustainedRate() {
        return sustainedRate;
    }

    public double getLatestRate() {
        return averageLatestRates(rates);
    }

    public double getLatestExportRate() {
        return averageLatestRates(exportRates);
    }

    /** Followers report their reads in batches, which makes a single interval noisy. */
    private double averageLatestRates(double[] intervalRates) {
        return IntStream.range(0, LATEST_INTERVAL_COUNT)
                .mapToDouble(age -> intervalRates[Math.floorMod(latestIndex - age, INTERVAL_COUNT)])
                .average()
                .orElseThrow();
    }
}
