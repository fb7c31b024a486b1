/** Chooses and injects faults, moves and other administrative commands. */
package io.shardgate.simulator.fault;
