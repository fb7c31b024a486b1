/**
 * Runs the commands of one client connection: ordering, transactions, sessions and multiplexed calls.
 */
package io.shardgate.router.connection;
