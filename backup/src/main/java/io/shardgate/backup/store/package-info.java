/** The interface to the storage that holds an archive. */
package io.shardgate.backup.store;
