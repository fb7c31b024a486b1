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

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void everyExpiredKeyIsAbsentIfItsSpaceReturns() {
        fillGroup();

        scenario.runForMillis(90_000);

        assertEveryKeyIsAbsent();
    }

    @Test
    void everyExpiredKeyIsAbsentIfThePrimaryBecomesFullAfterItsFollowers() {
        long freeBytes = fillGroup();
        FullVolumes.keepFreeBytes(scenario, 2 * freeBytes, 2_000);
        List<StorageHost> followers = List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0));
        FullVolumes.keepFreeBytes(scenario, followers, freeBytes, 2_000);
        FullVolumes.keepFreeBytes(scenario, freeBytes, 2_000);

        scenario.runForMillis(90_000);

        assertEveryKeyIsAbsent();
    }

    @Test
    @ExpectedFailure("NOSPACE")
    void everyExpiredKeyIsAbsentIfAnotherProgramTakesItsSpace() {
        expireKeysInFullGroup();

        assertEveryKeyIsAbsent();
    }

    private void assertEveryKeyIsAbsent() {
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

    private void expireKeysInFullGroup() {
        FullVolumes.keepFreeBytes(scenario, fillGroup() - 15_000, 20_000);
    }

    /** The group refuses deletions before the keys expire. Returns the free bytes of each member. */
    private long fillGroup() {
        String steps = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> " 5 SET " + formatKey(index) + " value PX 60000")
                .collect(Collectors.joining());
        assertThat(scenario.runCommand(("TXN" + steps).split(" ")).getElement(0))
                .hasToString("1");
        return FullVolumes.fillUntilDeletionsAreRefused(scenario, "absent");
    }

    private static String formatKey(int index) {
        return "{player}:lease:" + index;
    }
}
