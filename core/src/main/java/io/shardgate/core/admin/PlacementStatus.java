package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * The spares, and what the elected coordinator has done with members and primaries on its own.
 *
 * @param spareIds the running storage nodes that have an empty data directory and no group
 * @param recentActions the latest replacements and switchovers with their times and reasons, oldest first
 * @param primarySpread the primaries in each zone, and why a switchover between zones waits; empty without zones
 */
public record PlacementStatus(
        @Tag(1) List<String> spareIds,
        @Tag(2) List<String> recentActions,
        @Tag(3) String primarySpread) {}
