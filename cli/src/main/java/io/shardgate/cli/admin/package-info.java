/** The administrative subcommands, and the text and JSON forms of their results. */
package io.shardgate.cli.admin;
