/** The seeded scheduler, network and processes. */
package io.shardgate.simulator.runtime;
