/** The waits for the key locks of transactions, and the reports of overdue ones. */
package io.shardgate.storage.request.transaction;
