/** Request IDs, and the records that make a retried write take effect at most once. */
package io.shardgate.commands.idempotency;
