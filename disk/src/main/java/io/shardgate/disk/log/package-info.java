/** The replication log, in preallocated segment files. It depends on {@code file} only. */
package io.shardgate.disk.log;
