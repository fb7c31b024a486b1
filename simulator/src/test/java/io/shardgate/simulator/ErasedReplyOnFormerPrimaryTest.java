package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ErasedReplyOnFormerPrimaryTest {
    private final Scenario scenario = new Scenario(1, 1);

    @Test
    void formerPrimaryDoesNotReturnAnErasedReply() {
        List<String> write = List.of("SESSION", "NEW", "REQID", "move", "GETSET", "{ann}:address", "second");
        scenario.runCommand("SET", "{ann}:address", "first");
        assertThat(scenario.runCommand(write.toArray(String[]::new)).getElement(1))
                .hasToString("first");
        scenario.runForMillis(1_000);
        StorageHost formerPrimary = scenario.getPrimary(0);
        RouterHost isolatedRouter = scenario.cluster.getRouters().getLast();
        Set<Host> isolatedHosts = Set.of(formerPrimary, isolatedRouter);
        var _ = scenario.network.holdMessages(
                envelope -> isolatedHosts.contains(envelope.sender()) != isolatedHosts.contains(envelope.receiver()));
        scenario.awaitFailover(formerPrimary);
        assertThat(scenario.runCommand("ERASETAG", "ann")).hasToString("1");

        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(isolatedRouter, write, replies::add);
        scenario.runForMillis(5_000);

        assertThat(replies).as("the replies to a repetition after the erasure").allMatch(Reply::isError);
    }

    @Test
    void repetitionThatWaitsForALateCommitDoesNotGetAnErasedReply() {
        List<String> write = List.of("SESSION", "NEW", "REQID", "move", "GETSET", "{ann}:address", "second");
        scenario.runCommand("SET", "{ann}:address", "first");
        scenario.runForMillis(1_000);
        StorageHost formerPrimary = scenario.getPrimary(0);
        RouterHost isolatedRouter = scenario.cluster.getRouters().getLast();
        Set<Host> isolatedHosts = Set.of(formerPrimary, isolatedRouter);
        Fault heldAcknowledgements = scenario.network.holdMessages(
                Scenario.hasReceiver(formerPrimary).and(Scenario.hasType(Ack.class)));
        RouterConnection.sendSingleCommand(isolatedRouter, write, _ -> {});
        scenario.runForMillis(50);
        var _ = scenario.network.holdMessages(
                envelope -> isolatedHosts.contains(envelope.sender()) != isolatedHosts.contains(envelope.receiver())
                        && !(envelope.message() instanceof Ack));
        scenario.awaitFailover(formerPrimary);
        assertThat(scenario.runCommand("GET", "{ann}:address")).hasToString("second");
        assertThat(scenario.runCommand("ERASETAG", "ann")).hasToString("1");

        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(isolatedRouter, write, replies::add);
        scenario.runForMillis(50);
        heldAcknowledgements.endFault();
        scenario.runForMillis(5_000);

        assertThat(replies).as("the replies to a repetition after the erasure").allMatch(Reply::isError);
    }
}
