/** The checks of the promises after each event, and of convergence at the end of a run. */
package io.shardgate.simulator.check;
