package io.shardgate.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.testing.FakeEnvironment;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bounds the messages that one router adds to a slow group, because hundreds of routers do the same. */
class SlowGroupTest {
    private final RouterFixture fixture = new RouterFixture();
    private final FakeEnvironment environment = fixture.environment;

    @Test
    void probesOnceASecondForWaitingWrites() {
        for (int i = 0; i < 100; i++) {
            fixture.submitCommand("INCR b");
        }
        assertThat(answerProbes(1_400, 0)).containsExactly("a0", "a1", "a2", "a0", "a1", "a2");
    }

    @Test
    void probesOftenWhileManyCallsArrive() {
        assertThat(answerProbes(1_100, 1)).filteredOn("a1"::equals).hasSizeBetween(45, 55);
    }

    @Test
    void repeatsAnUnansweredProbeOnlyTwiceASecond() {
        for (int elapsedMillis = 0; elapsedMillis < 1_000; elapsedMillis++) {
            fixture.submitCommand("INCR b");
            environment.advanceMillis(1);
        }
        assertThat(environment.takeMessages(RouteRequest.class))
                .extracting(SentMessage::address)
                .containsExactly("a0", "a1", "a2", "a0", "a1", "a2");
    }

    @Test
    void sendsReadsOnceWhileEveryMemberIsSlow() {
        assertThat(runReadWithLatency(280)).isEqualTo(3);
        for (int i = 0; i < 20; i++) {
            environment.advanceMillis(1_000);
            assertThat(runReadWithLatency(280)).isEqualTo(1);
        }
        assertThat(fixture.listStatuses()).hasSize(21).containsOnly(Status.EXECUTED);

        environment.advanceMillis(3_000);
        assertThat(runReadWithLatency(130)).isEqualTo(2);
    }

    @Test
    void keepsTheShortTimeoutIfTheResendIsAnsweredFirst() {
        for (int i = 0; i < 3; i++) {
            fixture.submitCommand("GET b");
            var abandonedSend = fixture.takeOnlyRequest();
            environment.advanceMillis(130);
            fixture.sendReply(fixture.takeOnlyRequest(), "_\r\n", 1);
            fixture.sendReply(abandonedSend, "_\r\n", 1);
        }
        assertThat(fixture.listStatuses()).hasSize(3).containsOnly(Status.EXECUTED);
    }

    /** Answers the sends of one read in order after {@code latencyMillis}, and returns their number. */
    private int runReadWithLatency(int latencyMillis) {
        fixture.submitCommand("GET b");
        environment.advanceMillis(latencyMillis);
        var sends = fixture.takeRequests();
        sends.forEach(send -> fixture.sendReply(send, "_\r\n", 1));
        return sends.size();
    }

    /** Leaves all writes unanswered, and returns the addresses that were probed. */
    private List<String> answerProbes(int durationMillis, int writesPerMilli) {
        RouteReply reply = new RouteReply(
                RouterFixture.CLUSTER_ID, RouterFixture.INITIAL_MAP.groups().getFirst());
        List<String> addresses = new ArrayList<>();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            for (int i = 0; i < writesPerMilli; i++) {
                fixture.submitCommand("INCR b");
            }
            environment.advanceMillis(1);
            for (var probe : environment.takeMessages(RouteRequest.class)) {
                addresses.add(probe.address());
                fixture.deliverMessage(probe.address(), reply);
            }
        }
        return addresses;
    }
}
