package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.protocol.RequestIds;
import io.shardgate.router.RouterFixture;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The client resends each write after 100 to 500 ms for 3 s, and ignores the reply to an attempt after 500 ms. The group answers
 * {@link #CAPACITY_PER_MILLI} requests in each simulated millisecond, in order, and a duplicate costs it as much as its original.
 */
class ResendingClientTest {
    private static final int CAPACITY_PER_MILLI = 5;
    private static final int ATTEMPT_TIMEOUT_MILLIS = 500;
    private static final int OPERATION_TIMEOUT_MILLIS = 3_000;
    private static final Pattern SUCCESS = Pattern.compile("\\*3\\s+:(\\d+)\\s+:-?\\d+\\s+\\+OK");
    private static final RoutingHints BUSY_HINTS = new RoutingHints(1, 0, 0, false, 99, -1);

    private record Operation(String requestId, long startMillis) {}

    private record Attempt(Operation operation, long sendMillis) {}

    private final RouterFixture fixture = new RouterFixture();
    private final RecordingClient client = new RecordingClient(fixture.router);
    private final Random random = new Random(1);
    private final PriorityQueue<Attempt> dueAttempts =
            new PriorityQueue<>(Comparator.comparingLong(Attempt::sendMillis));
    private final List<Attempt> attemptsByCallId = new ArrayList<>();
    private final Set<Operation> finishedOperations = new HashSet<>();
    private final Set<String> appliedIds = new HashSet<>();
    private final ArrayDeque<SentMessage<DataRequest>> nodeQueue = new ArrayDeque<>();
    private boolean hasDeadlines;
    private boolean hasPermanentIds;
    private long nowMillis;

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void threefoldLoadKeepsTheGoodputAndLeavesNoDelay(boolean hasDeadlines, boolean hasPermanentIds) {
        this.hasDeadlines = hasDeadlines;
        this.hasPermanentIds = hasPermanentIds;
        client.sendCommands(hasDeadlines ? "MULTIPLEX DEADLINES" : "MULTIPLEX");
        runLoad(3, 500);

        for (int second = 0; second < 5; second++) {
            int formerCount = finishedOperations.size();
            runLoad(3 * CAPACITY_PER_MILLI, 1_000);
            assertThat(finishedOperations.size() - formerCount)
                    .as("the goodput in second %d", second)
                    .isGreaterThanOrEqualTo(900 * CAPACITY_PER_MILLI);
        }

        runLoad(3, 2_000);
        List<Operation> laterOperations = runLoad(3, 500);
        runLoad(3, 100);
        assertThat(laterOperations.stream().filter(finishedOperations::contains).count())
                .as("the later operations that ended")
                .isEqualTo(laterOperations.size());
    }

    /** Returns the operations that it has started. */
    private List<Operation> runLoad(int offeredPerMilli, int durationMillis) {
        List<Operation> operations = new ArrayList<>();
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            for (int index = 0; index < offeredPerMilli; index++) {
                operations.add(new Operation(createRequestId(), nowMillis));
                dueAttempts.add(new Attempt(operations.getLast(), nowMillis));
            }
            while (!dueAttempts.isEmpty() && dueAttempts.element().sendMillis() <= nowMillis) {
                sendAttempt(dueAttempts.remove());
            }
            for (int index = 0; index < CAPACITY_PER_MILLI && !nodeQueue.isEmpty(); index++) {
                SentMessage<DataRequest> request = nodeQueue.remove();
                boolean isDuplicate =
                        !appliedIds.add(new String(request.message().requestId(), US_ASCII));
                fixture.sendReply(request, "+OK\r\n", 1, isDuplicate, BUSY_HINTS);
            }
            nodeQueue.addAll(fixture.takeRequests());
            fixture.environment.advanceMillis(1);
            readReplies(client.takeOutput());
        }
        return operations;
    }

    private String createRequestId() {
        return hasPermanentIds
                ? "order-" + random.nextLong()
                : new String(RequestIds.generateUuidV7(fixture.environment.getWallClockMillis(), random), US_ASCII);
    }

    private void sendAttempt(Attempt attempt) {
        Operation operation = attempt.operation();
        if (finishedOperations.contains(operation) || nowMillis - operation.startMillis() >= OPERATION_TIMEOUT_MILLIS) {
            return;
        }
        attemptsByCallId.add(attempt);
        dueAttempts.add(new Attempt(operation, nowMillis + random.nextInt(100, 500)));
        readReplies(client.sendCommands("CALL " + (attemptsByCallId.size() - 1) + " 1 0 " + operation.requestId()
                + (hasDeadlines ? " " + ATTEMPT_TIMEOUT_MILLIS : "") + " SET b 1"));
    }

    private void readReplies(String output) {
        for (Matcher matcher = SUCCESS.matcher(output); matcher.find(); ) {
            Attempt attempt = attemptsByCallId.get(Integer.parseInt(matcher.group(1)));
            if (nowMillis - attempt.sendMillis() < ATTEMPT_TIMEOUT_MILLIS
                    && nowMillis - attempt.operation().startMillis() < OPERATION_TIMEOUT_MILLIS) {
                finishedOperations.add(attempt.operation());
            }
        }
    }
}
