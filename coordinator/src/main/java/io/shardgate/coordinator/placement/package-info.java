/** Periodic decisions that replace members with spares and spread primaries over zones. */
package io.shardgate.coordinator.placement;
