package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.router.memory.Priority;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Listeners;
import io.shardgate.transport.NettyEnvironment;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connection holds, and when it gives that up. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionLifetimeTest {
    private final RespServerSettings settings = new RespServerSettings(10, 64 << 20, Duration.ofMinutes(10));
    private final RespServerSettings smallSettings = new RespServerSettings(10, 16 << 20, Duration.ofMinutes(10));

    @Test
    void releasesAConnectionThatClosesWhileItIsDeregistered() throws Exception {
        try (ServerFixture fixture = new ServerFixture(settings, null, 1_500);
                Socket client = new Socket()) {
            RouterLoop loop = fixture.server.selectLoop(0, false);
            NettyEnvironment environment = loop.environment();
            ClientRegistry registry = new ClientRegistry(settings);
            CompletableFuture<Channel> accepted = new CompletableFuture<>();
            Channel listener = Listeners.bindAddress(
                    new HostPort("127.0.0.1", 0), environment.getEventLoop(), environment.getSettings(), channel -> {
                        channel.pipeline()
                                .addLast(new RespChannelHandler(
                                        fixture.server,
                                        registry,
                                        loop,
                                        channel,
                                        new ConnectionMigration(fixture.server, channel, 1),
                                        (router, handler) -> new ClientConnection(router, handler, 1)));
                        accepted.complete(channel);
                    });
            client.connect(listener.localAddress());
            assertThat(readFirstByte(client, "PING\r\n")).isEqualTo('+');

            accepted.join().deregister().sync().channel().close().sync();
            while (registry.getConnectionCount() > 0) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void servesALargeReadWhileAnotherClientDoesNotRead() throws Exception {
        try (ServerFixture fixture = new ServerFixture(settings, null, 20_000)) {
            fixture.publishReplyingGroup(
                    new RespWriter().writeBulkString(new byte[30 << 20]).takeBytes());
            assertThat(readFirstByte(fixture.connectClient(), "TXN 2 GET key 2 DEL key\r\n"))
                    .isEqualTo('$');
            assertThat(readFirstByte(fixture.connectClient(), "GET key\r\n"))
                    .as("the reply of the second client")
                    .isEqualTo('$');
        }
    }

    @Test
    void disconnectsWithoutAnErrorAClientWhoseUnreadReplyAnotherClientWaitsFor() throws Exception {
        try (ServerFixture fixture = new ServerFixture(smallSettings, null, 20_000)) {
            fixture.publishReplyingGroup(
                    new RespWriter().writeBulkString(new byte[30 << 20]).takeBytes());
            Socket blockedClient = fixture.connectClient();
            assertThat(readFirstByte(blockedClient, "GET key\r\nMGET key key\r\n"))
                    .isEqualTo('$');

            assertThat(readFirstByte(fixture.connectClient(), "GET key\r\n")).isEqualTo('$');

            assertThat(new String(blockedClient.getInputStream().readAllBytes(), ISO_8859_1).replace("\0", ""))
                    .isEqualTo((30 << 20) + "\r\n");
        }
    }

    /** After a close, the client would resend its pipeline. A request ID protects the write, but not the read before it. */
    @ParameterizedTest
    @ValueSource(strings = {"SET key 1 GET\r\nDEL key\r\n", "GET key\r\nSESSION NEW REQID claim GETDEL key\r\n"})
    void keepsAClientWithAWriteWhoseUnreadReplyAnotherClientWaitsFor(String pipeline) throws Exception {
        byte[] value = new byte[30 << 20];
        new Random(1).nextBytes(value);
        byte[] reply = new RespWriter().writeBulkString(value).takeBytes();
        try (ServerFixture fixture = new ServerFixture(smallSettings, null, 20_000)) {
            fixture.publishReplyingGroup(reply);
            Socket blockedClient = fixture.connectClient();
            assertThat(readFirstByte(blockedClient, pipeline)).isEqualTo('$');

            Socket otherClient = fixture.connectClient();
            assertThat(readFirstByte(otherClient, "GET key\r\n")).isEqualTo('$');
            otherClient.close();

            byte[] rest = blockedClient.getInputStream().readNBytes(reply.length - 1);
            assertThat(Arrays.equals(rest, 0, rest.length, reply, 1, reply.length))
                    .isTrue();
            if (pipeline.contains("SESSION")) {
                skipLines(blockedClient, 3);
            }
            assertThat(Arrays.equals(blockedClient.getInputStream().readNBytes(reply.length), reply))
                    .isTrue();
            waitUntil(() -> fixture.server.getSpillFiles().getUsedBytes() == 0);
        }
    }

    /** The connection is idle after the first write, but its client may not have finished the pipeline. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsTheIncompleteSaveOfAPausedClientAndItsUnlock(boolean isTransaction) throws Exception {
        try (ServerFixture fixture = new ServerFixture(smallSettings, null, 20_000)) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            Socket client = fixture.connectClient();
            assertThat(readFirstByte(client, "SET gold 100\r\n")).isEqualTo('+');
            String save = "*3\r\n$3\r\nSET\r\n$4\r\nsave\r\n$1000000\r\n" + "x".repeat(1_000_000);
            writeText(client, isTransaction ? "MULTI\r\n" + save + "\r\n" : save);
            evictClient(fixture.server.getPool(), 900_000);
            writeText(client, (isTransaction ? "EXEC\r\n" : "\r\n") + "DEL save\r\n");

            assertThat(readLines(client).skip(isTransaction ? 3 : 1).limit(2))
                    .containsExactly("-CLUSTERDOWN", "-CLUSTERDOWN");
            assertThat(fixture.answeredWriteCount).hasValue(1);
        }
    }

    /** The replies in the buffers of these clients' channels would exceed the pool. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void servesALargeReadWhileManyClientsWithWritesDoNotRead() throws Exception {
        int clientCount = 8;
        int commandCount = 20;
        String pipeline = IntStream.range(0, commandCount)
                .mapToObj(index -> "GETDEL key" + index + "\r\n")
                .collect(Collectors.joining());
        byte[] reply = new RespWriter().writeBulkString(new byte[400_000]).takeBytes();
        RespServerSettings manyClients = new RespServerSettings(100, 4 << 20, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(manyClients, null, 20_000)) {
            fixture.publishReplyingGroup(reply);
            List<Socket> clients = new ArrayList<>();
            for (int index = 0; index < clientCount; index++) {
                clients.add(fixture.connectClient());
                assertThat(readFirstByte(clients.getLast(), pipeline)).isEqualTo('$');
            }

            for (Socket client : clients.reversed()) {
                client.getInputStream().skipNBytes(reply.length - 1);
                for (int index = 1; index < commandCount; index++) {
                    assertThat(Arrays.equals(client.getInputStream().readNBytes(reply.length), reply))
                            .isTrue();
                }
            }
        }
    }

    @Test
    void evictionMovesTheQueuedInputOfAPausedClientToAFile() throws Exception {
        byte[] reply = new RespWriter().writeBulkString(new byte[20 << 20]).takeBytes();
        RespServerSettings smallPool = new RespServerSettings(10, 4 << 20, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(smallPool, null, 20_000)) {
            fixture.publishReplyingGroup(reply);
            // All unread replies can then be spilled.
            fixture.server.getChannelBufferLimit().addBytes(Integer.MAX_VALUE);
            Socket client = fixture.connectClient();
            assertThat(readFirstByte(client, "GETDEL save\r\n")).isEqualTo('$');
            writeText(client, ("ECHO " + "x".repeat(1_000) + "\r\n").repeat(100));

            evictClient(fixture.server.getPool(), 0);

            client.getInputStream().skipNBytes(reply.length - 1);
            assertThat(readLines(client).limit(200).filter("x".repeat(1_000)::equals))
                    .hasSize(100);
        }
    }

    @Test
    void skipsTheSavesThatWaitForAPausedClientAndTheirUnlock() throws Exception {
        byte[] reply = new RespWriter().writeBulkString(new byte[20 << 20]).takeBytes();
        try (ServerFixture fixture = new ServerFixture(settings, null, 1_500)) {
            // The first read is answered only in a resend, once the saves are parsed. The second waits for the client.
            fixture.replyDelay = Duration.ofHours(1);
            fixture.publishReplyingGroup(reply);
            Socket client = fixture.connectClient();
            String save = "*3\r\n$3\r\nSET\r\n$4\r\nsave\r\n$1000000\r\n" + "x".repeat(1_000_000) + "\r\n";
            writeText(client, "GET save\r\n".repeat(2) + save.repeat(8) + "DEL save\r\nCLIENT SETNAME parsed\r\n");
            waitUntil(() -> fixture.server.getRegistry().listClients().stream()
                    .anyMatch(info -> info.getName().equals("parsed")));
            CreditPool pool = fixture.server.getPool();
            fixture.replyDelay = Duration.ZERO;
            assertThat(client.getInputStream().read()).isEqualTo('$');

            CreditAccount other = new ManualOwner(pool).account;
            waitUntil(() -> !other.ensureCredit(128 << 20, Priority.ARRIVING) && pool.getGrantedBytes() < 4_000_000);

            client.getInputStream().skipNBytes(2L * reply.length - 1);
            assertThat(readLines(client).limit(9)).hasSize(9).containsOnly("-CLUSTERDOWN");
            assertThat(fixture.answeredWriteCount).hasValue(0);
        }
    }

    /** After a close, ioredis reconnects, and sends the rest of the transaction without its beginning. */
    @ParameterizedTest
    @ValueSource(strings = {"WATCH %s\r\n", "MULTI\r\nDEL %s\r\n"})
    void keepsAClientWhoseOpenTransactionIsEvicted(String beginning) throws Exception {
        try (ServerFixture fixture = new ServerFixture(smallSettings, null, 20_000)) {
            fixture.publishReplyingGroup(":1\r\n".getBytes(ISO_8859_1));
            Socket client = fixture.connectClient();
            assertThat(readFirstByte(client, beginning.formatted(("k".repeat(1_000) + " ").repeat(50))))
                    .isEqualTo('+');
            evictClient(fixture.server.getPool(), 0);

            writeText(client, (beginning.startsWith("WATCH") ? "MULTI\r\n" : "") + "SET gold 90\r\nEXEC\r\n");

            assertThat(readLines(client).limit(4)).endsWith("-CLUSTERDOWN");
            assertThat(fixture.answeredWriteCount).hasValue(0);
        }
    }

    @Test
    void skipsTheUnlockBehindATransactionWhoseIncompleteSaveWasEvicted() throws Exception {
        try (ServerFixture fixture = new ServerFixture(smallSettings, null, 20_000)) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            Socket client = fixture.connectClient();
            writeText(client, "MULTI\r\n*3\r\n$3\r\nSET\r\n$4\r\nsave\r\n$1000000\r\n" + "x".repeat(1_000_000));
            evictClient(fixture.server.getPool(), 900_000);
            writeText(client, "\r\n");
            assertThat(readLines(client).limit(2)).containsExactly("+OK", "-CLUSTERDOWN");

            writeText(client, "EXEC\r\nDEL save\r\n");

            assertThat(readLines(client).limit(2)).containsExactly("-CLUSTERDOWN", "-CLUSTERDOWN");
        }
    }

    @Test
    void refusesTheRestOfABlockingPipelineWhoseMemoryAnotherClientWaitsFor() throws Exception {
        try (ServerFixture fixture = new ServerFixture(settings, null, 20_000)) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            Socket client = fixture.connectClient();
            writeText(client, "SET gold 100\r\n" + ("ECHO " + "x".repeat(10_000) + "\r\n").repeat(3_000));
            CreditPool pool = fixture.server.getPool();

            ManualOwner.exhaustPool(pool);
            assertThat(new ManualOwner(pool).account.reserveBytes(8 << 20, Priority.REQUIRED))
                    .isFalse();
            writeText(client, ("ECHO " + "x".repeat(10_000) + "\r\n").repeat(3_000));

            assertThat(readLines(client).filter(line -> !line.startsWith("$")).limit(6_001))
                    .hasSize(6_001)
                    .last()
                    .asString()
                    .startsWith("-TOOLARGE");
        }
    }

    private static void evictClient(CreditPool pool, long minHeldBytes) throws InterruptedException {
        waitUntil(() -> pool.getGrantedBytes() > minHeldBytes);
        CreditAccount other = new ManualOwner(pool).account;
        // Each refused reservation evicts an inactive holder.
        waitUntil(() -> !other.ensureCredit(32 << 20, Priority.ARRIVING) && pool.getGrantedBytes() == 0);
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(1);
        }
    }

    private static Stream<String> readLines(Socket client) throws IOException {
        return new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1)).lines();
    }

    private static void skipLines(Socket client, int lineCount) throws IOException {
        for (int remainingCount = lineCount; remainingCount > 0; ) {
            int nextByte = client.getInputStream().read();
            assertThat(nextByte).isNotNegative();
            remainingCount -= nextByte == '\n' ? 1 : 0;
        }
    }

    private static void writeText(Socket client, String text) throws IOException {
        client.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static int readFirstByte(Socket client, String request) throws Exception {
        writeText(client, request);
        return client.getInputStream().read();
    }
}
