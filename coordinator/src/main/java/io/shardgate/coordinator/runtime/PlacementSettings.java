package io.shardgate.coordinator.runtime;

/**
 * The delays before the coordinator changes a group's members or its primary's zone.
 *
 * @param replaceAfterMillis a spare replaces a member that has been down for this long
 * @param spreadAfterMillis a group must have been healthy in one term for this long before its primary changes zones
 * @param maxCopiesPerHost limit of the rebuilds and moves that involve one host, for spares, drains and the balancer
 */
public record PlacementSettings(long replaceAfterMillis, long spreadAfterMillis, int maxCopiesPerHost) {
    public static final PlacementSettings DEFAULT = new PlacementSettings(300_000, 60_000);

    private static final long MIN_DELAY_MILLIS = 1_000;

    /** At their initial rate, this many copies fill a link of 10 Gbit/s. */
    private static final int DEFAULT_MAX_COPIES_PER_HOST = 8;

    public PlacementSettings {
        requireMinimumDelay("--replace-after", replaceAfterMillis);
        requireMinimumDelay("--spread-after", spreadAfterMillis);
        if (maxCopiesPerHost < 1) {
            throw new IllegalArgumentException(
                    "--max-copies-per-host is " + maxCopiesPerHost + ", but must be at least 1");
        }
    }

    public PlacementSettings(long replaceAfterMillis, long spreadAfterMillis) {
        this(replaceAfterMillis, spreadAfterMillis, DEFAULT_MAX_COPIES_PER_HOST);
    }

    private static void requireMinimumDelay(String optionName, long delayMillis) {
        if (delayMillis < MIN_DELAY_MILLIS) {
            throw new IllegalArgumentException(
                    optionName + " is " + delayMillis + " ms, but must be at least " + MIN_DELAY_MILLIS + " ms");
        }
    }
}
