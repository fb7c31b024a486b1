/** The entry points of the {@code shardgate} command and of the tools that its launcher runs. */
package io.shardgate.cli;
