/** The off-heap cache of a node's records, and the filters that prove a row absent without reading the store. */
package io.shardgate.storage.cache;
