package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.testing.ExpectedFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoginDisplacementTest {
    private static final int MAX_CONNECTION_COUNT = 4;

    @Test
    @ExpectedFailure("the login of the host with one connection")
    void idleConnectionsOfOneHostDoNotDisplaceTheLoginOfAnother() throws IOException {
        RespServerSettings settings = new RespServerSettings(MAX_CONNECTION_COUNT, 16 << 20, Duration.ofMinutes(1));
        try (ServerFixture fixture = new ServerFixture(settings, "secret", 20_000);
                Socket gameServer = new Socket(
                        InetAddress.ofLiteral("127.0.0.1"),
                        fixture.server.getAddress().port(),
                        InetAddress.ofLiteral("127.0.0.2"),
                        0)) {
            assertThat(runCommand(gameServer, "PING")).startsWith("-NOAUTH");
            for (int index = 0; index < 4 * MAX_CONNECTION_COUNT; index++) {
                assertThat(runCommand(fixture.connectClient(), "PING")).startsWith("-NOAUTH");
            }

            assertThat(runCommand(gameServer, "AUTH secret"))
                    .as("the login of the host with one connection")
                    .isEqualTo("+OK");
        }
    }

    /** Returns null if the router has closed the connection. */
    private static String runCommand(Socket client, String command) throws IOException {
        try {
            client.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
            return new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8)).readLine();
        } catch (SocketException _) {
            return null;
        }
    }
}
