/** The forced recovery of a group that has lost its quorum. */
package io.shardgate.coordinator.recovery;
