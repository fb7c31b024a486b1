/**
 * Takes a request for one shard from its admission to its result, through every send and retry.
 */
package io.shardgate.router.dispatch;
