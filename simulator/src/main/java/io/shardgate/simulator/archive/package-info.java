/** The simulated object store of backups. */
package io.shardgate.simulator.archive;
