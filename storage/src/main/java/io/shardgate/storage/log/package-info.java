/** A member's replicated log, its entries and the cursors that read it. */
package io.shardgate.storage.log;
