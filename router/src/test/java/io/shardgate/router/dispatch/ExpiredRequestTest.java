package io.shardgate.router.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.CallResult.Status;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A responsive node refuses a request that has waited in one of its queues, as behind the first large commands of a process. */
class ExpiredRequestTest {
    private final RouterFixture fixture = new RouterFixture();

    @ParameterizedTest
    @CsvSource({"GET b, EXPIRED", "GET b, DISK_BUSY", "SET b 1, DISK_BUSY"})
    void isSentAgainWhileFewRequestsWaitForItsGroup(String command, RefusalReason reason) {
        fixture.submitCommand(command);

        refuseAfterMillis(fixture.takeOnlyRequest(), reason, 500);

        assertThat(fixture.results).isEmpty();
        fixture.sendReply(fixture.takeOnlyRequest(), "+OK\r\n", 1);
        assertThat(fixture.listStatuses()).containsExactly(Status.EXECUTED);
    }

    @Test
    void isShedWhileManyRequestsWaitForItsGroup() {
        for (int index = 0; index < 128; index++) {
            fixture.submitCommand("GET b");
        }

        refuseAfterMillis(fixture.takeRequests().getFirst(), RefusalReason.EXPIRED, 500);

        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
    }

    @ParameterizedTest
    @CsvSource({"DISK_BUSY, 0", "EXPIRED, 800"})
    void writeIsShedByAFullQueueOrInTheSecondHalfOfItsTimeout(RefusalReason reason, int waitMillis) {
        fixture.submitCommand("SET b 1");

        refuseAfterMillis(fixture.takeOnlyRequest(), reason, waitMillis);

        assertThat(fixture.listStatuses()).containsExactly(Status.TRYAGAIN);
    }

    private void refuseAfterMillis(SentMessage<DataRequest> request, RefusalReason reason, int waitMillis) {
        RouteReply route = new RouteReply(
                RouterFixture.CLUSTER_ID, RouterFixture.INITIAL_MAP.groups().getFirst());
        for (int elapsedMillis = 0; elapsedMillis < waitMillis; elapsedMillis += 20) {
            fixture.environment.advanceMillis(20);
            for (String address : new String[] {"a0", "a1", "a2"}) {
                fixture.deliverMessage(address, route);
            }
        }
        fixture.sendRefusal(request, reason);
        fixture.environment.advanceMillis(5);
    }
}
