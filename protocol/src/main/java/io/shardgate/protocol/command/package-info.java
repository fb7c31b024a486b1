/** The table of data commands, and their parsing and validation. */
package io.shardgate.protocol.command;
