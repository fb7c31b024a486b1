/**
 * Keys and values on rows. Each key has a head, which holds a small value whole. A large hash also has pages, and a long value
 * has chunks. docs/internals/rows.md describes the bytes.
 */
package io.shardgate.commands.keyspace;
