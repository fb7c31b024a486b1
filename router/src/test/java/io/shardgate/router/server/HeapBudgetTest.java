package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.connection.ClientChannel;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import io.shardgate.router.memory.Priority;
import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetTest {
    private static final long MEBIBYTE = 1 << 20;

    /** The unsent messages of the transport, and the router's own state. */
    private static final long OTHER_BYTES = 64 * MEBIBYTE;

    private static final long LARGEST_COMMAND_BYTES =
            Limits.MAX_REQUEST_BYTES + 40L * RespRequestParser.MAX_ARGUMENT_COUNT + 2L * Limits.MAX_REPLY_BYTES;

    @ParameterizedTest
    @CsvSource({"320, 256", "320, 640", "384, 768", "512, 1024", "1024, 2048"})
    void fullPoolLeavesHeapForTheOverdraftOfTheLargestCommand(long heapMebibytes, long processMebibytes) {
        var settings = RespServerSettings.createForMemory(heapMebibytes * MEBIBYTE, processMebibytes * MEBIBYTE, false);
        CreditPool pool = new CreditPool(settings.maxBufferedBytes(), settings.targetBufferedBytes());
        CreditAccount largest = new ManualOwner(pool).account;
        assertThat(new ManualOwner(pool)
                        .account.reserveBytes(settings.targetBufferedBytes() / 4 * 3, Priority.REQUIRED))
                .isTrue();

        assertThat(largest.reserveBytes(LARGEST_COMMAND_BYTES, Priority.REQUIRED))
                .isTrue();

        assertThat(pool.getGrantedBytes() + OTHER_BYTES).isLessThan(heapMebibytes * MEBIBYTE);
    }

    @Test
    void keepsNoSecondReplyWhileTheFirstWaitsToBeDecoded() {
        RouterFixture fixture = new RouterFixture();
        new ClientConnection(
                        fixture.router,
                        new ClientChannel() {
                            @Override
                            public void writeBytes(byte[] bytes) {}

                            @Override
                            public void closeChannel() {}
                        },
                        1)
                .handleCommand(RouterFixture.splitArguments("GET a"));
        long callId = fixture.takeOnlyRequest().message().callId();
        assertThat(fixture.router.reserveReplyFragment(callId, 0, 1 << 20)).isTrue();
        fixture.router.setReplyDecoding(callId, true);

        fixture.router.handleDiscardedReply(callId, 1 << 20);

        assertThat(fixture.router.reserveReplyFragment(callId, 0, 1 << 20)).isFalse();
        // The connection has closed instead of delivering it.
        fixture.router.setReplyDecoding(callId, false);
        assertThat(fixture.router.reserveReplyFragment(callId, 0, 1 << 20)).isTrue();
    }

    @Test
    @ExpectedFailure("the credit beside calls")
    void largestCallsLeaveHeapForTheOverdraftOfTheLargestCommand() {
        var settings = RespServerSettings.createForMemory(384 * MEBIBYTE, 768 * MEBIBYTE, false);
        CreditPool pool = new CreditPool(settings.maxBufferedBytes(), settings.targetBufferedBytes());
        for (int index = 0; index < 3; index++) {
            new ManualOwner(pool).account.reserveBytes(56 * MEBIBYTE, Priority.CALL);
        }

        new ManualOwner(pool).account.reserveBytes(LARGEST_COMMAND_BYTES, Priority.REQUIRED);

        assertThat(pool.getGrantedBytes() + OTHER_BYTES)
                .as("the credit beside calls")
                .isLessThan(384 * MEBIBYTE);
    }

    @Test
    void incompleteRequestCountsTheArraysThatParsingItsCommandAdds() throws RespRequestException {
        RespRequestParser parser = new RespRequestParser();
        parser.parseRequest(Unpooled.copiedBuffer("*10000\r\n" + "$1\r\nf\r\n".repeat(9_999) + "$1\r\nf", US_ASCII));
        long countedBytes = parser.getBufferedBytes();

        byte[][] arguments = parser.parseRequest(Unpooled.copiedBuffer("\r\n", US_ASCII));

        assertThat(countedBytes)
                .isGreaterThanOrEqualTo(
                        Arguments.estimateHeapBytes(arguments) + 2 * Arguments.estimateCopyBytes(arguments));
    }
}
