/** The production event loops, and the connections between processes, on Netty. */
package io.shardgate.transport;
