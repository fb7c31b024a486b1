package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More keys expire in a full group than its reserve lets it delete. */
class ExpiryInFullGroupTest {
    private static final int KEY_COUNT = 1_000;
    private static final long VOLUME_BYTES = 8_000_000;

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    @ExpectedFailure("NOSPACE")
    void everyExpiredKeyIsAbsent() {
        expireKeysInFullGroup();

        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(scenario.runCommand("GET", formatKey(index))).hasToString("null");
        }
    }

    @Test
    void followerWithASlowClockReturnsNoExpiredKey() {
        StorageHost follower = scenario.getAsyncFollower(0);
        follower.killProcess();
        follower.setClockOffsetMillis(-600_000);
        follower.startProcess();
        scenario.runForMillis(5_000);
        scenario.cluster.waitUntilHealthy();
        expireKeysInFullGroup();

        long clusterId = scenario.router.getRouter().getClusterId();
        List<Message> answers = new ArrayList<>();
        for (int index = 0; index < KEY_COUNT; index += 50) {
            byte[][] arguments = {"GET".getBytes(UTF_8), formatKey(index).getBytes(UTF_8)};
            DataRequest tokenRead =
                    new DataRequest(1, clusterId, 0, 1, follower.getStatus().term(), 0, false, null, arguments);
            answers.add(scenario.awaitFirst(scenario.sendProbe(follower, tokenRead)));
        }

        assertThat(answers)
                .as("the values of expired keys from the follower")
                .noneMatch(answer -> answer instanceof DataReply reply
                        && !Reply.parseReply(reply.reply()).isNull());
    }

    /** The free space shrinks until the group refuses deletions, which it does before the keys expire. */
    private void expireKeysInFullGroup() {
        String steps = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> " 5 SET " + formatKey(index) + " value PX 60000")
                .collect(Collectors.joining());
        assertThat(scenario.runCommand(("TXN" + steps).split(" ")).getElement(0))
                .hasToString("1");
        long freeBytes = 500_000;
        for (int step = 0; step < 350; step++) {
            freeBytes -= scenario.runCommand("DEL", "absent").isError() ? 0 : 5_000;
            for (StorageHost host : scenario.cluster.getGroupHosts(0)) {
                host.setVolumeBytes(VOLUME_BYTES);
                host.setForeignBytes(VOLUME_BYTES - freeBytes - host.getImage().getUsedBytes());
            }
            scenario.runForMillis(200);
        }
    }

    private static String formatKey(int index) {
        return "{player}:lease:" + index;
    }
}
