package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitPipelineTest {
    private final Scenario scenario = new Scenario(1, 2);
    private final StorageHost primary = scenario.getPrimary(0);

    @Test
    void writeDoesNotWaitForTheRoundTripOfThePreviousOne() {
        scenario.network.delayLinks(
                (sender, receiver) -> sender instanceof StorageHost && receiver.equals(primary), 100 * MILLISECOND);
        List<Message> firstAnswers = startWrite();
        scenario.runForMillis(20);
        List<Message> secondAnswers = startWrite();

        scenario.runForMillis(130);

        assertThat(firstAnswers).singleElement().isInstanceOf(DataReply.class);
        assertThat(secondAnswers).singleElement().isInstanceOf(DataReply.class);
    }

    @Test
    void submitsFourBatchesWithoutAnAcknowledgementAndAnswersNone() {
        List<Envelope> appends = scenario.recordMessages(hasType(Append.class)
                .and(hasReceiver(scenario.getSyncFollower(0)))
                .and(envelope -> !((Append) envelope.message()).entries().isEmpty()));
        var heldAcks = scenario.network.holdMessages(hasType(Ack.class));
        List<List<Message>> answers = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            answers.add(startWrite());
            scenario.runForMillis(20);
        }
        assertThat(appends).hasSize(4);
        assertThat(answers).allMatch(List::isEmpty);

        heldAcks.endFault();
        scenario.runForMillis(50);

        assertThat(appends).hasSize(5);
        assertThat(answers)
                .allSatisfy(answer -> assertThat(answer).singleElement().isInstanceOf(DataReply.class));
    }

    private List<Message> startWrite() {
        return scenario.probeWrite(primary, 1, primary.getStatus().term());
    }
}
