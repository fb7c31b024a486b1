/**
 * The replicas of a node. A write is <em>appended</em> to a replica's tail, <em>committed</em>, <em>applied</em> to the cached
 * records, and then <em>stored</em> in a batch. The event loop reads the cache and the tail. A worker thread reads a snapshot of
 * the store and the tail.
 */
package io.shardgate.storage.shard;
