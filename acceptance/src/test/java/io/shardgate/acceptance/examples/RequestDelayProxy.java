package io.shardgate.acceptance.examples;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.OutcomeUnknownException;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.protocol.RespReplyParser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Holds the first write of an operation, as a paused router does, until its client has given up. */
final class RequestDelayProxy implements AutoCloseable {
    private final Socket router = new Socket(
            InetAddress.getLoopbackAddress(), ClusterFixture.getSharedCluster().getRouterPort(0));
    private final byte[] heldRequest;

    RequestDelayProxy(Consumer<Session> operation) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ClientSettings settings = new ClientSettings(List.of(ClusterFixture.HOST + ":" + listener.getLocalPort()))
                    .setCallTimeout(ClusterFixture.WAIT_TIMEOUT)
                    .setRouterTimeout(ClusterFixture.WAIT_TIMEOUT);
            CompletableFuture<ShardgateClient> client = CompletableFuture.supplyAsync(
                    () -> ShardgateClient.connectToCluster(settings), Thread::startVirtualThread);
            CompletableFuture<Void> result = client.thenAcceptAsync(
                    connected -> operation.accept(connected.createSession()), Thread::startVirtualThread);
            try (Socket socket = listener.accept()) {
                router.getOutputStream().write(readFrame(socket));
                socket.getOutputStream().write(readFrame(router));
                heldRequest = readFrame(socket);
                client.join().close();
            }
            assertThatThrownBy(result::join).hasCauseInstanceOf(OutcomeUnknownException.class);
        }
    }

    /** Returns when the held transaction has been executed. */
    void deliverRequest() throws IOException {
        router.getOutputStream().write(heldRequest);
        assertThat(new String(readFrame(router), ISO_8859_1)).doesNotContain("\r\n-");
    }

    @Override
    public void close() throws IOException {
        router.close();
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        RespReplyParser parser = new RespReplyParser();
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        do {
            byte[] nextByte = socket.getInputStream().readNBytes(1);
            assertThat(nextByte).hasSize(1);
            frame.write(nextByte);
            parser.appendBytes(Unpooled.wrappedBuffer(nextByte));
        } while (!parser.parseNextReply());
        return frame.toByteArray();
    }
}
