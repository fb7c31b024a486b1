/** The cases that run every command, and large requests, beside the game workload. */
package io.shardgate.bench.wide;
