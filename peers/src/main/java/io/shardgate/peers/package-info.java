/** Drivers and cluster controls that run the benchmarks on other databases. */
package io.shardgate.peers;
