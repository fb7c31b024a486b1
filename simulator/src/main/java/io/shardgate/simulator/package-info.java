/** Runs the production state machines from a seed, with injected faults. docs/internals/simulator.md describes its use. */
package io.shardgate.simulator;
