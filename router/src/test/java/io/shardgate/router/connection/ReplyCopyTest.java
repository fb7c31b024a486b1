package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory budget leaves room for one copy of each reply, so each step that changes a reply may allocate only its result. */
class ReplyCopyTest {
    private static final String VALUE = "$1000000\r\n" + "x".repeat(1_000_000) + "\r\n";

    private final RouterFixture fixture = new RouterFixture();
    private long writtenBytes;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MGET a a a b b b | *3;VVV | 1
            MGET a a a b b b | *3;VV_; | 2
            MULTI,PING,MGET b b b,EXEC | *1;*3;VVV | 1
            HRANDFIELD b -2 WITHVALUES | *2;*2;VV*2;VV | 1
            MULTI,GET b,TXN 4 HRANDFIELD b -1 WITHVALUES 2 GET b,EXEC | *2;V*2;:1;*2;*1;*2;VVV | 1
            MULTIPLEX,CALL 1 -1 0  TXN 4 SCAN 0 MATCH {b}* 4 MGET b b b | *2;:1;*2;*2;$1;0;*0;*3;VVV | 1
            """)
    void copiesAReplyOnceInEachStep(String commands, String replyPattern, int stepCount) {
        ClientConnection connection = new ClientConnection(fixture.router, new CountingChannel(), 1);
        byte[] reply = replyPattern.replace(";", "\r\n").replace("V", VALUE).getBytes(ISO_8859_1);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long allocatedBytes = 0;
        // The first round loads the classes.
        for (int round = 0; round < 2; round++) {
            for (String command : commands.split(",", -1)) {
                connection.handleCommand(RouterFixture.splitArguments(command));
            }
            fixture.environment.advanceMillis(20);
            writtenBytes = 0;
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            fixture.takeRequests()
                    .forEach(request -> fixture.deliverMessage(
                            request.address(),
                            new DataReply(request.message().callId(), reply, 1, false, RouterFixture.HINTS)));
            fixture.environment.advanceMillis(1);
            allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        }
        assertThat(writtenBytes).isGreaterThan(reply.length - (commands.contains("HRANDFIELD") ? 10 : 0));
        assertThat(allocatedBytes).isLessThan(stepCount * writtenBytes + 100_000);
    }

    @Test
    void createsCommandDescriptionsOnlyWithCredit() {
        CreditPool pool = new CreditPool(1 << 20);
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        RecordingClient client = new RecordingClient(fixture.router, pool);
        assertThat(client.sendCommands("COMMAND INFO" + " get".repeat(1_000), "PING"))
                .isEmpty();

        holder.closeAccount();
        client.serviceConnection();

        assertThat(client.takeOutput()).startsWith("*1000\r\n").endsWith("+PONG\r\n");
    }

    @Test
    void refusesCommandDescriptionsAboveTheReplyLimit() {
        RecordingClient client = new RecordingClient(fixture.router);
        assertThat(client.sendCommands("COMMAND INFO" + " tokenmerge".repeat(1_000_000))
                        .substring(0, 9))
                .isEqualTo("-TOOLARGE");
    }

    private final class CountingChannel implements ClientChannel {
        @Override
        public void writeBytes(byte[] bytes) {
            writtenBytes += bytes.length;
        }

        @Override
        public void closeChannel() {}
    }
}
