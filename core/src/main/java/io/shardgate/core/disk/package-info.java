/** The interfaces of a storage node's log, stores and state files. Real files and the simulator implement them. */
package io.shardgate.core.disk;
