/** The ordered rows of one shard, and the changes to them. */
package io.shardgate.core.row;
