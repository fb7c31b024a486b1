package io.shardgate.bench.verify;

import static io.shardgate.bench.verify.HistoryVerifier.LIVE_GENERATOR_INDEX;

import io.shardgate.bench.history.Operation;
import io.shardgate.bench.history.Operation.Kind;
import io.shardgate.protocol.ShardIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no operation on one root shard or its descendants shows an older state than it must. Times are compared only within a generator.
 * Between generators, order comes from values: a reply that shows another generator's purchase ended after that
 * purchase began, and therefore after everything that the other generator had finished by then.
 */
final class ShardChecker {
    private static final long NO_TIME = Long.MIN_VALUE;

    private final List<Operation> operations;
    private final boolean isPartial;
    private final Findings findings;
    private final Map<Integer, Player> players = new HashMap<>();
    private final Map<Integer, Generator> generators = new TreeMap<>();

    private record Player(PlayerChecker checker, Map<Integer, Timeline> timelinesByGenerator) {}

    /**
     * One generator's view of the shard.
     *
     * @param replies the operations that show a state, by end time
     * @param knownTimes for each other generator, maps a local time to a time of that generator that had passed by then
     */
    private record Generator(List<Operation> replies, Map<Integer, NavigableMap<Long, Long>> knownTimes) {}

    private record SessionShard(long sessionId, int shardId) {}

    private record SessionPlayer(long sessionId, int playerId) {}

    ShardChecker(List<Operation> operations, boolean isPartial, Findings findings) {
        this.operations = operations;
        this.isPartial = isPartial;
        this.findings = findings;
    }

    void checkShard(ContentChecker contentChecker) {
        operations.sort(Comparator.comparingLong(Operation::endNanos));
        operations.stream()
                .collect(Collectors.groupingBy(Operation::playerId))
                .forEach((playerId, playerOperations) -> {
                    PlayerChecker checker = new PlayerChecker(playerOperations, isPartial, findings);
                    checker.checkPlayer(contentChecker);
                    players.put(playerId, new Player(checker, new HashMap<>(2)));
                });
        operations.forEach(this::indexOperation);
        for (Player player : players.values()) {
            player.checker.getAcknowledgedPurchases().forEach(this::checkPurchaseOrder);
        }
        operations.stream()
                .collect(Collectors.groupingBy(Operation::generatorIndex))
                .forEach(this::checkReads);
    }

    private void indexOperation(Operation operation) {
        Generator generator = generators.computeIfAbsent(
                operation.generatorIndex(), index -> new Generator(new ArrayList<>(), new HashMap<>()));
        if (!operation.hasState()) {
            return;
        }
        generator.replies.add(operation);
        Player player = getPlayer(operation);
        player.timelinesByGenerator
                .computeIfAbsent(operation.generatorIndex(), index -> new Timeline())
                .addReply(operation);
        addKnownTime(generator, operation, player.checker.findOrigin(operation.purchaseCount()));
        if (operation.kind().isWrite()) {
            addKnownTime(generator, operation, player.checker.findOrigin(operation.purchaseCount() - 1));
        }
    }

    private static void addKnownTime(Generator generator, Operation reply, @Nullable Operation origin) {
        if (origin != null && origin.generatorIndex() != reply.generatorIndex()) {
            NavigableMap<Long, Long> times =
                    generator.knownTimes.computeIfAbsent(origin.generatorIndex(), index -> new TreeMap<>());
            if (times.isEmpty() || origin.startNanos() > times.lastEntry().getValue()) {
                times.put(reply.endNanos(), origin.startNanos());
            }
        }
    }

    /** A purchase must come after every state that was visible before its first attempt began. */
    private void checkPurchaseOrder(PurchaseAttempts purchase) {
        Operation reply = Objects.requireNonNull(purchase.answeredAttempt);
        Operation newest = findNewestBefore(reply, purchase.firstAttempt.startNanos());
        if (newest != null && newest.purchaseCount() >= reply.purchaseCount()) {
            findings.addViolation(ViolationKind.LOST_WRITE, reply, "before it began, " + newest.formatSummary());
        }
    }

