/** One RocksDB instance for each shard, with its checkpoints, verification and maintenance. It depends on {@code file} only. */
package io.shardgate.disk.store;
