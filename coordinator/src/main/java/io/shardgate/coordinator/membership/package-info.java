/** Admits nodes, changes member lists, and appoints each group's primary. */
package io.shardgate.coordinator.membership;
