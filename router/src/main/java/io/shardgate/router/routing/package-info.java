/**
 * What a router knows about shards, groups and storage nodes, and how it follows the shard map.
 */
package io.shardgate.router.routing;
