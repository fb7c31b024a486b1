package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginBacklogTest {
    /** The router answers the first login only, and each purchase with the timeout that it carried. */
    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // These logins are never answered.
    void sendsPurchasesWithTheirDeadlineBesideMoreLoginsThanTheInFlightLimit() throws IOException {
        try (FakeRouter router = new FakeRouter(LoginBacklogTest::answerCall);
                ShardgateClient client = ShardgateClient.connectToCluster(
                        new ClientSettings(List.of(router.getAddress())).setMaxInFlightCount(4_000))) {
            Session session = client.createSession();
            session.executeCommand(Commands.getValue("{first}:inventory"));
            for (int batchIndex = 0; batchIndex < 50; batchIndex++) {
                for (int index = 0; index < 100; index++) {
                    session.submitCommand(Commands.getValue("{p" + index + "}:inventory"));
                }
                assertThat(session.executeCommand(Commands.incrementValue("gold", 1)))
                        .isBetween(1L, 10_000L);
            }
        }
    }

    private static void answerCall(FakeRouter.ReceivedCall call) {
        if (call.getCommand().equals("GET {first}:inventory")) {
            call.sendReply(1, "$1000000\r\n" + "x".repeat(1_000_000));
        } else if (call.getCommand().startsWith("INCRBY")) {
            call.sendReply(1, ":" + call.arguments().get(5));
        }
    }
}
