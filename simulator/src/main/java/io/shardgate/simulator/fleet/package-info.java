/** Simulates a large cluster, and measures its control traffic. */
package io.shardgate.simulator.fleet;
