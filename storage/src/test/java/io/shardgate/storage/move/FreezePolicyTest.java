package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.storage.move.FreezePolicy.Latencies;
import org.junit.jupiter.api.Test;

class FreezePolicyTest {
    private final FreezePolicy policy = new FreezePolicy(50 * MILLISECOND);

    @Test
    void postponesTheFreezeUntilThePeakLatencyHasFallen() {
        assertThat(shouldFreezeDrainedShard(0, 45)).isFalse();
        assertThat(policy.describeBlocker()).contains("45.0 ms on the source");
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
        assertThat(policy.describeBlocker()).contains("21.0 ms on the target");
        assertThat(shouldFreezeDrainedShard(10_100, 0, 20)).isTrue();
    }

    @Test
    void excludesTheMedianCommitTimeOfTheSource() {
        Latencies slowSource = new Latencies(0, 60 * MILLISECOND, 65 * MILLISECOND, MILLISECOND, MILLISECOND);

        assertThat(shouldFreeze(0, 7, 7, slowSource)).isTrue();
        assertThat(policy.describeMiss(110 * MILLISECOND)).isEmpty();
    }

    @Test
    void excludesTheRoundTripFromTheDrainTime() {
        Latencies distant = new Latencies(80 * MILLISECOND, MILLISECOND, MILLISECOND, MILLISECOND, MILLISECOND);

        assertThat(shouldFreeze(0, 700, 0, distant)).isFalse();
        assertThat(shouldFreeze(100, 1500, 700, distant)).isFalse();
        assertThat(policy.describeBlocker()).startsWith("a drain of 20.0 ms beyond the round trip");
        assertThat(shouldFreeze(150, 1900, 1200, distant)).isFalse();
        assertThat(shouldFreeze(182, 2200, 1500, distant)).isTrue();
        assertThat(policy.describeMiss(131 * MILLISECOND)).isEmpty();
        assertThat(policy.describeMiss(132 * MILLISECOND)).startsWith("the freeze of 132.0 ms, less 81.0 ms");
    }

    private boolean shouldFreezeDrainedShard(long nowMillis, long sourcePeakMillis) {
        return shouldFreezeDrainedShard(nowMillis, sourcePeakMillis, 0);
    }

    private boolean shouldFreezeDrainedShard(long nowMillis, long sourcePeakMillis, long targetPeakMillis) {
        return shouldFreeze(
                nowMillis,
                7,
                7,
                new Latencies(0, 0, sourcePeakMillis * MILLISECOND, 0, targetPeakMillis * MILLISECOND));
    }

    private boolean shouldFreeze(long nowMillis, long committedSequence, long importedSequence, Latencies latencies) {
        return policy.recordProgress(nowMillis * MILLISECOND, committedSequence, importedSequence, latencies)
                && policy.shouldFreeze(nowMillis * MILLISECOND);
    }
}
