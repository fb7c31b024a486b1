package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreezePolicyTest {
    private final FreezePolicy policy = new FreezePolicy(50 * MILLISECOND);

    @Test
    void postponesTheFreezeUntilThePeakLatencyHasFallen() {
        assertThat(shouldFreezeDrainedShard(0, 45)).isFalse();
        assertThat(policy.isPostponedByStall()).isTrue();
        assertThat(shouldFreezeDrainedShard(400, 12)).isTrue();
    }

    @Test
    void acceptsAPersistentPeakLatencyAfterSomeSeconds() {
        assertThat(shouldFreezeDrainedShard(0, 45)).isFalse();
        assertThat(shouldFreezeDrainedShard(2_000, 45)).isFalse();
        assertThat(shouldFreezeDrainedShard(3_000, 45)).isTrue();
    }

    @Test
    void neverAcceptsATargetWhosePeakLatencyExceedsTwoFifthsOfTheBudget() {
        assertThat(shouldFreezeDrainedShard(0, 0, 21)).isFalse();
        assertThat(shouldFreezeDrainedShard(10_000, 0, 21)).isFalse();
        assertThat(policy.isPostponedByStall()).isTrue();
        assertThat(shouldFreezeDrainedShard(10_100, 0, 20)).isTrue();
    }

    private boolean shouldFreezeDrainedShard(long nowMillis, long sourcePeakMillis) {
        return shouldFreezeDrainedShard(nowMillis, sourcePeakMillis, 0);
    }

    private boolean shouldFreezeDrainedShard(long nowMillis, long sourcePeakMillis, long targetPeakMillis) {
        return policy.shouldFreeze(
                nowMillis * MILLISECOND,
                7,
                7,
                5 * MILLISECOND,
                sourcePeakMillis * MILLISECOND,
                targetPeakMillis * MILLISECOND);
    }
}
