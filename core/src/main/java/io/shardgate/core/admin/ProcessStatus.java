package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;

/**
 * A router or a coordinator.
 *
 * @param id the node ID; the address of a coordinator whose ID is unknown
 * @param address empty for a router
 * @param version the release; empty if that is unknown
 */
public record ProcessStatus(
        @Tag(1) String id,
        @Tag(2) boolean isRunning,
        @Tag(3) String address,
        @Tag(4) String version) {}
