package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** At format level 4, the metadata has no record of a split's requested switch. */
class PinBeforeUpgradeTest extends SplitFixture {
    PinBeforeUpgradeTest() {
        super(FormatLevels.TRANSACTIONS);
    }

    @Test
    @ExpectedFailure("the shard IDs after the pin")
    void pinPreventsTheSplitWhoseSwitchAFormerCoordinatorHasRequested() {
        pinShardAfterSwitchRequestOfFormerCoordinator();

        assertThat(fetchShardIds()).as("the shard IDs after the pin").containsExactly(0);
    }
}
