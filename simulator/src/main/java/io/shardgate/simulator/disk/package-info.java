/** A disk in memory, which loses its unsynced writes in a crash. */
package io.shardgate.simulator.disk;
