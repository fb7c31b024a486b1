package io.shardgate.simulator.recovery;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.FeatureLoad;
import io.shardgate.simulator.workload.Player;
import io.shardgate.simulator.workload.Players;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Clients whose checks hold although acknowledged writes are lost. Each write adds a field of its own to a ledger, and keeps
 * its token and key version, so a reply shows whether the history that it came from contains that write.
 */
final class LedgerWorkload {
    private static final int MAX_RUNNING_OPERATIONS = 30;

    /** Of the writes that were kept, the latest ones of each ledger are checked after a recovery. */
    private static final int CHECKED_KEPT_WRITE_COUNT = 5;

    private static final class Write {
        final Player player;
        final String field;
        String token = SessionToken.NEW;
        long version;
        boolean isLost;
        boolean mayBeLost;
        boolean wasTokenRefused;
        boolean isOfOriginalCluster;

        Write(Player player, String field) {
            this.player = player;
            this.field = field;
        }

        List<String> createCommand() {
            String key = player.getProfileKey();
            return List.of(
                    "SESSION",
                    SessionToken.NEW,
                    "REQID",
                    field,
                    "TXN",
                    "4",
                    "HINCRBY",
                    key,
                    field,
                    "1",
                    "2",
                    "KEYVERSION",
                    key);
        }

        List<String> createTokenRead() {
            return List.of("SESSION", token, "HGET", player.getProfileKey(), field);
        }

        boolean isInToken() {
            return !token.equals(SessionToken.NEW);
        }

        @Override
        public String toString() {
            return "the write of field=" + field + " to shardId=" + player.getShardId() + " at sequence=" + version;
        }
    }

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final Players players;
    private final List<Write> acknowledgedWrites = new ArrayList<>();
    private final Map<Long, List<Integer>> shardIdsByVersion = new HashMap<>();
    private final List<Runnable> openTransactions = new ArrayList<>();
    private int writeCount;
    private int runningCount;
    private int remainingWriteCount;
    private boolean isStopped;

    LedgerWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.random = context.random();
        this.players = new Players(cluster, random.nextInt(1, 4));
    }

    void startLoad() {
        context.scheduler().scheduleAction(random.nextLong(60 * MILLISECOND), () -> {
            if (!isStopped) {
                startOperation(random.chooseElement(players.getAllPlayers()));
                startLoad();
            }
        });
    }

    void resumeLoad() {
        isStopped = false;
        startLoad();
    }

    void stopLoad() {
        isStopped = true;
    }

    /** Starts a few operations soon, on {@code shardId}. */
    void startBurst(int shardId) {
        for (int count = random.nextInt(1, 4); count > 0 && remainingWriteCount > 0; count--) {
            context.scheduler()
                    .scheduleAction(
                            random.nextLong(3 * MILLISECOND),
                            () -> startOperation(random.chooseElement(players.getShardPlayers(shardId))));
        }
    }

    void setRemainingWriteCount(int count) {
        remainingWriteCount = count;
    }

    /** Watches and reads every ledger. {@link #checkHistory} executes the transactions. */
    void watchLedgers() {
        for (Player player : players.getAllPlayers()) {
            RouterConnection connection = new RouterConnection(random.chooseElement(cluster.getRouters()));
            List<String> read = List.of("HGETALL", player.getProfileKey());
            connection.sendUnlessFailed(
                    List.of("WATCH", player.getProfileKey()),
                    _ -> {},
                    _ -> connection.sendUnlessFailed(
                            read,
                            _ -> {},
                            ledger -> openTransactions.add(() -> finishTransaction(connection, read, ledger))));
        }
    }

    /** Allows the loss of the acknowledged writes that follow {@code heldSequences}, which are by shard ID. */
    void acceptLossAfter(Map<Integer, Long> heldSequences) {
        for (Write write : acknowledgedWrites) {
            write.mayBeLost = write.isLost || !isHeld(write, heldSequences);
        }
    }

    /** Call it while no request runs. From now on, the tokens of the writes so far are those of another cluster. */
    void beginRestore() {
        acknowledgedWrites.forEach(write -> write.isOfOriginalCluster = true);
    }

    /** Requires a restored cluster to refuse the last tokens from before {@link #beginRestore}, and continues with new sessions. */
    void replaceTokens() {
        for (Write write : acknowledgedWrites.reversed().stream()
                .filter(write -> write.isOfOriginalCluster)
                .limit(CHECKED_KEPT_WRITE_COUNT)
                .toList()) {
            checkInvariant(runUntilAnswered(write.createTokenRead()).isError(), "OriginalTokenIsRefused", write);
        }
        for (Write write : acknowledgedWrites) {
            write.token = SessionToken.NEW;
        }
    }

    /** Returns a test of whether a write that {@code heldSequences} now include has been lost since. */
    BooleanSupplier createLossDetector(Map<Integer, Long> heldSequences) {
        List<Write> heldWrites = acknowledgedWrites.stream()
                .filter(write -> !write.isLost && isHeld(write, heldSequences))
                .toList();
        return () -> heldWrites.stream().anyMatch(write -> write.isLost);
    }

    /** Compares every ledger with the acknowledged writes. The cluster must be free of faults. */
    void checkHistory() {
        List.copyOf(openTransactions).forEach(Runnable::run);
        openTransactions.clear();
        for (Player player : players.getAllPlayers()) {
            List<Write> writes = acknowledgedWrites.stream()
                    .filter(write -> write.player.equals(player))
                    .toList();
            Map<String, String> ledger =
                    runUntilAnswered(List.of("HGETALL", player.getProfileKey())).getFields();
            long version = Long.parseLong(runUntilAnswered(List.of("KEYVERSION", player.getProfileKey()))
                    .getText());
            checkInvariant(ledger.values().stream().allMatch("1"::equals), "AtMostOnceWrite", ledger);
            int keptCount = 0;
            for (Write write : writes.reversed()) {
                write.isLost = !ledger.containsKey(write.field);
                if (write.isLost) {
                    context.coverage().countEvent("recovery.lostWrite");
                    checkInvariant(write.mayBeLost, "SurvivingWriteIsKept", write);
                    checkInvariant(write.version != version, "UniqueKeyVersion", write);
                    checkInvariant(
                            !write.isInToken()
                                    || runUntilAnswered(write.createTokenRead()).isError(),
                            "LostTokenIsRefused",
                            write);
                } else {
                    checkInvariant(!write.wasTokenRefused, "KeptTokenIsAccepted", write);
                    if (keptCount++ < CHECKED_KEPT_WRITE_COUNT) {
                        checkInvariant(
                                "1"
                                        .equals(getResult(runUntilAnswered(write.createTokenRead()))
                                                .text()),
                                "KeptTokenIsAccepted",
                                write);
                        checkInvariant(
                                getVersion(runUntilAnswered(write.createCommand())) == write.version,
                                "RetryGetsFirstReply",
                                write);
                    }
                }
                write.mayBeLost = write.isLost;
                write.wasTokenRefused = false;
            }
        }
    }

    /** Requires a cluster without faults and losses to take writes, to have every acknowledged one, and to converge. */
    void checkFinalState(List<FeatureLoad> featureLoads) {
        writeEveryLedger();
        checkHistory();
        cluster.waitUntilHealthy();
        featureLoads.forEach(FeatureLoad::checkFinalState);
        ConvergenceChecker.waitUntilConverged(cluster);
    }

    /** Requires every ledger to take a write. */
    void writeEveryLedger() {
        for (Player player : players.getAllPlayers()) {
            Write write = new Write(player, "w" + writeCount++);
            recordWrite(write, runUntilAnswered(write.createCommand()));
        }
    }

    private static boolean isHeld(Write write, Map<Integer, Long> heldSequences) {
        return heldSequences.entrySet().stream()
                .anyMatch(held -> write.player.isInShard(held.getKey()) && write.version <= held.getValue());
    }

    private void startOperation(Player player) {
        if (runningCount >= MAX_RUNNING_OPERATIONS) {
            return;
        }
        if (remainingWriteCount > 0 && random.nextBoolean(0.7)) {
            remainingWriteCount--;
            Write write = new Write(player, "w" + writeCount++);
            sendCommand(write.createCommand(), reply -> recordWrite(write, reply));
        } else if (!acknowledgedWrites.isEmpty()) {
            Write write = acknowledgedWrites.get(
                    acknowledgedWrites.size() - (int) random.nextLogUniform(1, acknowledgedWrites.size()));
            if (random.nextBoolean() && write.isInToken()) {
                sendTokenRead(write);
            } else {
                sendGuardedRead(write);
            }
        }
    }

    private void recordWrite(Write write, Reply reply) {
        if (!reply.isError()) {
            SessionToken token =
                    SessionToken.parseToken(reply.getElement(0).getText().getBytes(UTF_8));
            // A merge with a branch that has not used the shard must keep the evidence of the write.
            write.token = (random.nextBoolean(0.1)
                            ? token.mergeWith(SessionToken.createEmpty(token.getClusterId()))
                            : token)
                    .toString();
            write.version = getVersion(reply);
            // Only shards without a common slot, such as siblings, may use the same version.
            int shardId = players.findSmallestShardId(write.player);
            List<Integer> shardIds = shardIdsByVersion.computeIfAbsent(write.version, _ -> new ArrayList<>());
            checkInvariant(
                    shardIds.stream().noneMatch(otherId -> ShardIds.haveCommonSlots(otherId, shardId)),
                    "UniqueKeyVersion",
                    write);
            shardIds.add(shardId);
            acknowledgedWrites.add(write);
        }
    }

    private void sendTokenRead(Write write) {
        sendCommand(write.createTokenRead(), reply -> {
            write.wasTokenRefused |= reply.hasErrorPrefix("BADTOKEN") && !write.isLost && !write.isOfOriginalCluster;
            checkInvariant(reply.isError() || !getResult(reply).isNull(), "TokenRead", write);
        });
    }

    private void sendGuardedRead(Write write) {
        String key = write.player.getProfileKey();
        sendCommand(
                List.of("TXN", "3", "REQUIREVERSION", key, Long.toString(write.version), "3", "HGET", key, write.field),
                reply -> {
                    boolean hasPassed =
                            !reply.isError() && reply.getElement(0).getText().equals("1");
                    checkInvariant(
                            !hasPassed || !reply.getElement(1).getElement(1).isNull(), "UniqueKeyVersion", write);
                });
    }

    private void finishTransaction(RouterConnection connection, List<String> read, Reply watchedLedger) {
        connection.sendCommand(List.of("MULTI"), _ -> {});
        connection.sendCommand(read, _ -> {});
        connection.sendCommand(List.of("EXEC"), reply -> {
            connection.closeConnection();
            checkInvariant(
                    reply.isError()
                            || reply.isNull()
                            || reply.getElement(0).getFields().equals(watchedLedger.getFields()),
                    "WatchIsolation",
                    reply);
        });
    }

    private void sendCommand(List<String> command, Consumer<Reply> callback) {
        runningCount++;
        RouterConnection.sendSingleCommand(random.chooseElement(cluster.getRouters()), command, reply -> {
            runningCount--;
            checkInvariant(
                    !reply.isError()
                            || Stream.of("TRYAGAIN", "TIMEOUT", "CLUSTERDOWN", "DISCONNECTED", "BADTOKEN")
                                    .anyMatch(reply::hasErrorPrefix),
                    "OnlyRetryableErrors",
                    reply);
            callback.accept(reply);
        });
    }

    /** Returns the first reply that is a result or BADTOKEN. */
    private Reply runUntilAnswered(List<String> command) {
        List<Reply> replies = new ArrayList<>();
        cluster.waitUntilResolved(() -> {
            replies.clear();
            sendCommand(command, replies::add);
            context.scheduler().runUntil(() -> !replies.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
            return Optional.of(replies.getFirst())
                    .filter(reply -> reply.isError() && !reply.hasErrorPrefix("BADTOKEN"))
                    .map(reply -> command + " got " + reply);
        });
        return replies.getFirst();
    }

    private static Reply getResult(Reply sessionReply) {
        return sessionReply.isError() ? sessionReply : sessionReply.getElement(1);
    }

    private static long getVersion(Reply writeReply) {
        return Long.parseLong(getResult(writeReply).getElement(1).getElement(1).getText());
    }

    private static void checkInvariant(boolean holds, String invariant, Object subject) {
        if (!holds) {
            throw new InvariantViolation(invariant, subject.toString());
        }
    }
}
