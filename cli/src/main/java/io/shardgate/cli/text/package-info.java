/** What the user reads and types: output, tables, units and the messages of expected failures. */
package io.shardgate.cli.text;
