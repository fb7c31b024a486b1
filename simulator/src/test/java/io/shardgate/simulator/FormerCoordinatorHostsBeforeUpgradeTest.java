package io.shardgate.simulator;

import io.shardgate.core.codec.FormatLevels;

/** The coordinators' evidence is that of their probes, because the cluster has no write witnesses. */
class FormerCoordinatorHostsBeforeUpgradeTest extends FormerCoordinatorHostsTest {
    @Override
    int getMaxFormatLevel() {
        return FormatLevels.WRITE_WITNESSES - 1;
    }
}
