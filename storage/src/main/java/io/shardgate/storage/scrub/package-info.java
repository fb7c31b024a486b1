/** The background verification of files, and the comparison of the replicas of each shard. */
package io.shardgate.storage.scrub;
