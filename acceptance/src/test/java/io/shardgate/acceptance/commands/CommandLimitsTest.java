package io.shardgate.acceptance.commands;

/** Uses the smallest memory of a cluster. */
class CommandLimitsTest extends CommandLimitsTestBase {
    CommandLimitsTest() {
        super("1728MiB");
    }
}
