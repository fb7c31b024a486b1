/** The object stores of production. */
package io.shardgate.backup.backend;
