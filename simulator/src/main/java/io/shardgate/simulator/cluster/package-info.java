/** The hosts of a simulated cluster, each of which runs a production state machine. */
package io.shardgate.simulator.cluster;
