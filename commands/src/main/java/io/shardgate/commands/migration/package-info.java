/** Reads the keys that format 1 stored, and converts them in ordinary writes. */
package io.shardgate.commands.migration;
