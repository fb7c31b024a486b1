package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A version guard or a cancellation keeps a delayed write from replacing a newer one, however long the delay. */
class LateWriteFenceTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final RouterHost delayedRouter = scenario.cluster.getRouters().getLast();
    private final List<Reply> replies = new ArrayList<>();

    @BeforeEach
    void writeInitialValue() {
        scenario.runCommand("SET", "save", "initial");
    }

    @Test
    void unguardedWriteReplacesTheNewerValue() {
        sendDelayedWrite("SET", "save", "old");

        assertThat(readValueAfterNewerWrite()).isEqualTo("old");
    }

    @Test
    void versionGuardKeepsTheNewerValue() {
        String version = scenario.runCommand("KEYVERSION", "save").getText();
        sendDelayedWrite("TXN", "3", "REQUIREVERSION", "save", version, "3", "SET", "save", "old");

        assertThat(readValueAfterNewerWrite()).isEqualTo("new");
        assertThat(replies.getFirst().getElement(0).getText()).isEqualTo("0");
    }

    @Test
    void cancellationKeepsTheNewerValue() {
        sendDelayedWrite("SESSION", "NEW", "REQID", "save-1", "SET", "save", "old");
        assertThat(scenario.runCommand("CANCELREQUEST", "save", "save-1").getText())
                .isEqualTo("1");

        assertThat(readValueAfterNewerWrite()).isEqualTo("new");
    }

    private void sendDelayedWrite(String... command) {
        delayedRouter.setPaused(true);
        new RouterConnection(delayedRouter).sendCommand(List.of(command), replies::add);
        scenario.runForMillis(100);
    }

    private String readValueAfterNewerWrite() {
        assertThat(scenario.runCommand("SET", "save", "new").getText()).isEqualTo("OK");
        delayedRouter.setPaused(false);
        scenario.awaitFirst(replies);
        return scenario.runCommand("GET", "save").getText();
    }
}
