/** Runs each state machine as a process, on real event loops, sockets and disks. */
package io.shardgate.server;
