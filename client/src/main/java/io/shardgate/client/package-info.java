/** The Java client library. An application starts with {@link io.shardgate.client.ShardgateClient}. */
package io.shardgate.client;
