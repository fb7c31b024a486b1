/** Sizes, starts and stops the processes of a cluster on one machine. */
package io.shardgate.cli.local;
