package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoginDisplacementTest {
    private static final String PASSWORD = "secret-1";

    @Test
    void idleConnectionsOfOneHostDoNotDisplaceTheLoginOfAnother() throws IOException {
        RespServerSettings settings = new RespServerSettings(3, 4 << 20, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(settings, PASSWORD, 20_000);
                Socket gameServer = new Socket(
                        InetAddress.ofLiteral("127.0.0.1"),
                        fixture.server.getAddress().port(),
                        InetAddress.ofLiteral("127.0.0.2"),
                        0)) {
            assertThat(sendCommand(gameServer, "PING")).startsWith("-NOAUTH");

            for (int count = 0; count < 3; count++) {
                assertThat(sendCommand(fixture.connectClient(), "PING")).startsWith("-NOAUTH");
            }

            assertThat(sendCommand(gameServer, "AUTH " + PASSWORD)).isEqualTo("+OK");
        }
    }

    private static String sendCommand(Socket client, String command) throws IOException {
        client.getOutputStream().write((command + "\r\n").getBytes(ISO_8859_1));
        return new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1)).readLine();
    }
}
