/** The settings, timer and disk space that every part of a storage node shares. */
package io.shardgate.storage.runtime;
