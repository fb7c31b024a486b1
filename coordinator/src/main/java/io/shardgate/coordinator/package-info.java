/** The coordinator's state machine, which connects the subpackages and dispatches messages to them. */
package io.shardgate.coordinator;
