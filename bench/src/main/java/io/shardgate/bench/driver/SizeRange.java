package io.shardgate.bench.driver;

import java.util.random.RandomGenerator;

/** A log-uniform distribution of sizes. Both bounds are inclusive. */
public record SizeRange(int minBytes, int maxBytes) {
    public static final SizeRange NONE = new SizeRange(0, 0);

    public SizeRange {
        if (minBytes < 0 || maxBytes < minBytes || (minBytes == 0 && maxBytes > 0)) {
            throw new IllegalArgumentException(
                    "minBytes=" + minBytes + " must be positive and must not exceed maxBytes=" + maxBytes);
        }
    }

    public static SizeRange createFixed(int byteCount) {
        return new SizeRange(byteCount, byteCount);
    }

    public boolean isEmpty() {
        return maxBytes == 0;
    }

    int drawBytes(RandomGenerator random) {
        return minBytes == maxBytes
                ? minBytes
                : (int) (minBytes * StrictMath.exp(random.nextDouble() * computeLogRatio()));
    }

    double computeMeanBytes() {
        return minBytes == maxBytes ? minBytes : (maxBytes - minBytes) / computeLogRatio();
    }

    private double computeLogRatio() {
        return StrictMath.log((double) maxBytes / minBytes);
    }
}
