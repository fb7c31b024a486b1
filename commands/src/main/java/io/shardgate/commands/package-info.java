/**
 * The command engine. This package uses {@code execution}, {@code idempotency} and {@code migration}, and those use {@code
 * keyspace}.
 */
package io.shardgate.commands;
