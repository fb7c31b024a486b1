package io.shardgate.simulator;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.AdminMessage;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.function.Predicate;

/** A cluster of two groups and one root shard, with a key in each half of that shard. */
abstract class SplitFixture extends RecoveryFixture {
    static final int LOWER_ID = ShardIds.getChildId(0, 0);
    static final int UPPER_ID = ShardIds.getChildId(0, 1);

    /** In slot 3,300. */
    static final String LOWER_KEY = "{b}";

    /** In slot 15,495. */
    static final String UPPER_KEY = "{a}";

    private int writeCount;

    SplitFixture() {
        super(2, 1);
    }

    /** Delivers a deposed coordinator's request for the switch of shard 0 after its successor has pinned that shard. */
    final void pinShardAfterSwitchRequestOfFormerCoordinator() {
        Predicate<Envelope> isSwitchRequest =
                envelope -> envelope.message() instanceof ControlMessage.SplitRequest request && request.isSwitchDue();
        Host former = scenario.getElectedCoordinator();
        // The first delivery makes the members prepare the children again.
        Fault repetition = scenario.network.replayMessages(isSwitchRequest);
        Fault switchDelay = scenario.network.holdMessages(isSwitchRequest);
        scenario.cluster.runCommand(new AdminCommand.SetBalancer(true), AdminResult.Balancer.class);
        scenario.runUntilSent(isSwitchRequest);
        scenario.cluster.runCommand(new AdminCommand.SetBalancer(false), AdminResult.Balancer.class);
        scenario.network.dropMessages(Scenario.hasType(AdminMessage.class).and(Scenario.hasReceiver(former)));
        scenario.cluster.getMetadata().deposeLeader(20 * Durations.SECOND);

        scenario.cluster.runCommand(new AdminCommand.PinShard(0), AdminResult.Done.class);
        switchDelay.endFault();
        scenario.runForMillis(300);
        repetition.endFault();
        scenario.runForMillis(30_000);
    }

    /** Returns the new token. */
    final String incrementKey(String token, String counterKey) {
        return scenario.runCommand("SESSION", token, "REQID", "write-" + writeCount++, "INCR", counterKey)
                .getElement(0)
                .getText();
    }

    final Reply readKey(String token, String counterKey) {
        return scenario.runCommand("SESSION", token, "GET", counterKey);
    }

    final List<Integer> fetchShardIds() {
        return scenario.cluster.fetchStatus().shards().stream()
                .map(ClusterStatus.ShardStatus::shardId)
                .toList();
    }

    /** Behaves as a session of the Java client of release 0.2.0, which keeps the highest sequence of a root shard. */
    final class ReleasedSession {
        private long sequence = SessionToken.NO_SEQUENCE;

        Reply runCall(String commandName, String counterKey) {
            RouterConnection connection = new RouterConnection(scenario.router);
            connection.sendCommand(List.of("MULTIPLEX", "POOLS"), _ -> {});
            List<String> call = List.of(
                    "CALL", "1", Long.toString(sequence), "0", "write-" + writeCount++, commandName, counterKey);
            Reply reply = scenario.awaitResult(callback -> connection.sendCommand(call, callback));
            sequence = reply.getElement(2).hasErrorPrefix("BADTOKEN")
                    ? SessionToken.NO_SEQUENCE
                    : Math.max(sequence, Long.parseLong(reply.getElement(1).getText()));
            return reply.getElement(2);
        }
    }
}
