package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.RecoveryMessage.HoldingsRequest;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

class MovedStoreReportTest extends RecoveryFixture {
    MovedStoreReportTest() {
        super(2, 1);
    }

    @Test
    void reportCountsTheLoggedWritesBeforeTheEndOfTheMove() {
        StorageHost follower = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(follower);
        long sequence = getSequence(incrementCounter());
        scenario.completeMove(0, 1);
        scenario.runForMillis(100);
        long endIndex = scenario.getPrimary(0).getImage().getLastLogIndex();
        lag.endFault();
        scenario.runUntilSent(Scenario.hasSender(follower)
                .and(envelope -> envelope.message() instanceof Ack ack && ack.durableIndex() >= endIndex));
        follower.cutPower();
        loseOtherDisks(follower, () -> {});

        Holdings holdings =
                (Holdings) scenario.awaitFirst(scenario.sendProbe(follower, new HoldingsRequest(1, true, List.of())));

        assertThat(holdings.stores()).singleElement().satisfies(store -> {
            assertThat(store.committedSequence()).isLessThan(sequence);
            assertThat(store.sequence()).isEqualTo(sequence);
            assertThat(store.lastUseIndex()).isStrictlyBetween(holdings.commitIndex(), endIndex);
        });
    }
}
