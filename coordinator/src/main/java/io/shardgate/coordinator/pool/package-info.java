/** Adds pools, binds them to regions, and keeps their catalog equal in the metadata and in every group. */
package io.shardgate.coordinator.pool;
