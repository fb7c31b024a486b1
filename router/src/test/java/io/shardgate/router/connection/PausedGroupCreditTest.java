package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.Priority;
import io.shardgate.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Group 0, with the hash tag "b", never answers. Its waiting commands must leave memory for the reads of group 1. */
class PausedGroupCreditTest {
    private static final String READ_DESCRIPTION = "the answered reads of the healthy group";
    private static final String LOGIN = "GET {a}:inventory";
    private static final String LOGIN_REPLY = formatValue(50_000);

    private final RouterFixture fixture = new RouterFixture();
    private final CreditPool pool = new CreditPool(16 << 20);
    private final List<RecordingClient> clients = new ArrayList<>();

    @Test
    @ExpectedFailure(READ_DESCRIPTION)
    void finishedPartsOfWaitingMgetsLeaveCreditForAnotherGroup() {
        for (int index = 0; index < 150; index++) {
            connectClient().queueCommands("MGET {a}:profiles {b}:profile");
            serveHealthyGroup(2);
        }

        assertLoginsAreAnswered(1);
    }

    @Test
    void burstOfReadsThatExceedsTheReserveDoesNotWaitForThePausedGroup() {
        assertLoginsAreAnswered(1);
        String save = "SET {b}:save " + "x".repeat(250_000);
        for (int index = 0; index < 100; index++) {
            RecordingClient writer = connectClient();
            if (writer.owner.account.ensureCredit(save.length(), Priority.REQUIRED)) {
                writer.sendCommands(save);
                writer.serviceConnection();
            }
        }
        assertLoginsAreAnswered(1);

        assertLoginsAreAnswered(100);
    }

    private void assertLoginsAreAnswered(int loginCount) {
        List<RecordingClient> readers =
                Stream.generate(this::connectClient).limit(loginCount).toList();
        readers.forEach(reader -> reader.queueCommands(LOGIN));

        serveHealthyGroup(200);

        assertThat(readers.stream()
                        .filter(reader -> reader.takeOutput().equals(LOGIN_REPLY))
                        .count())
                .as(READ_DESCRIPTION)
                .isEqualTo(loginCount);
    }

    private RecordingClient connectClient() {
        clients.add(new RecordingClient(fixture.router, pool));
        return clients.getLast();
    }

    /** Each round takes 10 ms. */
    private void serveHealthyGroup(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            clients.forEach(RecordingClient::serviceConnection);
            fixture.takeRequests().stream()
                    .filter(request -> request.message().shardId() == 1)
                    .forEach(request -> fixture.sendReply(
                            request,
                            RouterFixture.formatCommand(request).equals(LOGIN)
                                    ? LOGIN_REPLY
                                    : "*1\r\n" + formatValue(200_000),
                            1));
            fixture.environment.advanceMillis(10);
        }
    }

    private static String formatValue(int byteCount) {
        return "$" + byteCount + "\r\n" + "x".repeat(byteCount) + "\r\n";
    }
}
