/** The interfaces through which a state machine gets time, randomness, messages and worker threads. */
package io.shardgate.core.runtime;
