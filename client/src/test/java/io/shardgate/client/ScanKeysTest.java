package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class ScanKeysTest extends FakeRouterFixture {
    private static final String CURSOR = Long.toUnsignedString(9_000L << 50 | 12_345L << 17 | 3);

    @Test
    void sendsTheCursorOfAReplyUnchanged() throws Exception {
        assertThat(sendCommand(Commands.scanKeys("{p1}:*", CURSOR))).isEqualTo("SCAN " + CURSOR + " MATCH {p1}:*");
    }

    @Test
    void sendsTheCursorOfATransactionStepUnchanged() throws Exception {
        assertThat(sendCommand(new Transaction()
                        .addCommand(Commands.scanKeys("{p1}:*", CURSOR))
                        .buildCommand()))
                .isEqualTo("TXN 4 SCAN " + CURSOR + " MATCH {p1}:*");
    }

    @Test
    void refusesACursorThatIsNotANumber() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Commands.scanKeys("{p1}:*", "x"))
                .withMessage("ERR invalid cursor");
    }

    private String sendCommand(Command<?> command) throws Exception {
        assertThat(connectClient(createSettings(startRouter())).createSession().submitCommand(command))
                .isNotDone();
        return calls.take().getCommand();
    }
}
