package io.shardgate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The values that the Java client stores and returns on a real cluster. */
@Tag("quick")
class JavaClientValuesTest {
    private static final byte[] BINARY_VALUE = HexFormat.of().parseHex("89504e47ff");

    @AutoClose
    private final ShardgateClient client =
            ShardgateClient.connectToCluster(new ClientSettings(List.of(ClusterFixture.HOST + ":"
                            + ClusterFixture.getSharedCluster().getRouterPort(0)))
                    .setCallTimeout(ClusterFixture.WAIT_TIMEOUT));

    private final Session session = client.createSession();
    private final String key = "{" + UUID.randomUUID() + "}:profile";

    @Test
    void retryWithAnotherFieldOrderGetsTheStoredReply() {
        TreeMap<String, String> items = new TreeMap<>(Map.of("sword", "1", "shield", "1", "helmet", "1"));
        for (Map<String, String> fields : List.of(items, items.descendingMap())) {
            assertThat(session.executeCommand(Commands.setFields(key, fields).withRequestId("receipt-1")))
                    .isEqualTo(3);
        }
    }

    @Test
    void randomUuidNeedsThePermanentPrefix() {
        Command<Long> deposit = Commands.incrementField(key, "gold", 100);
        String requestId = UUID.randomUUID().toString();

        assertThatThrownBy(() -> session.executeCommand(deposit.withRequestId(requestId)))
                .hasMessageContainingAll("ERR", "UUIDv7", "permanent:");
        assertThat(session.executeCommand(deposit.withRequestId("permanent:" + requestId)))
                .isEqualTo(100);
        assertThat(session.executeCommand(deposit.withRequestId(requestId))).isEqualTo(100);
    }

    @Test
    void textAccessorsRefuseBinaryValues() {
        session.executeCommand(Commands.setField(key, "avatar", BINARY_VALUE));
        session.executeCommand(Commands.setValue(key + ":save", BINARY_VALUE));

        for (Command<?> read : List.of(
                Commands.getAllFields(key),
                Commands.getField(key, "avatar"),
                Commands.getFields(key, "avatar"),
                Commands.listFieldValues(key),
                Commands.scanFields(key, "0", 10),
                Commands.getValue(key + ":save"),
                Commands.getValues(key + ":save"))) {
            assertThatThrownBy(() -> session.executeCommand(read)).hasMessageContainingAll("BADREPLY", "not UTF-8");
        }
    }

    @Test
    void binaryFieldsSurviveLoadAndSave() {
        session.executeCommand(Commands.setField(key, "avatar", BINARY_VALUE));
        session.executeCommand(Commands.setBinaryFields(key, session.executeCommand(Commands.getAllBinaryFields(key))));
        assertThat(session.executeCommand(Commands.scanBinaryFields(key, "0", 10))
                        .elements())
                .containsEntry("avatar", BINARY_VALUE);
    }

    @Test
    void commandsCopyTheCallersBuffers() {
        byte[] buffer = {'a'};
        List<Command<?>> writes = List.of(
                Commands.setField(key, "field", buffer),
                Commands.setValue(key + 1, buffer),
                Command.createCommand(
                        new byte[][] {"SET".getBytes(UTF_8), (key + 2).getBytes(UTF_8), buffer}, _ -> true));
        buffer[0] = 'b';
        writes.forEach(session::executeCommand);

        assertThat(session.executeCommand(Commands.getField(key, "field"))).contains("a");
        assertThat(session.executeCommand(Commands.getValue(key + 1))).contains("a");
        assertThat(session.executeCommand(Commands.getValue(key + 2))).contains("a");
    }

    @Test
    void stepDecoderSeesExactlyItsOwnReply() {
        Command<Boolean> readsNothing = Commands.createCommand(_ -> true, "HSET", key, "gold", "1000");
        Command<Long> readsTwoValues =
                Commands.createCommand(reply -> reply.readInteger() + reply.readInteger(), "HLEN", key);
        Command<Long> payment = Commands.incrementField(key, "gold", -100);

        assertThat(session.executeCommand(new Transaction()
                                .addCommand(readsNothing)
                                .addCommand(payment)
                                .buildCommand())
                        .getResult(payment))
                .isEqualTo(900);
        assertThatThrownBy(() -> session.executeCommand(new Transaction()
                        .addCommand(readsTwoValues)
                        .addCommand(readsNothing)
                        .buildCommand()))
                .hasMessageStartingWith("BADREPLY");
    }

    @Test
    void integerGuardsReadMissingFieldAsZero() {
        assertThat(evaluateGuard(Comparison.NE, 0)).isFalse();
        assertThat(evaluateGuard(Comparison.EQ, 0)).isTrue();

        session.executeCommand(Commands.setField(key, "tickets", "2"));
        assertThat(evaluateGuard(Comparison.NE, 0)).isTrue();
        assertThat(evaluateGuard(Comparison.EQ, 0)).isFalse();

        session.executeCommand(Commands.setField(key, "tickets", "none"));
        assertThatThrownBy(() -> evaluateGuard(Comparison.NE, 0)).hasMessageStartingWith("TXNABORT");
    }

    private boolean evaluateGuard(Comparison comparison, long value) {
        return session.executeCommand(new Transaction()
                        .requireField(key, "tickets", comparison, value)
                        .buildCommand())
                .isApplied();
    }
}
