package io.shardgate.simulator.workload;

import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;

import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.Scheduler;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Short-lived hash tags whose writes and trades race with their own retries, with {@code CANCELREQUEST} and {@code GETREPLY}, and with
 * {@code ERASETAG}. Each request increments a field of its own in the tag's ledger, and a trade also in that of a partner, who is never erased.
 */
public final class ErasedTags implements FeatureLoad {
    private static final int TAG_COUNT = 3;
    private static final int OPERATIONS_PER_TAG = 20;
    private static final long NEVER = Long.MAX_VALUE;

    private final SimulatedCluster cluster;
    private final Players players;
    private final Scheduler scheduler;
    private final SeededRandom random;
    private final List<ErasedTag> tags = new ArrayList<>();
    private boolean isStopped;

    public ErasedTags(SimulatedCluster cluster, Players players) {
        this.cluster = cluster;
        this.players = players;
        scheduler = cluster.getContext().scheduler();
        random = cluster.getContext().random();
    }

    @Override
    public void startLoad(long durationNanos) {
        isStopped = false;
        for (int index = 0; index < TAG_COUNT; index++) {
            ErasedTag tag = new ErasedTag();
            tags.add(tag);
            long startNanos = random.nextLong(durationNanos);
            long lifetimeNanos = random.nextLogUniform(20 * MILLISECOND, durationNanos);
            for (int count = 0; count < OPERATIONS_PER_TAG; count++) {
                scheduler.scheduleAction(
                        (startNanos + random.nextLong(lifetimeNanos)) % durationNanos, tag::startOperation);
            }
        }
    }

    @Override
    public void stopLoad() {
        isStopped = true;
    }

    /** Repeats every request, and reads every ledger. */
    @Override
    public void checkFinalState() {
        for (ErasedTag tag : tags) {
            tag.requests.forEach(tag::sendWrite);
        }
        waitForOperations();
        for (ErasedTag tag : tags) {
            tag.sendRead(tag.owner);
            tag.sendRead(tag.partner);
        }
        waitForOperations();
        tags.clear();
    }

    private void waitForOperations() {
        cluster.waitUntilResolved(() -> tags.stream()
                .filter(tag -> tag.runningCount > 0)
                .findFirst()
                .map(tag -> "a command on " + tag.owner + " has no reply"));
    }

    private static String getLedgerKey(Player player) {
        return player.hashTag + ":ledger";
    }

    private final class Request {
        final String field;
        final String id;
        final long expiryMillis;

        /** The first has the request ID. */
        final List<Player> writtenPlayers;

        final long startNanos = scheduler.getNowNanos();
        long confirmationNanos = NEVER;
        boolean mayBeCancelled;
        boolean isCancelled;

        @Nullable
        Reply firstReply;

        Request(int number, List<Player> writtenPlayers) {
            this.writtenPlayers = writtenPlayers;
            field = Integer.toString(number);
            boolean canExpire = random.nextBoolean();
            id = canExpire ? players.generateExpiringId() : writtenPlayers.getFirst() + "request" + number;
            expiryMillis = canExpire ? players.computeExpiryMillis() : NEVER;
        }

        String getHomeKey() {
            return getLedgerKey(writtenPlayers.getFirst());
        }

        boolean mayHaveExpired() {
            return players.getWallClockMillis() >= expiryMillis;
        }

        @Override
        public String toString() {
            return "requestId=" + id + " with field=" + field + " of " + writtenPlayers;
        }
    }

    private final class ErasedTag {
        final Player owner = players.createExtraPlayer();
        final Player partner = players.createExtraPlayer();
        final List<Request> requests = new ArrayList<>();
        final long creationNanos = scheduler.getNowNanos();
        int runningCount;

        /** The start of the latest erasure that was acknowledged. */
        long erasedBeforeNanos;

        /** The erasures that may yet take effect. */
        int openErasureCount;

        long lastErasureEndNanos;

        void startOperation() {
            if (isStopped) {
                return;
            }
            switch (requests.isEmpty() ? 0 : random.nextInt(12)) {
                case 0, 1, 2, 3 -> startRequest();
                case 4, 5 -> sendWrite(random.chooseElement(requests));
                case 6 -> sendCancellation(random.chooseElement(requests));
                case 7, 8 -> sendReplyRead(random.chooseElement(requests));
                case 9 -> sendErasure();
                default -> sendRead(random.nextBoolean(0.7) ? owner : partner);
            }
        }

        private void startRequest() {
            Request request = new Request(
                    requests.size(),
                    random.chooseElement(List.of(List.of(owner), List.of(owner, partner), List.of(partner, owner))));
            requests.add(request);
            long delayNanos = random.nextLogUniform(10 * MICROSECOND, 20 * MILLISECOND);
            switch (random.nextInt(8)) {
                case 0, 1 -> scheduler.scheduleAction(delayNanos, () -> sendCancellation(request));
                case 2 -> sendCancellation(request);
                case 3 -> scheduler.scheduleAction(delayNanos, this::sendErasure);
                default -> {}
            }
            sendWrite(request);
        }

        void sendWrite(Request request) {
            boolean isReplyErased = isReplyErased(request);
            List<String> command = new ArrayList<>(List.of("SESSION", SessionToken.NEW, "REQID", request.id));
            command.addAll(Commands.createTransaction(request.writtenPlayers.stream()
                    .map(player -> List.of("HINCRBY", getLedgerKey(player), request.field, "1"))
                    .toList()));
            sendCommand("erasure.write", command, reply -> {
                if (reply.hasErrorPrefix("REQIDREUSED")) {
                    checkInvariant(request.mayBeCancelled, "RetryGetsFirstReply", request, reply);
                    recordCancellation(request, reply);
                } else if (reply.isError()) {
                    checkRequestError(request, reply);
                } else {
                    checkResult(request, reply.getElement(1), isReplyErased);
                }
            });
        }

