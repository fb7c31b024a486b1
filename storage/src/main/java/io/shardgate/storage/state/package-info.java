/** The state that results from a group's committed log, and the identity of this member. */
package io.shardgate.storage.state;
