package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import org.junit.jupiter.api.Test;

/** Each member that gets a read runs it to its end, so the resends of a long one delay the next on all members. */
class LongReadResendTest {
    private static final String DRAW = "HRANDFIELD b 900000";
    private static final int REPLY_BYTES = 5 << 20;
    private static final RouterSettings SETTINGS = RouterSettings.createDefault(RouterFixture.COORDINATORS);

    @Test
    void responsiveMemberGetsSeveralSecondsForAReadWithALargeReply() {
        RouterFixture fixture = new RouterFixture(SETTINGS);
        sendSecondDraw(fixture, REPLY_BYTES);

        assertThat(fixture.answerProbesForMillis(4_500)).isEmpty();
        assertThat(fixture.answerProbesForMillis(350))
                .extracting(SentMessage::address)
                .containsExactly("a2");
    }

    @Test
    void silentMemberLosesAReadWithALargeReplyAtOnce() {
        RouterFixture fixture = new RouterFixture(SETTINGS);
        sendSecondDraw(fixture, REPLY_BYTES);

        fixture.environment.advanceMillis(130);

        assertThat(fixture.takeRequests()).hasSize(1);
    }

    @Test
    void readWithASmallerReplyIsResentEarly() {
        RouterFixture fixture = new RouterFixture(SETTINGS);
        sendSecondDraw(fixture, 1 << 20);

        assertThat(fixture.answerProbesForMillis(650)).hasSize(1);
    }

    @Test
    void readWithAShortTimeoutIsResentEarly() {
        RouterFixture fixture = new RouterFixture(SETTINGS.withOrderedTimeout(5_000));
        sendSecondDraw(fixture, REPLY_BYTES);

        assertThat(fixture.answerProbesForMillis(650)).hasSize(1);
    }

    /** The router predicts the second draw's reply from the first one, which has {@code replyBytes}. */
    private static void sendSecondDraw(RouterFixture fixture, int replyBytes) {
        RecordingClient client = new RecordingClient(fixture.router, new CreditPool(96 << 20));
        client.sendCommands(DRAW);
        String reply = "*1\r\n$" + replyBytes + "\r\n" + "f".repeat(replyBytes) + "\r\n";
        fixture.sendReply(fixture.takeOnlyRequest(), reply, 1);
        fixture.environment.advanceMillis(10);
        client.serviceConnection();
        assertThat(client.takeOutput().length()).isEqualTo(reply.length());
        client.sendCommands(DRAW);
        assertThat(fixture.takeOnlyRequest().address())
                .as("the member that answers probes")
                .isEqualTo("a1");
    }
}
