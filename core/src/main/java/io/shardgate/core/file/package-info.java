/** Durable, checksummed files, for the disks of storage nodes and of coordinators. No state machine uses this package. */
package io.shardgate.core.file;
