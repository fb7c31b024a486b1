package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.router.memory.Priority;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CreditWaitStallTest {
    private static final int BUDGET_BYTES = 4 << 20;

    @ParameterizedTest
    @CsvSource({
        "'', true, -ERR",
        "'SESSION NEW REQID save-1 ', true, -ERR",
        "'', false, +OK",
        "'SESSION NEW REQID save-1 ', false, *2"
    })
    void writeThatWaitedForMemoryRunsUnlessItsClientHasClosed(String prefix, boolean isClosed, String expectedPrefix)
            throws Exception {
        var settings = new RespServerSettings(10, BUDGET_BYTES, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(settings, null, 500)) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            Socket client = fixture.connectClient();
            BufferedReader replies = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
            client.getOutputStream().write("SET save first\r\n".getBytes(ISO_8859_1));
            assertThat(replies.readLine()).isEqualTo("+OK");
            CreditAccount holder = new ManualOwner(fixture.server.getPool()).account;
            assertThat(holder.reserveBytes(BUDGET_BYTES / 4 * 3, Priority.REQUIRED))
                    .isTrue();
            assertThat(holder.reserveBytes(BUDGET_BYTES / 4, Priority.REQUIRED)).isTrue();
            client.getOutputStream()
                    .write(("PING\r\n" + prefix + "SET save " + "x".repeat(30_000) + "\r\n").getBytes(ISO_8859_1));
            assertThat(replies.readLine()).isEqualTo("+PONG");
            if (isClosed) {
                client.shutdownOutput();
            }
            Thread.sleep(1_500);

            assertThat(fixture.answeredWriteCount).hasValue(1);
            holder.closeAccount();

            assertThat(Objects.requireNonNullElse(replies.readLine(), "-ERR closed"))
                    .startsWith(expectedPrefix);
            assertThat(fixture.answeredWriteCount).hasValue(isClosed ? 1 : 2);
        }
    }

    /** The client's kernel holds the close behind the part of the pipeline that the router has no credit for. */
    @ParameterizedTest
    @CsvSource({"'', true", "'SESSION NEW REQID save-1 ', true", "'', false", "'SESSION NEW REQID save-1 ', false"})
    void pipelineAboveTheFreeMemoryRunsUnlessItsClientHasClosed(String prefix, boolean isClosed) throws Exception {
        var settings = new RespServerSettings(10, BUDGET_BYTES, Duration.ofMinutes(10));
        try (ServerFixture fixture = new ServerFixture(settings, null, 500);
                SocketChannel client = SocketChannel.open()) {
            fixture.publishReplyingGroup("+OK\r\n".getBytes(ISO_8859_1));
            CreditPool pool = fixture.server.getPool();
            CreditAccount holder = new ManualOwner(pool).account;
            CreditAccount overdraftHolder = new ManualOwner(pool).account;
            assertThat(holder.reserveBytes(BUDGET_BYTES / 4 * 3, Priority.REQUIRED))
                    .isTrue();
            assertThat(overdraftHolder.reserveBytes(BUDGET_BYTES / 4, Priority.REQUIRED))
                    .isTrue();
            client.setOption(StandardSocketOptions.SO_SNDBUF, 200 << 10);
            client.connect(new InetSocketAddress(
                    InetAddress.ofLiteral("127.0.0.1"),
                    fixture.server.getAddress().port()));
            client.configureBlocking(false);
            String value = "x".repeat(30_000);
            ByteBuffer pipeline = ISO_8859_1.encode(IntStream.range(0, 100)
                    .mapToObj(index -> prefix + "SET save-" + index + " " + value + "\r\n")
                    .collect(Collectors.joining()));
            while (pool.getWaiterCount() == 0 || pipeline.position() < 8 * value.length()) {
                client.write(pipeline);
                Thread.sleep(1);
            }
            if (isClosed) {
                client.socket().close();
            }
            Thread.sleep(1_000);

            overdraftHolder.closeAccount();

            while (pool.getGrantedBytes() > holder.getGrantedBytes() && fixture.answeredWriteCount.get() == 0) {
                Thread.sleep(1);
            }
            assertThat(fixture.answeredWriteCount.get() == 0).isEqualTo(isClosed);
        }
    }
}
