/** Starts and aborts moves, and follows them through the reports of the primaries. */
package io.shardgate.coordinator.move;
