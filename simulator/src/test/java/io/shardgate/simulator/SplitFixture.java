package io.shardgate.simulator;

import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import java.util.List;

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
