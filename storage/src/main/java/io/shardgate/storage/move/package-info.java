/** A shard's move between two groups: its copy, catch-up and switch. The source's log decides the outcome. */
package io.shardgate.storage.move;
