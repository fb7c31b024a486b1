/** The executions of {@code bench} and {@code verify}, which connect the options, a driver, a scenario and the verifier. */
package io.shardgate.bench.command;
