/** The data commands and transactions, on the keyspace. */
package io.shardgate.commands.execution;
