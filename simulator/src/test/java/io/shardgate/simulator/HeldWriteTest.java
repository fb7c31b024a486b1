package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.ControlMessage.SwitchoverReady;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A primary checks the deadline of a write after each of its waits. */
class HeldWriteTest {
    private final Scenario scenario = new Scenario(1, 1);

    /** The switchover never completes, so the same primary continues after its hold of 250 ms. */
    @ParameterizedTest
    @CsvSource({"20, TRYAGAIN, initial", "1000, OK, held"})
    void startsAHeldWriteOnlyBeforeItsDeadline(String timeoutMillis, String expectedReply, String expectedValue) {
        scenario.runCommand("SET", "key", "initial");
        scenario.network.dropMessages(Scenario.hasType(SwitchoverReady.class));
        scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.SwitchPrimary(0, ""), TimeUnit.SECONDS.toNanos(5), _ -> {});
        scenario.runUntilSent(Scenario.hasType(SwitchoverReady.class));
        scenario.cutFromCoordinators(scenario.getPrimary(0));

        RouterConnection connection = new RouterConnection(scenario.router);
        List<Reply> replies = new ArrayList<>();
        connection.sendCommand(List.of("MULTIPLEX", "DEADLINES"), _ -> {});
        connection.sendCommand(List.of("CALL", "1", "-1", "0", "", timeoutMillis, "SET", "key", "held"), replies::add);

        assertThat(scenario.awaitFirst(replies).getElement(2).getText()).startsWith(expectedReply);
        assertThat(scenario.runCommand("GET", "key").getText()).isEqualTo(expectedValue);
    }
}
