package io.shardgate.router.connection;

import static io.shardgate.router.RouterFixture.formatCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.RouterFixture;
import org.junit.jupiter.api.Test;

class CallCursorsTest {
    private static final long SLOT = 9_000;
    private static final String CALL_CURSOR = Long.toUnsignedString(SLOT << 50);
    private static final String NODE_CURSOR = Long.toString(SLOT << 33);

    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void keepsTheSlotInTheTopBitsOfAScanCursor() {
        client.sendCommands("MULTIPLEX", "CALL 1 -1 0  SCAN " + CALL_CURSOR);
        var request = fixture.takeOnlyRequest();
        assertThat(formatCommand(request)).isEqualTo("SHARDSCAN 16383 " + NODE_CURSOR);
        fixture.sendReply(request, encodePage(NODE_CURSOR), 5);
        assertThat(client.takeOutput()).isEqualTo("*3\r\n:1\r\n:5\r\n" + encodePage(CALL_CURSOR));
    }

    @Test
    void convertsOnlyTheCursorsOfScanSteps() {
        String format = "TXN 4 HMGET b SCAN 9999999 4 SCAN %s MATCH {b}*";
        String replyPrefix = "*2\r\n:1\r\n*2\r\n*2\r\n$1\r\n7\r\n_\r\n";
        client.sendCommands("MULTIPLEX", "CALL 1 -1 0  " + format.formatted(CALL_CURSOR));
        var request = fixture.takeOnlyRequest();
        assertThat(formatCommand(request)).isEqualTo(format.formatted(NODE_CURSOR));
        fixture.sendReply(request, replyPrefix + encodePage(NODE_CURSOR), 5);
        assertThat(client.takeOutput()).endsWith(replyPrefix + encodePage(CALL_CURSOR));
    }

    @Test
    void passesOnTheReplyOfAFailedGuard() {
        client.sendCommands("MULTIPLEX", "CALL 1 -1 0  TXN 4 REQUIRE b f EXISTS 4 SCAN 0 MATCH {b}*");
        fixture.sendReply(fixture.takeOnlyRequest(), "*2\r\n:0\r\n:0\r\n", 5);
        assertThat(client.takeOutput()).isEqualTo("*3\r\n:1\r\n:5\r\n*2\r\n:0\r\n:0\r\n");
    }

    @Test
    void refusesTheCursorOfACallInAPlainScan() {
        assertThat(client.sendCommands("SCAN " + CALL_CURSOR)).isEqualTo("-ERR invalid cursor\r\n");
    }

    private static String encodePage(String cursor) {
        return "*2\r\n$" + cursor.length() + "\r\n" + cursor + "\r\n*1\r\n$1\r\nb\r\n";
    }
}
