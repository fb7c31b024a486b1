package io.shardgate.transport;

import static io.shardgate.transport.TestNode.createRequest;
import static io.shardgate.transport.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.CoordinatorAddresses;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(LeakCheck.class)
class ConnectionTest {
    private static final int MEBIBYTE = 1 << 20;

    /** {@code nodeId} is empty in the greeting of a server. */
    static byte[] encodeGreeting(String nodeId, boolean hasSecret) {
        return Handshake.encodeGreeting(new Greeting(
                0,
                hasSecret,
                new byte[32],
                FormatLevels.MIN_SUPPORTED,
                FormatLevels.MAX_SUPPORTED,
                new Greeting.ServerName(Service.STORAGE, nodeId, 0, List.of()),
                CoordinatorAddresses.NONE,
                ""));
    }

    /** Opens a socket that has sent the greeting of a process without a secret. */
    static Socket openSocket(String address, int formatVersion) throws IOException {
        HostPort target = HostPort.parseAddress(address);
        Socket socket = new Socket();
        socket.setReceiveBufferSize(64 << 10);
        socket.setSoTimeout(30_000);
        socket.connect(target.resolveAddress());
        socket.getOutputStream()
                .write(ByteBuffer.wrap(encodeGreeting(TestNode.NODE_ID, false))
                        .putShort(4, (short) formatVersion)
                        .array());
        return socket;
    }

    @ParameterizedTest
    @EnumSource
    void deliversSmallRequestsInOrderAheadOfLargeOnes(IoBackend ioBackend) throws Exception {
        List<DataRequest> requests = createMixedRequests(7 * MEBIBYTE);
        assertSameRequests(echoRequests(ioBackend, requests), sortSmallFirst(requests));
    }

    /** Above the limit of retained bytes, the queued large requests are written at once, between the small ones. */
    @ParameterizedTest
    @EnumSource
    void keepsTheOrderOfEachSizeAboveTheLimitOfRetainedBytes(IoBackend ioBackend) throws Exception {
        List<DataRequest> requests = createMixedRequests(9 * MEBIBYTE);
        assertSameRequests(sortSmallFirst(echoRequests(ioBackend, requests)), sortSmallFirst(requests));
    }

    @Test
    void deliversRequestWithManyArgumentsAfterSmallOne() throws Exception {
        byte[][] arguments = IntStream.range(0, 50_000)
                .mapToObj(index -> ("argument" + index).getBytes(StandardCharsets.US_ASCII))
                .toArray(byte[][]::new);
        DataRequest large = new DataRequest(1, 2, 3, 4, 5, 6, false, null, arguments);
        DataRequest small = createRequest(2, 10);
        assertSameRequests(echoRequests(IoBackend.NIO, List.of(large, small)), List.of(small, large));
    }

    @Test
    void deliversSmallRequestAheadOfOneAboveTheLimitOfRetainedBytes() throws Exception {
        assertThat(Connection.MAX_OVERSIZED_BYTES).isGreaterThan(26L * MEBIBYTE);
        List<DataRequest> requests = List.of(createRequest(1, 25 * MEBIBYTE), createRequest(2, 10));
        assertSameRequests(echoRequests(IoBackend.NIO, requests), requests.reversed());
    }

    private static List<DataRequest> createMixedRequests(int largeBytes) {
        return IntStream.range(0, 300)
                .mapToObj(index -> createRequest(index, index % 100 == 50 ? largeBytes : index * 7))
                .toList();
    }

    /** Sends {@code requests} in one event, and returns their echoes in the order of arrival. */
    private static List<DataRequest> echoRequests(IoBackend ioBackend, List<DataRequest> requests) throws Exception {
        assumeTrue(ioBackend != IoBackend.EPOLL || Epoll.isAvailable());
        TransportSettings settings = new TransportSettings(SecuritySettings.NONE, ioBackend, 128 * MEBIBYTE);
        try (TestNode server = new TestNode(settings);
                TestNode client = new TestNode(settings)) {
            String address = server.startEchoServer();
            client.environment.execute(
                    () -> requests.forEach(client.environment.getPeer(TestNode.NODE_ID, address)::sendMessage));
            List<DataRequest> echoes = new ArrayList<>();
            while (echoes.size() < requests.size()) {
                echoes.add((DataRequest) takeElement(client.messages));
            }
            assertThat(client.disconnects).isEmpty();
            return echoes;
        }
    }

    private static List<DataRequest> sortSmallFirst(List<DataRequest> requests) {
        return requests.stream()
                .sorted(Comparator.comparing(LargeMessage::isLarge))
                .toList();
    }

    private static void assertSameRequests(List<DataRequest> actual, List<DataRequest> expected) {
        for (int index = 0; index < expected.size(); index++) {
            assertThat(actual.get(index).callId()).isEqualTo(expected.get(index).callId());
            assertThat(ByteBuffer.wrap(actual.get(index).arguments()[0]))
                    .isEqualTo(ByteBuffer.wrap(expected.get(index).arguments()[0]));
        }
    }

