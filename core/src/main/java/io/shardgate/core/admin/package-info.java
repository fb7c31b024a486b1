/** The administrative commands, their results and the status of a cluster. */
package io.shardgate.core.admin;
