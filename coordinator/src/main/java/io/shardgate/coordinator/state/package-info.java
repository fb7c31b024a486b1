/** The elected coordinator's view of nodes, groups, shards and moves, and the rules that only read it. */
package io.shardgate.coordinator.state;