        private void sendCancellation(Request request) {
            request.mayBeCancelled = true;
            sendCommand("erasure.cancellation", List.of("CANCELREQUEST", request.getHomeKey(), request.id), reply -> {
                if (reply.isError()) {
                    checkRequestError(request, reply);
                } else if (reply.getText().equals("1")) {
                    cluster.getContext().coverage().countEvent("client.erasure.cancelledRequest");
                    recordCancellation(request, reply);
                } else {
                    recordConfirmation(request, reply);
                }
            });
        }

        private void sendReplyRead(Request request) {
            boolean isReplyErased = isReplyErased(request);
            boolean isConfirmed = request.confirmationNanos != NEVER;
            sendCommand("erasure.replyRead", List.of("GETREPLY", request.getHomeKey(), request.id), reply -> {
                if (reply.isError()) {
                    checkRequestError(request, reply);
                } else if (reply.isNull()) {
                    checkInvariant(!isConfirmed || mayHaveLostReply(request), "RetryGetsFirstReply", request, reply);
                } else if (!reply.getElement(0).isError()) {
                    checkResult(request, reply.getElement(0), isReplyErased);
                }
            });
        }

        private void sendErasure() {
            long startNanos = scheduler.getNowNanos();
            openErasureCount++;
            sendCommand("erasure", List.of("ERASETAG", owner.getTagText()), reply -> {
                if (!reply.isError()) {
                    erasedBeforeNanos = Math.max(erasedBeforeNanos, startNanos);
                    lastErasureEndNanos = scheduler.getNowNanos();
                    openErasureCount--;
                } else if (Commands.checkError(reply) == Player.Outcome.NOT_APPLIED) {
                    openErasureCount--;
                }
            });
        }

        void sendRead(Player player) {
            long startNanos = scheduler.getNowNanos();
            long erasedNanos = player.equals(owner) ? erasedBeforeNanos : 0;
            sendCommand("erasure.read", List.of("HGETALL", getLedgerKey(player)), reply -> {
                if (reply.isError()) {
                    Commands.checkError(reply);
                    return;
                }
                Map<String, String> ledger = reply.getFields();
                for (Request request : requests) {
                    if (ledger.containsKey(request.field)) {
                        checkInvariant("1".equals(ledger.get(request.field)), "AtMostOnceWrite", request, reply);
                        checkInvariant(
                                request.confirmationNanos >= erasedNanos, "ErasedWriteNeverReturns", request, reply);
                        recordConfirmation(request, reply);
                    } else if (request.writtenPlayers.contains(player) && request.confirmationNanos < startNanos) {
                        checkInvariant(player.equals(owner) && mayBeErased(request), "FreshRead", request, reply);
                    }
                }
            });
        }

        private void checkResult(Request request, Reply result, boolean isReplyErased) {
            checkInvariant(!isReplyErased, "ErasedReplyNeverReturns", request, result);
            checkInvariant(
                    request.firstReply == null || request.firstReply.equals(result),
                    "RetryGetsFirstReply",
                    request,
                    result);
            checkInvariant(
                    result.getElement(1).getElements().stream()
                            .allMatch(count -> count.getText().equals("1")),
                    "AtMostOnceWrite",
                    request,
                    result);
            request.firstReply = result;
            recordConfirmation(request, result);
        }

        private void checkRequestError(Request request, Reply reply) {
            if (reply.hasErrorPrefix("REQIDEXPIRED")) {
                checkInvariant(mayHaveLostReply(request), "RequestIdRetention", request, reply);
            } else {
                Commands.checkError(reply);
            }
        }

        private void recordConfirmation(Request request, Reply reply) {
            checkInvariant(!request.isCancelled, "CancelledRequestNeverRuns", request, reply);
            request.confirmationNanos = Math.min(request.confirmationNanos, scheduler.getNowNanos());
        }

        private void recordCancellation(Request request, Reply reply) {
            checkInvariant(request.confirmationNanos == NEVER, "CancelledRequestNeverRuns", request, reply);
            request.isCancelled = true;
        }

        private boolean isReplyErased(Request request) {
            return request.writtenPlayers.getFirst().equals(owner) && request.confirmationNanos < erasedBeforeNanos;
        }

        private boolean mayBeErased(Request request) {
            return openErasureCount > 0 || lastErasureEndNanos >= request.startNanos;
        }

        private boolean mayHaveLostReply(Request request) {
            return request.mayHaveExpired()
                    || (request.writtenPlayers.getFirst().equals(owner) && mayBeErased(request));
        }

        /** A forced recovery may lose any of the tag's requests, cancellations and erasures. */
        private void checkInvariant(boolean holds, String invariant, Request request, Reply reply) {
            if (!holds
                    && Stream.of(owner, partner)
                            .noneMatch(player -> players.getLosses().hasLossSince(player, creationNanos))) {
                throw new InvariantViolation(invariant, request + " meets the reply " + reply);
            }
        }

        private void sendCommand(String name, List<String> command, Consumer<Reply> callback) {
            runningCount++;
            RouterConnection.sendSingleCommand(random.chooseElement(cluster.getRouters()), command, reply -> {
                runningCount--;
                Commands.countReply(cluster.getContext(), name, reply);
                callback.accept(reply);
            });
        }
    }
}
