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
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetTest {
    private static final long MEBIBYTE = 1 << 20;

    /** The unsent messages of the transport, and the router's own state. */
    private static final long OTHER_BYTES = 64 * MEBIBYTE;

    private static final long LARGEST_REQUEST_BYTES =
            Limits.MAX_REQUEST_BYTES + 40L * RespRequestParser.MAX_ARGUMENT_COUNT;
    private static final long LARGEST_COMMAND_BYTES = LARGEST_REQUEST_BYTES + 2L * Limits.MAX_REPLY_BYTES;
    private static final long SMALL_HEAP_BYTES = 384 * MEBIBYTE;
    private static final String CREDIT_DESCRIPTION = "the credit of a small router";

    private final CreditPool smallPool = RespServerSettings.createForMemory(
                    SMALL_HEAP_BYTES, 2 * SMALL_HEAP_BYTES, false)
            .createPool();

    @ParameterizedTest
    @CsvSource({"320, 256", "320, 640", "384, 768", "512, 1024", "1024, 2048"})
    void fullPoolLeavesHeapForTheOverdraftOfTheLargestCommand(long heapMebibytes, long processMebibytes) {
        var settings = RespServerSettings.createForMemory(heapMebibytes * MEBIBYTE, processMebibytes * MEBIBYTE, false);
        CreditPool pool = settings.createPool();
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
    void largestCommandWaitsForTheCallsThatHoldItsHeap() {
        List<CreditAccount> callers = reserveLargestRequests(Priority.CALL);
        ManualOwner largest = new ManualOwner(smallPool);

        largest.account.reserveBytes(LARGEST_COMMAND_BYTES, Priority.REQUIRED);
        assertHeapSuffices();

        for (CreditAccount caller : callers) {
            caller.closeAccount();
            assertThat(new ManualOwner(smallPool).account.reserveBytes(LARGEST_REQUEST_BYTES, Priority.CALL))
                    .isEqualTo(caller.equals(callers.getLast()));
            assertHeapSuffices();
        }
        largest.runTasks();
        assertThat(largest.account.reserveBytes(LARGEST_COMMAND_BYTES, Priority.REQUIRED))
                .isTrue();
    }

    @Test
    void callsLeaveTheHeapThatTheOverdraftHolds() {
        assertThat(new ManualOwner(smallPool).account.reserveBytes(LARGEST_COMMAND_BYTES, Priority.REQUIRED))
                .isTrue();

        reserveLargestRequests(Priority.CALL);

        assertHeapSuffices();
        assertThat(new ManualOwner(smallPool).account.reserveBytes(MEBIBYTE, Priority.CALL))
                .isTrue();
    }

    @Test
    void overdraftDoesNotWaitForCallCreditThatWaitingCommandsHaveReused() {
        List<CreditAccount> callers = reserveLargestRequests(Priority.CALL);
        new ManualOwner(smallPool).account.reserveBytes(LARGEST_COMMAND_BYTES, Priority.REQUIRED);

        callers.forEach(caller -> caller.reserveBytes(MEBIBYTE, Priority.REQUIRED));

        assertThat(smallPool.getGrantedBytes()).isGreaterThan(LARGEST_COMMAND_BYTES + LARGEST_REQUEST_BYTES);
    }

    @Test
    @ExpectedFailure(CREDIT_DESCRIPTION)
    void inputOfBlockingPipelinesLeavesHeapForTheOverdraftOfTheLargestCommand() {
        reserveLargestRequests(Priority.ARRIVING);

        new ManualOwner(smallPool).account.reserveBytes(LARGEST_COMMAND_BYTES, Priority.REQUIRED);

        assertHeapSuffices();
    }

    private List<CreditAccount> reserveLargestRequests(Priority priority) {
        List<CreditAccount> accounts = Stream.generate(() -> new ManualOwner(smallPool).account)
                .limit(3)
                .toList();
        accounts.forEach(account -> account.reserveBytes(LARGEST_REQUEST_BYTES, priority));
        return accounts;
    }

    private void assertHeapSuffices() {
        assertThat(smallPool.getGrantedBytes() + OTHER_BYTES)
                .as(CREDIT_DESCRIPTION)
                .isLessThan(SMALL_HEAP_BYTES);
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
