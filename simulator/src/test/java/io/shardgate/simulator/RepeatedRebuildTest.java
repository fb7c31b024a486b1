package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copy of one of three shards outlasts the log that the primary retains for a follower. */
class RepeatedRebuildTest {
    private final Scenario scenario = DamageScenario.createScenario(1, 3, ScrubSettings.DEFAULT);
    private final DamageScenario damage = new DamageScenario(scenario);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rebuildDoesNotRepeatWhileAPeerStaysDamagedInMostShards(boolean isBlank) {
        StorageHost peer = scenario.getSyncFollower(0);
        StorageHost member = scenario.getAsyncFollower(0);
        DiskImage oldImage = member.getImage().createCopy();
        IntStream.range(0, 3).forEach(this::submitDeposits);
        member.replaceImage(isBlank ? new DiskImage() : oldImage);
        damage.damageShardAndHoldRepair(peer, 0);
        damage.damageShardAndHoldRepair(peer, 1);
        Fault copyHold = damage.holdCopies(member, 1);
        member.startProcess();
        scenario.runForMillis(3_000);
        List<Envelope> snapshots = scenario.recordMessages(Scenario.hasReceiver(member)
                .and(envelope -> envelope.message() instanceof ReplicationMessage.FollowReply reply
                        && reply.snapshot() != null));

        submitDeposits(2);
        copyHold.endFault();
        scenario.runForMillis(10_000);

        assertThat(snapshots).as("the snapshots after the first").isEmpty();
    }

    private void submitDeposits(int shardId) {
        for (int index = 0; index < 100; index++) {
            scenario.completeWrite(scenario.createDeposit(
                    scenario.players.getShardPlayers(shardId).getFirst()));
            scenario.runForMillis(20);
        }
    }
}
