/** Runs the production state machines from a seed, with injected faults. docs/simulator.md describes its use. */
package io.shardgate.simulator;
