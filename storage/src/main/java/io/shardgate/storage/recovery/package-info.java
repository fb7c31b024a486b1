/** A storage node's part in preparing a forced recovery: it reports what it holds, and serves and fetches stores. */
package io.shardgate.storage.recovery;
