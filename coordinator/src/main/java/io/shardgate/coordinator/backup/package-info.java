/** Drives the continuous backup, and the restore of a cluster from its archive. */
package io.shardgate.coordinator.backup;
