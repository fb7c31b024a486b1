/** Simulated clients, which check each reply. */
package io.shardgate.simulator.workload;
