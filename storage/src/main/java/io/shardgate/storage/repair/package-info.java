/** Copies of stores between the members of a group, and the repair of damaged shards from them. */
package io.shardgate.storage.repair;