    @Test
    void deliversLargeAndSmallAppendsInOrder() throws Exception {
        Random random = new Random(1);
        List<Append> appends = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            byte[] payload = new byte[index % 3 == 0 ? MEBIBYTE + index : index];
            random.nextBytes(payload);
            List<LogEntry> entries =
                    List.of(new LogEntry(1, payload), new LogEntry(2, new byte[300]), new LogEntry(3, payload));
            appends.add(new Append(1, 2, index, entries, 3, 4, true, false, 5, List.of(), null));
        }
        try (TestNode server = new TestNode();
                TestNode client = new TestNode()) {
            String address = server.startEchoServer();
            appends.forEach(append -> client.sendMessage(address, append));
            for (Append expected : appends) {
                assertThat(ByteBuffer.wrap(FrameDecoderTest.encodeFrames(List.of(takeElement(client.messages)))))
                        .isEqualTo(ByteBuffer.wrap(FrameDecoderTest.encodeFrames(List.of(expected))));
            }
        }
    }

    @Test
    void reportsDisconnectsAndReconnectsAfterRestart() throws Exception {
        try (TestNode client = new TestNode()) {
            String address;
            try (TestNode server = new TestNode()) {
                address = server.startEchoServer();
                client.sendMessage(address, createRequest(1, 1));
                takeElement(client.messages);
            }
            assertThat(takeElement(client.disconnects))
                    .isSameAs(client.environment
                            .callAsync(() -> client.environment.getPeer(TestNode.NODE_ID, address))
                            .join());
            await().until(() -> {
                client.sendMessage(address, createRequest(2, 1));
                return client.awaitConnectionFailure() instanceof ConnectException;
            });
            try (TestNode server = new TestNode()) {
                server.environment.startListener(HostPort.parseAddress(address));
                await().until(() -> {
                    client.sendMessage(address, createRequest(3, 1));
                    return !server.messages.isEmpty();
                });
                assertThat(((DataRequest) server.messages.remove()).callId()).isEqualTo(3);
            }
        }
    }

    @Test
    void reportsFailedSendsOnceAndNeverReentrantly() throws Exception {
        try (TestNode client = new TestNode()) {
            for (int round = 0; round < 5; round++) {
                boolean wasReportedDuringSend = client.environment
                        .callAsync(() -> {
                            for (int i = 0; i < 100; i++) {
                                client.environment
                                        .getPeer(TestNode.NODE_ID, "missing-port")
                                        .sendMessage(createRequest(i, 1));
                            }
                            return !client.disconnects.isEmpty();
                        })
                        .join();
                assertThat(wasReportedDuringSend).isFalse();
                assertThat(client.awaitConnectionFailure()).hasMessageContaining("address=missing-port");
                assertThat(client.disconnects).isEmpty();
            }
        }
    }

    @Test
    void resolvesHostNameAndReportsClosedInboundPeer() throws Exception {
        try (TestNode server = new TestNode()) {
            BlockingQueue<Peer> senders = new LinkedBlockingQueue<>();
            server.messageHandler = (sender, _) -> senders.add(sender);
            HostPort address = server.environment.startListener(new HostPort("localhost", 0));
            Peer sender;
            try (TestNode client = new TestNode()) {
                client.sendMessage(address.toString(), createRequest(1, 1));
                sender = takeElement(senders);
            }
            assertThat(takeElement(server.disconnects)).isSameAs(sender);
            server.environment.execute(() -> sender.sendMessage(createRequest(2, 1)));
            assertThat(server.environment.callAsync(sender::isWritable).join()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, MEBIBYTE})
    void withholdsRequestsUntilRepliesAreRead(int replyBytes) throws Exception {
        int requestCount = 100 * MEBIBYTE / replyBytes;
        try (TestNode server = new TestNode()) {
            AtomicInteger handledCount = new AtomicInteger();
            DataRequest reply = createRequest(0, replyBytes);
            String address = server.environment.startListener(TestNode.ANY_PORT).toString();
            server.messageHandler = (sender, _) -> {
                handledCount.incrementAndGet();
                sender.sendMessage(reply);
            };
            try (Socket socket = openSocket(address, Handshake.VERSION)) {
                socket.getOutputStream()
                        .write(FrameDecoderTest.encodeFrames(IntStream.range(0, requestCount)
                                .mapToObj(index -> createRequest(index, 1))
                                .toList()));
                await().during(Duration.ofMillis(200))
                        .until(() -> handledCount.get() > 0 && handledCount.get() < requestCount / 2);
                int extraHeaderBytes = LargeMessage.isLarge(reply)
                        ? replyBytes / MessageFrames.FRAGMENT_BYTES * MessageFrames.HEADER_BYTES
                        : 0;
                long wireBytes = (long) FrameDecoderTest.encodeFrames(List.of(reply)).length + extraHeaderBytes;
                socket.getInputStream().skipNBytes(encodeGreeting("", false).length + requestCount * wireBytes);
                assertThat(handledCount).hasValue(requestCount);
            }
        }
    }

    @Test
    void boundsTheHeapThatUnsentMessagesOfAllConnectionsRetain() throws Exception {
        try (TestNode client = new TestNode();
                TestNode first = new TestNode();
                TestNode second = new TestNode()) {
            List<String> addresses = List.of(first.startEchoServer(), second.startEchoServer());
            BatchingEventLoop eventLoop = client.environment.getBatchingEventLoop();
            CompletableFuture<Long> retainedBytes = client.environment.callAsync(() -> {
                addresses.forEach(address -> client.environment
                        .getPeer(TestNode.NODE_ID, address)
                        .sendMessage(createRequest(1, 13 * MEBIBYTE)));
                return eventLoop.addRetainedBytes(0);
            });
            assertThat(retainedBytes.join()).isBetween(13L * MEBIBYTE, 14L * MEBIBYTE);
            takeElement(client.messages);
            takeElement(client.messages);
            assertThat(client.environment
                            .callAsync(() -> eventLoop.addRetainedBytes(0))
                            .join())
                    .isZero();
        }
    }

    @Test
    void retainsNoUnsentMessageWhileOtherEventLoopsRetainTheLimitOfTheProcess() throws Exception {
        Connection.PROCESS_RETAINED_BYTES.addAndGet(Connection.MAX_PROCESS_RETAINED_BYTES);
        try (TestNode client = new TestNode();
                TestNode server = new TestNode()) {
            String address = server.startEchoServer();
            CompletableFuture<Long> retainedBytes = client.environment.callAsync(() -> {
                client.environment.getPeer(TestNode.NODE_ID, address).sendMessage(createRequest(1, MEBIBYTE));
                return client.environment.getBatchingEventLoop().addRetainedBytes(0);
            });
            assertThat(retainedBytes.join()).isZero();
            assertSameRequests(
                    List.of((DataRequest) takeElement(client.messages)), List.of(createRequest(1, MEBIBYTE)));
        } finally {
            Connection.PROCESS_RETAINED_BYTES.addAndGet(-Connection.MAX_PROCESS_RETAINED_BYTES);
        }
    }

    @Test
    void isUnwritableWhileARequestWaitsToBeEncoded() throws Exception {
        byte[][] arguments =
                IntStream.range(0, 10_000).mapToObj(_ -> new byte[1]).toArray(byte[][]::new);
        try (TestNode client = new TestNode();
                TestNode server = new TestNode()) {
            String address = server.startEchoServer();
            Peer peer = client.environment
                    .callAsync(() -> client.environment.getPeer(TestNode.NODE_ID, address))
                    .join();
            CompletableFuture<Boolean> isWritable = client.environment.callAsync(() -> {
                peer.sendMessage(new DataRequest(1, 2, 3, 4, 5, 6, false, null, arguments));
                return peer.isWritable();
            });
            assertThat(isWritable.join()).isFalse();
            takeElement(client.messages);
            assertThat(client.environment.callAsync(peer::isWritable).join()).isTrue();
        }
    }

    @Test
    void closesConnectionAboveSendBufferLimit() throws Exception {
        try (TestNode server =
                new TestNode(new TransportSettings(SecuritySettings.NONE, IoBackend.NIO, 8 * MEBIBYTE))) {
            BlockingQueue<Peer> senders = new LinkedBlockingQueue<>();
            server.messageHandler = (sender, _) -> senders.add(sender);
            try (Socket socket = openSocket(
                    server.environment.startListener(TestNode.ANY_PORT).toString(), Handshake.VERSION)) {
                socket.getOutputStream().write(FrameDecoderTest.encodeFrames(List.of(createRequest(1, 1))));
                Peer peer = takeElement(senders);
                List<Boolean> writability = IntStream.range(0, 64)
                        .mapToObj(index -> server.environment
                                .callAsync(() -> {
                                    peer.sendMessage(createRequest(index, MEBIBYTE));
                                    return peer.isWritable();
                                })
                                .join())
                        .toList();
                assertThat(writability).startsWith(true).endsWith(false);
                assertThat(takeElement(server.disconnects)).isSameAs(peer);
            }
        }
    }

    @Test
    void closesOnlyConnectionWithMalformedFrame() throws Exception {
        try (TestNode server = new TestNode();
                TestNode client = new TestNode()) {
            String address = server.startEchoServer();
            try (Socket socket = openSocket(address, Handshake.VERSION)) {
                socket.getOutputStream().write(new byte[] {0, 0, 0, 4, 1, 2, 3, 4});
                assertThat(socket.getInputStream().readAllBytes()).hasSameSizeAs(encodeGreeting("", false));
            }
            client.sendMessage(address, createRequest(1, 1));
            takeElement(client.messages);
            assertThat(server.messages).hasSize(1);
        }
    }

    @Test
    void answersOtherFormatVersionWithItsOwnAndCloses() throws Exception {
        try (TestNode server = new TestNode();
                Socket socket = openSocket(server.startEchoServer(), Handshake.VERSION - 1)) {
            ByteBuffer greeting = ByteBuffer.wrap(socket.getInputStream().readAllBytes());
            assertThat(greeting.getShort(4)).isEqualTo(Handshake.VERSION);
            assertThat(greeting.get(6)).as("status UNSUPPORTED_VERSION").isEqualTo((byte) 1);
        }
    }
}
