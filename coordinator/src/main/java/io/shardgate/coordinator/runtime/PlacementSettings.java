package io.shardgate.coordinator.runtime;

/**
 * The delays before the coordinator changes a group's members or its primary's zone.
 *
 * @param replaceAfterMillis a spare replaces a member that has been down for this long
 * @param spreadAfterMillis a group must have been healthy in one term for this long before its primary changes zones
 */
public record PlacementSettings(long replaceAfterMillis, long spreadAfterMillis) {
    public static final PlacementSettings DEFAULT = new PlacementSettings(300_000, 60_000);

    private static final long MIN_DELAY_MILLIS = 1_000;

    public PlacementSettings {
        requireMinimumDelay("--replace-after", replaceAfterMillis);
        requireMinimumDelay("--spread-after", spreadAfterMillis);
    }

    private static void requireMinimumDelay(String optionName, long delayMillis) {
        if (delayMillis < MIN_DELAY_MILLIS) {
            throw new IllegalArgumentException(
                    optionName + " is " + delayMillis + " ms, but must be at least " + MIN_DELAY_MILLIS + " ms");
        }
    }
}
