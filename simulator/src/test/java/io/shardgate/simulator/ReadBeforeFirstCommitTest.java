package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.workload.Player;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.TermBegin;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new primary cannot commit, and does not know that its last entries have committed under its predecessor. */
class ReadBeforeFirstCommitTest {
    private final Scenario scenario = new Scenario(2, 4);
    private final StorageHost primary = scenario.getPrimary(0);

    @Test
    void onlyAShardWithoutSuchAnEntryIsRead() {
        int idleShardId = scenario.cluster.fetchStatus().shards().stream()
                .filter(shard -> shard.groupId() == 0 && shard.shardId() != 0)
                .findFirst()
                .orElseThrow()
                .shardId();
        Player idlePlayer = scenario.players.getShardPlayers(idleShardId).getFirst();
        scenario.completeWrite(scenario.createDeposit(idlePlayer));
        dropCommitsAfter(primary.getStatus().commitIndex());
        scenario.submitDeposit();

        Fault stall = failOverWithoutCommit();

        assertThat(scenario.readGold(idlePlayer)).isEqualTo(100);
        assertNoFreshRead();
        stall.endFault();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void shardThatWasHandedOffIsNotRead() {
        scenario.submitDeposit();
        List<Envelope> handoffs = scenario.recordMessages(hasType(Handoff.class));
        scenario.startMove(0, 1);
        scenario.awaitFirst(handoffs);
        dropCommitsAfter(primary.getStatus().commitIndex());
        scenario.submitDeposit();

        failOverWithoutCommit();

        assertNoFreshRead();
    }

    private void dropCommitsAfter(long index) {
        scenario.network.dropMessages(hasSender(primary)
                .and(envelope -> envelope.message() instanceof Append append && append.commitIndex() > index));
    }

    private Fault failOverWithoutCommit() {
        primary.killProcess();
        return scenario.runUntilSent(
                        hasType(TermBegin.class).and(hasReceiver(primary).negate()))
                .receiver()
                .getProcess()
                .stallLane(WorkerLane.LOG);
    }

    private void assertNoFreshRead() {
        scenario.runForMillis(2_000);
        List<List<Message>> answers = scenario.cluster.getGroupHosts(0).stream()
                .filter(StorageHost::isRunning)
                .map(scenario::probeFreshRead)
                .toList();
        scenario.runForMillis(4_000);
        assertThat(answers)
                .allSatisfy(messages -> assertThat(messages).isNotEmpty().noneMatch(DataReply.class::isInstance));
        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }
}
