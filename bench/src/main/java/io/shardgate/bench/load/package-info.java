/** Generates streams of requests, and measures their latency from the intended send time. */
package io.shardgate.bench.load;
