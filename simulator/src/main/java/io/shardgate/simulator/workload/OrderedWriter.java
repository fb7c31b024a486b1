package io.shardgate.simulator.workload;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.router.connection.ClientChannel;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.Player.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks P6 on one connection, whose client writes one key at random intervals and has no timeout. Write {@code i} adds {@code 2^i}, so
 * each reply, and the final value, is the set of the writes that have run. The client is on the router's host, so it knows which writes had
 * arrived when an error was sent.
 */
final class OrderedWriter implements ClientChannel {
    private static final int MAX_WRITE_COUNT = 12;

    private final SimulationContext context;
    private final RouterHost router;
    private final String key;
    private final RespReplyParser parser = new RespReplyParser();
    private final List<Reply> replies = new ArrayList<>();

    /** For each answered write, the index of the first write that may run without it. */
    private final List<Integer> firstIndependentIndexes = new ArrayList<>();

    private @Nullable ClientConnection connection;
    private @Nullable SimulatedProcess process;
    private int firstCauseIndexLimit;
    private int skippedIndexLimit;
    private int sentCount;
    private boolean isStopped;

    OrderedWriter(SimulationContext context, RouterHost router, String key) {
        this.context = context;
        this.router = router;
        this.key = key;
    }

    void startWrites() {
        process = router.getProcess();
        if (process != null) {
            connection = new ClientConnection(router.getRouter(), this, 1);
            scheduleWrite(process, connection);
        }
    }

    void stopWrites() {
        isStopped = true;
    }

    /** Lists a problem until the router has ended all writes, and the final value has been checked. */
    void checkFinalState(List<String> problems) {
        String problem = "the writes of " + key + " through " + router + " have not ended, or it cannot be read";
        problems.add(problem);
        boolean hasEnded = connection == null
                || !requireNonNull(process).equals(router.getProcess())
                || !connection.hasPendingCommands();
        RouterConnection.sendSingleCommand(router, List.of("GET", key), reply -> {
            if (hasEnded && !reply.isError()) {
                checkAppliedWrites(reply.isNull() ? 0 : Long.parseLong(reply.getText()));
                problems.remove(problem);
                return;
            }
            context.scheduler().scheduleAction(100 * MILLISECOND, () -> {
                problems.remove(problem);
                checkFinalState(problems);
            });
        });
    }

    @Override
    public void writeBytes(byte[] bytes) {
        parser.appendBytes(Unpooled.wrappedBuffer(bytes));
        while (parser.parseNextReply()) {
            Reply reply = Reply.convertValue(parser.readValue());
            context.writeTrace(
                    () -> "client <- " + router + " " + reply + " for write " + replies.size() + " of " + key);
            if (reply.isError()) {
                Commands.checkError(reply);
                checkInvariant(!reply.hasErrorPrefix("TRYAGAIN"), "a write got " + reply);
                context.coverage()
                        .countEvent("client.orderedWriter." + reply.getText().split(" ", 2)[0]);
                if (replies.size() >= skippedIndexLimit) {
                    firstCauseIndexLimit = sentCount;
                }
                if (replies.size() < firstCauseIndexLimit) {
                    skippedIndexLimit = sentCount;
                }
            }
            replies.add(reply);
            firstIndependentIndexes.add(skippedIndexLimit);
        }
    }

    @Override
    public void closeChannel() {
        isStopped = true;
    }

    private void scheduleWrite(SimulatedProcess routerProcess, ClientConnection routerSide) {
        SeededRandom random = context.random();
        context.scheduler()
                .scheduleAction(
                        random.nextLogUniform(MILLISECOND / 100, 2 * SECOND),
                        () -> routerProcess.runEvent(() -> {
                            if (isStopped || sentCount == MAX_WRITE_COUNT) {
                                return;
                            } else if (random.nextBoolean(0.05)) {
                                routerSide.handleClose();
                                return;
                            }
                            String prefix =
                                    isSessionWrite(sentCount) ? "SESSION NEW REQID " + key + "-" + sentCount + " " : "";
                            String command = prefix + "INCRBY " + key + " " + (1L << sentCount++);
                            context.writeTrace(() -> "client -> " + router + " " + command);
                            routerSide.handleInputArrival();
                            routerSide.handleCommand(Stream.of(command.split(" ", -1))
                                    .map(word -> word.getBytes(UTF_8))
                                    .toArray(byte[][]::new));
                            scheduleWrite(routerProcess, routerSide);
                        }));
    }

    /** Neighbors of one kind can share a batch. */
    private static boolean isSessionWrite(int index) {
        return index / 3 % 2 == 1;
    }

    private void checkAppliedWrites(long appliedBits) {
        for (int index = 0; index < sentCount; index++) {
            String subject = "write " + index + " with appliedBits=" + Long.toBinaryString(appliedBits);
            Reply reply = index < replies.size() ? replies.get(index) : Reply.DISCONNECTED;
            if (!reply.isError()) {
                long observedBits = Long.parseLong((isSessionWrite(index) ? reply.getElement(1) : reply).getText());
                checkInvariant(observedBits == appliedBits % (2L << index), subject + " ran out of order");
            } else if ((appliedBits >> index) % 2 == 1) {
                checkInvariant(Commands.checkError(reply) == Outcome.UNKNOWN, subject + " ran after its refusal");
            } else if (!router.hasOrderedTimeout()) {
                int limit = index < replies.size() ? firstIndependentIndexes.get(index) : sentCount;
                checkInvariant(
                        (appliedBits % (1L << limit)) >> index == 0, subject + " was skipped, but not a later one");
            }
        }
    }

    private void checkInvariant(boolean condition, String description) {
        if (!condition) {
            throw new InvariantViolation("OrderedPrefix", key + ": " + description + "; replies=" + replies);
        }
    }
}
