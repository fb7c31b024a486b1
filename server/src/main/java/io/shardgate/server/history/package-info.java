/** Reads keys and their changes from a backup's archive, without a cluster. */
package io.shardgate.server.history;
