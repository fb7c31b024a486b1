package io.shardgate.router.routing;

import io.shardgate.core.topology.Location;

/** How far a storage node is from this router, nearest first. */
public enum Distance {
    SAME_ZONE,
    /** Also applies if a location is unknown. */
    SAME_REGION,
    OTHER_REGION;

    public static Distance computeDistance(Location router, Location node) {
        if (router.isInOtherRegion(node)) {
            return OTHER_REGION;
        }
        return router.isInSameZone(node) ? SAME_ZONE : SAME_REGION;
    }
}
