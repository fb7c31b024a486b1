/** The storage node's state machine, which connects the subpackages and dispatches messages to them. */
package io.shardgate.storage;