    /** Visits one generator's operations by start time, after applying the replies that had ended by then. */
    private void checkReads(int generatorIndex, List<Operation> generatorOperations) {
        List<Operation> replies = Objects.requireNonNull(generators.get(generatorIndex)).replies;
        generatorOperations.sort(Comparator.comparingLong(Operation::startNanos));
        Map<Long, Long> firstStartBySession = new HashMap<>();
        Map<SessionShard, Long> tokenTimeBySession = new HashMap<>();
        Map<SessionPlayer, Operation> newestReplies = new HashMap<>();
        int replyIndex = 0;
        for (Operation operation : generatorOperations) {
            while (replyIndex < replies.size() && replies.get(replyIndex).endNanos() < operation.startNanos()) {
                Operation reply = replies.get(replyIndex++);
                newestReplies.merge(
                        new SessionPlayer(reply.sessionId(), reply.playerId()), reply, ShardChecker::selectNewer);
                // These raise the token past every write on the shard that was acknowledged before they began.
                if (reply.kind() == Kind.FRESH_READ || reply.kind() == Kind.PURCHASE) {
                    tokenTimeBySession.merge(
                            new SessionShard(reply.sessionId(), reply.shardId()), reply.startNanos(), Math::max);
                }
            }
            long firstStartNanos =
                    firstStartBySession.computeIfAbsent(operation.sessionId(), id -> operation.startNanos());
            if (!operation.hasState() || operation.kind().isWrite()) {
                continue;
            }
            if (operation.kind() != Kind.SESSION_READ) {
                checkRead(
                        operation,
                        findNewestBefore(operation, operation.startNanos()),
                        operation.kind() == Kind.FINAL_READ ? ViolationKind.LOST_WRITE : ViolationKind.STALE_FRESH_READ,
                        "before it began, ");
                continue;
            }
            checkSessionRead(
                    operation,
                    newestReplies.get(new SessionPlayer(operation.sessionId(), operation.playerId())),
                    firstStartNanos,
                    ShardIds.streamPath(operation.shardId())
                            .mapToLong(shardId -> tokenTimeBySession.getOrDefault(
                                    new SessionShard(operation.sessionId(), shardId), NO_TIME))
                            .max()
                            .orElseThrow());
        }
    }

    private void checkSessionRead(Operation read, @Nullable Operation ownReply, long firstStartNanos, long tokenNanos) {
        if (checkRead(read, ownReply, ViolationKind.STALE_TOKEN_READ, "earlier in the session, ")
                && checkRead(
                        read,
                        findNewestBefore(read, firstStartNanos),
                        ViolationKind.STALE_FRESH_READ,
                        "before the session first used the shard, ")
                && tokenNanos > firstStartNanos) {
            checkRead(
                    read,
                    findNewestBefore(read, tokenNanos),
                    ViolationKind.STALE_TOKEN_READ,
                    "before the session's last purchase or fresh read on the shard began, ");
        }
    }

    /** Returns whether {@code read} shows at least the state of {@code earlierReply}. */
    private boolean checkRead(Operation read, @Nullable Operation earlierReply, ViolationKind kind, String relation) {
        if (earlierReply != null && earlierReply.purchaseCount() > read.purchaseCount()) {
            findings.addViolation(kind, read, relation + earlierReply.formatSummary());
            return false;
        }
        return true;
    }

    /** Returns the newest state of the operation's player that any generator provably saw before {@code localNanos}. */
    private @Nullable Operation findNewestBefore(Operation operation, long localNanos) {
        Operation newest = null;
        for (Map.Entry<Integer, Timeline> entry :
                getPlayer(operation).timelinesByGenerator.entrySet()) {
            long timeNanos = translateTime(operation.generatorIndex(), localNanos, entry.getKey());
            Operation candidate = entry.getValue().findNewestBefore(timeNanos);
            if (candidate != null) {
                newest = newest == null ? candidate : selectNewer(newest, candidate);
            }
        }
        return newest;
    }

    /** Returns a time on the clock of {@code otherIndex} that had passed at {@code localNanos}. */
    private long translateTime(int localIndex, long localNanos, int otherIndex) {
        if (localIndex == otherIndex) {
            return localNanos;
        }
        if (localIndex == LIVE_GENERATOR_INDEX) {
            return Long.MAX_VALUE;
        }
        NavigableMap<Long, Long> times =
                Objects.requireNonNull(generators.get(localIndex)).knownTimes.get(otherIndex);
        Map.Entry<Long, Long> known = times == null ? null : times.lowerEntry(localNanos);
        return known == null ? NO_TIME : known.getValue();
    }

    private Player getPlayer(Operation operation) {
        return Objects.requireNonNull(players.get(operation.playerId()));
    }

    private static Operation selectNewer(Operation first, Operation second) {
        return second.purchaseCount() > first.purchaseCount() ? second : first;
    }
}
