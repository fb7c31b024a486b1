package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Players pay into one bank, which is a participant of each trade. */
class ContendedParticipantTest extends TradeFixture {
    private static final int ATTEMPT_TIMEOUT_MILLIS = 500;

    private final String bankKey = buyerKey + ":bank";
    private final Set<Integer> answeredPayments = new HashSet<>();
    private int paymentCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threefoldLoadKeepsTheGoodput(boolean isResending) {
        int capacity = measureCapacity();
        List<Envelope> prepares = scenario.recordMessages(isCommand(CommandType.TXNPREPARE));
        offerPayments(3 * capacity, 2, isResending);
        int formerCount = answeredPayments.size();
        prepares.clear();

        offerPayments(3 * capacity, 2, isResending);

        int goodput = (answeredPayments.size() - formerCount) / 2;
        assertThat(goodput).isGreaterThanOrEqualTo(capacity * 9 / 10);
        assertThat(prepares.size() / 2).as("the prepare commands in a second").isLessThan(goodput * 11 / 10);
        scenario.runForMillis(4_000);
        waitUntilNoTransactionRows();
        assertThat(Integer.parseInt(runLine("GET " + bankKey).getText()))
                .as("the applied payments")
                .isBetween(answeredPayments.size(), paymentCount);
    }

    @Test
    void orderedTradesAllCommitWithFewResends() {
        List<Envelope> prepares = scenario.recordMessages(isCommand(CommandType.TXNPREPARE));
        List<List<Reply>> replies = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            replies.add(scenario.startPipeline(formatPayment(index)));
        }

        scenario.runForMillis(10_000);

        assertThat(replies)
                .allSatisfy(reply -> assertThat(reply).singleElement().matches(value -> !value.isError()));
        assertThat(prepares).hasSizeLessThan(330);
        assertThat(runLine("GET " + bankKey)).hasToString("300");
    }

    /** Returns the trades that 16 concurrent clients complete in a second. */
    private int measureCapacity() {
        long endNanos = scenario.context.scheduler().getNowNanos() + 4 * Durations.SECOND;
        for (int index = 0; index < 16; index++) {
            repeatPayment(endNanos);
        }
        scenario.runForMillis(4_000);
        return answeredPayments.size() / 4;
    }

    private void repeatPayment(long endNanos) {
        int paymentId = paymentCount++;
        sendPayment(paymentId, () -> {
            answeredPayments.add(paymentId);
            if (scenario.context.scheduler().getNowNanos() < endNanos) {
                repeatPayment(endNanos);
            }
        });
    }

    private void offerPayments(int ratePerSecond, int durationSeconds, boolean isResending) {
        for (int index = 0; index < ratePerSecond * durationSeconds; index++) {
            int paymentId = paymentCount++;
            scenario.context
                    .scheduler()
                    .scheduleAction(
                            index * Durations.SECOND / ratePerSecond, () -> sendAttempt(paymentId, isResending, 4));
        }
        scenario.runForMillis(durationSeconds * 1_000L);
    }

    /** A resending client sends the payment every 200 ms, and ignores late replies. */
    private void sendAttempt(int paymentId, boolean isResending, int remainingCount) {
        if (answeredPayments.contains(paymentId) || remainingCount == 0) {
            return;
        }
        long endNanos = scenario.context.scheduler().getNowNanos() + ATTEMPT_TIMEOUT_MILLIS * Durations.MILLISECOND;
        sendPayment(paymentId, () -> {
            if (!isResending || scenario.context.scheduler().getNowNanos() < endNanos) {
                answeredPayments.add(paymentId);
            }
        });
        if (isResending) {
            scenario.context
                    .scheduler()
                    .scheduleAction(
                            200 * Durations.MILLISECOND, () -> sendAttempt(paymentId, true, remainingCount - 1));
        }
    }

    private void sendPayment(int paymentId, Runnable successListener) {
        RouterConnection.sendCall(
                scenario.router,
                List.of("POOLS"),
                -1,
                false,
                "payment-" + paymentId,
                List.of(formatPayment(paymentId).split(" ", -1)),
                reply -> {
                    if (!reply.isError()) {
                        successListener.run();
                    }
                },
                (_, _) -> {});
    }

    private String formatPayment(int paymentId) {
        return "TXN 2 DECR " + sellerKey + ":gold" + paymentId + " 2 INCR " + bankKey;
    }
}
