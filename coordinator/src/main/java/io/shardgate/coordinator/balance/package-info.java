/** Decides which shards move without an operator naming them: the balancer and drains. */
package io.shardgate.coordinator.balance;
