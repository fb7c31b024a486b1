package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.client.ClientSettings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RespSocketTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void writeToAServerThatDoesNotReadTimesOut() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FutureTask<Socket> server = new FutureTask<>(() -> {
                Socket socket = listener.accept();
                socket.getOutputStream().write("$0\r\n\r\n".getBytes(UTF_8));
                return socket;
            });
            Thread.ofPlatform().daemon().start(server);
            ClientSettings settings = new ClientSettings(List.of("127.0.0.1:" + listener.getLocalPort()));
            InetSocketAddress address = settings.getRouters().getFirst();
            List<byte[][]> commands = List.<byte[][]>of(RespSocket.createCommand("ECHO", new byte[32 << 20]));

            try (RespSocket socket = RespSocket.openSocket(
                            new Endpoint("cluster", settings, 0, Duration.ofMillis(200)), address);
                    Socket _ = server.get()) {
                assertThatThrownBy(() -> socket.sendCommands(commands)).isInstanceOf(SocketTimeoutException.class);
            }
        }
    }
}
