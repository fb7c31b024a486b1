package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A primary returns a slow plain write to its router only if a conflicting write has overtaken it. */
class OvertakenWriteTest {
    private static final String LARGE_VALUE = "x".repeat(2_000_000);

    private final Scenario scenario = new Scenario(1, 1);
    private final RouterHost firstRouter = scenario.cluster.getRouters().getLast();
    private final RouterConnection connection = new RouterConnection(firstRouter);
    private final List<Reply> replies = new ArrayList<>();

    @BeforeEach
    void writeInitialValue() {
        connection.sendCommand(List.of("HSET", "world", "tick", "0"), replies::add);
        scenario.awaitFirst(replies);
        replies.clear();
    }

    @Test
    void runsASlowWriteWhileAnotherFieldKeepsChanging() {
        assertThat(writeDuringUpdates("tick")).isEqualTo("1");
    }

    @Test
    void doesNotReturnASlowWriteThatAnotherFieldHasOvertaken() {
        List<Envelope> refusals =
                scenario.recordMessages(Scenario.hasType(DataRefusal.class).and(Scenario.hasReceiver(firstRouter)));

        writeDuringUpdates("tick");

        assertThat(refusals).isEmpty();
    }

    @Test
    void runsASlowWriteWhileItsFieldKeepsChanging() {
        assertThat(writeDuringUpdates("region")).isEqualTo("0");
    }

    /** The router is paused, so the primary does not learn of the close. */
    @ParameterizedTest
    @CsvSource({
        "HSET world region, HINCRBY world region 2, HGET world region, 2",
        "HSET world region, HMSET world tick 1 region 2, HGET world region, 2",
        "HSET world region, DEL world, EXISTS world, 0",
        "SET world, HSET world tick 2, TYPE world, hash",
        "SET world, SET world 2, GET world, 2"
    })
    void keepsAConflictingWriteAfterAClose(String olderWrite, String newerWrite, String read, String expectedReply) {
        Fault stall = startSlowWrite(olderWrite);
        firstRouter.setPaused(true);
        connection.closeConnection();

        RouterConnection.sendSingleCommand(scenario.router, List.of(newerWrite.split(" ")), replies::add);
        scenario.runForMillis(100);
        stall.endFault();
        scenario.runForMillis(500);
        firstRouter.setPaused(false);
        scenario.runForMillis(2_000);

        assertThat(scenario.runCommand(read.split(" ")).getText()).isEqualTo(expectedReply);
    }

    private String writeDuringUpdates(String updatedField) {
        startSlowWrite("HSET world region").endFault();
        for (int index = 0; index < 2_000 && replies.isEmpty(); index++) {
            List<String> update = List.of("HSET", "world", updatedField, Integer.toString(index));
            RouterConnection.sendSingleCommand(scenario.router, update, _ -> {});
            scenario.runForMillis(2);
        }
        return replies.getFirst().getText();
    }

    private Fault startSlowWrite(String commandPrefix) {
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.WRITE);
        connection.sendCommand(List.of((commandPrefix + " " + LARGE_VALUE).split(" ")), replies::add);
        scenario.runForMillis(700);
        return stall;
    }
}
