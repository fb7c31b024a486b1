package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** Where a process runs. An empty name is unknown. Zones of different regions are different, even with equal names. */
public record Location(
        @Tag(1) String region, @Tag(2) String zone, @Tag(3) String host) {
    public static final Location UNKNOWN = new Location("", "");

    public Location(String region, String zone) {
        this(region, zone, "");
    }

    public Location withoutHost() {
        return host.isEmpty() ? this : new Location(region, zone);
    }

    public boolean hasZone() {
        return !zone.isEmpty();
    }

    /** A process without a region may be in any, so its zone is compared by name alone. */
    public boolean isInSameZone(Location other) {
        return hasZone() && zone.equals(other.zone) && !isInOtherRegion(other);
    }

    public boolean isInOtherRegion(Location other) {
        return !region.isEmpty() && !other.region.isEmpty() && !region.equals(other.region);
    }

    /** Returns {@code region/zone}, or as much of it as is known. */
    public String formatName() {
        return region.isEmpty() || zone.isEmpty() ? region + zone : region + "/" + zone;
    }
}
