package io.shardgate.storage.runtime;

/**
 * The schedule of the scrub.
 *
 * @param intervalMillis the time from a shard's last successful scrub to its next
 * @param bytesPerSecond the rate at which a member reads
 */
public record ScrubSettings(long intervalMillis, long bytesPerSecond) {
    public static final ScrubSettings DEFAULT = new ScrubSettings(7 * 24 * 3_600_000L, 8 << 20);

    public ScrubSettings {
        if (intervalMillis <= 0 || bytesPerSecond <= 0) {
            throw new IllegalArgumentException("the scrub's intervalMillis=" + intervalMillis + " and bytesPerSecond="
                    + bytesPerSecond + " must be positive");
        }
    }
}
