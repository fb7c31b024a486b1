package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.storage.log.ControlEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After {@code WRONGTYPE}, no lagging member of another group answers the session's old token, as a stale router would send it. */
class ErrorSequenceMoveTest {
    private final Scenario scenario = new Scenario(3, 1);
    private final String token = scenario.runCommand("SESSION", "NEW", "REQID", "a", "SET", "k", "1")
            .getElement(0)
            .getText();

    @Test
    void formerOwnerLearnsTheFloor() {
        StorageHost follower = stopFollower(0);
        scenario.completeMove(0, 1);
        assertErrorExcludes(follower);
    }

    @Test
    void formerOwnerLearnsTheFloorFromARouterThatStartedAfterTwoMoves() {
        StorageHost follower = stopFollower(0);
        scenario.completeMove(0, 1);
        scenario.completeMove(0, 2);
        scenario.router.killProcess();
        scenario.router.startProcess();
        scenario.runUntil(() -> scenario.router.getRouter().isReady());
        assertErrorExcludes(follower);
    }

    @Test
    void formerOwnerLearnsTheFloorAfterAnEarlierErrorHasFoundNoStore() {
        scenario.completeMove(0, 1);
        scenario.runForMillis(1_000);
        scenario.runCommand("HSET", "other", "field", "1");
        assertThat(scenario.runCommand("SESSION", token, "GET", "other").getText())
                .contains(" token=");
        StorageHost follower = stopFollower(1);
        scenario.completeMove(0, 2);
        assertErrorExcludes(follower);
    }

    @Test
    void formerOwnerOfTheParentLearnsTheFloor() {
        StorageHost follower = stopFollower(0);
        scenario.completeMove(0, 1);
        scenario.completeSplit(0);
        assertErrorExcludes(follower);
    }

    @Test
    void targetOfARunningMoveLearnsTheFloor() {
        List<Envelope> imports = scenario.recordMessages(hasType(ControlEntry.MoveInBegin.class));
        // The source then cannot finish the move.
        scenario.network.holdMessages(hasType(ImportStatus.class).and(_ -> !imports.isEmpty()));
        scenario.startMove(0, 1);
        scenario.awaitFirst(imports);
        scenario.runForMillis(100);
        StorageHost follower = stopFollower(1);
        assertErrorExcludes(follower);
        assertThat(scenario.fetchShard(0).groupId()).isZero();
    }

    @Test
    void errorsReachOnlyTheOwnerOnceTheOtherStoresAreGone() {
        scenario.completeMove(0, 1);
        scenario.runForMillis(1_000);
        causeError();
        List<Envelope> floors =
                scenario.recordMessages(envelope -> envelope.message() instanceof Ping ping && ping.floor() != null);

        assertThat(scenario.runCommand("SESSION", token, "GET", "k").getText()).contains(" token=");

        assertThat(floors)
                .map(envelope -> ((StorageHost) envelope.receiver()).getGroupId())
                .containsExactly(1, 1, 1);
    }

    private StorageHost stopFollower(int groupId) {
        scenario.runForMillis(100);
        StorageHost follower = scenario.getAsyncFollower(groupId);
        scenario.network.holdMessages(hasType(Append.class).and(hasReceiver(follower)));
        return follower;
    }

    private void causeError() {
        scenario.runCommand("TXN", "2", "DEL", "k", "4", "HSET", "k", "field", "1");
        assertThat(scenario.runCommand("SESSION", token, "REQID", "b", "INCR", "k")
                        .getText())
                .matches("WRONGTYPE .* token=\\S+");
    }

    private void assertErrorExcludes(StorageHost follower) {
        assertThat(readOldToken(follower)).singleElement().isInstanceOf(DataReply.class);
        causeError();
        assertThat(readOldToken(follower)).noneMatch(DataReply.class::isInstance);
    }

    /** The generation is above each one that {@code follower} knows, so that it does not refuse the route. */
    private List<Message> readOldToken(StorageHost follower) {
        List<Message> answers = scenario.sendProbe(
                follower,
                new DataRequest(
                        1,
                        scenario.router.getRouter().getClusterId(),
                        0,
                        9,
                        1,
                        RecoveryFixture.getSequence(token),
                        false,
                        null,
                        new byte[][] {"TYPE".getBytes(US_ASCII), "k".getBytes(US_ASCII)}));
        scenario.runForMillis(100);
        return answers;
    }
}
