/** Random runs with forced recoveries, whose clients and checks allow exactly the losses that cannot be avoided. */
package io.shardgate.simulator.recovery;
