package io.shardgate.acceptance.commands;

/** Uses the smallest memory with which a cluster selects the concurrent collector. */
class CommandLimitsConcurrentCollectorTest extends CommandLimitsTestBase {
    CommandLimitsConcurrentCollectorTest() {
        super("3840MiB");
    }
}
