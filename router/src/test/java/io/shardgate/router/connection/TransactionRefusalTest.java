package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import org.junit.jupiter.api.Test;

class TransactionRefusalTest {
    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void readOfAChangingKeyEndsOnceItsLocksAreAccepted() {
        client.sendCommands("TXN 2 GET b 2 GET a");
        int refusalCount = 0;

        for (int round = 0; round < 100; round++) {
            for (SentMessage<DataRequest> request : fixture.takeRequests()) {
                String name = getName(request);
                if (name.equals("TXNPREPARE") && refusalCount++ < 2) {
                    fixture.sendRefusal(request, RefusalReason.NO_SPACE);
                } else {
                    fixture.sendReply(request, formatReply(name), 5);
                }
            }
            fixture.environment.advanceMillis(10);
        }

        assertThat(client.takeOutput()).isEqualTo("*2\r\n:1\r\n*2\r\n:7\r\n:7\r\n");
    }

    private static String getName(SentMessage<DataRequest> request) {
        return new String(request.message().arguments()[0], US_ASCII);
    }

    /** Every validation finds a change. */
    private static String formatReply(String commandName) {
        return switch (commandName) {
            case "TXN" -> "*2\r\n:1\r\n*1\r\n:7\r\n";
            case "TXNPREPARE" -> "*1\r\n" + formatReply("TXN");
            case "TXNRESOLVE" -> ":1\r\n";
            default -> "_\r\n";
        };
    }
}
