/** Executes administrative commands on the elected coordinator, and waits for their results. */
package io.shardgate.cli.session;
