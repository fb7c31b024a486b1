package io.shardgate.coordinator.admin;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.RecordingPeer;
import io.shardgate.core.admin.ProcessStatus;
import io.shardgate.core.message.MapMessage.RouterHeartbeat;
import io.shardgate.core.runtime.Peer;
import org.junit.jupiter.api.Test;

class RouterRegistryTest {
    private long nowNanos;
    private final RouterRegistry registry = new RouterRegistry(() -> nowNanos);

    @Test
    void killedRouterIsAProblemForOneHourAndStoppedRouterIsNone() {
        registry.handleDisconnect(sendHeartbeat("killed", false));
        registry.handleDisconnect(sendHeartbeat("stopped", true));

        nowNanos = MINUTES.toNanos(59);
        sendHeartbeat("running", false);
        assertThat(registry.listRouters())
                .containsExactly(
                        new ProcessStatus("killed", false, "", "0.5.0"),
                        new ProcessStatus("running", true, "", "0.5.0"),
                        new ProcessStatus("stopped", false, "", "0.5.0"));
        assertThat(registry.listProblems()).containsExactly("router killed is down; its last heartbeat was 3540 s ago");

        nowNanos = MINUTES.toNanos(60);
        sendHeartbeat("running", false);
        assertThat(registry.listRouters()).containsExactly(new ProcessStatus("running", true, "", "0.5.0"));
        assertThat(registry.listProblems()).isEmpty();
    }

    @Test
    void pausedRouterIsDownUntilItsSuccessorReports() {
        Peer formerConnection = sendHeartbeat("a", false);
        nowNanos = SECONDS.toNanos(4);
        assertThat(registry.listProblems()).isEmpty();
        nowNanos = SECONDS.toNanos(5);
        assertThat(registry.listProblems()).hasSize(1);

        sendHeartbeat("a", false);
        registry.handleDisconnect(formerConnection);
        assertThat(registry.listProblems()).isEmpty();
    }

    @Test
    void listsTheProblemOfARouterUntilItEnds() {
        registry.handleHeartbeat(
                new RecordingPeer(), new RouterHeartbeat("a", false, "its users file is invalid", "0.5.0"));
        assertThat(registry.listProblems()).containsExactly("router a: its users file is invalid");

        sendHeartbeat("a", false);
        assertThat(registry.listProblems()).isEmpty();
    }

    private Peer sendHeartbeat(String routerId, boolean isStopping) {
        Peer connection = new RecordingPeer();
        registry.handleHeartbeat(connection, new RouterHeartbeat(routerId, isStopping, "", "0.5.0"));
        return connection;
    }
}
