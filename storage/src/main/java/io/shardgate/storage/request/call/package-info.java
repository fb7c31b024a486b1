/** A request on a storage node, its duplicates, and its one answer. */
package io.shardgate.storage.request.call;
