package io.shardgate.simulator.workload;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.workload.Player.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A token, and the writes that every read with it must reflect (P2, P5). It runs one request at a time. */
public final class Session {
    /** {@code requestId} is empty for a read or a cancellation. */
    private record Request(Player player, boolean isFresh, String requestId, List<String> command) {}

    private static final int FIRST_UNUSED_SHARD_ID = 1_000;
    private static final int MAX_FILLER_TEXT_LENGTH = 15;

    private final Players players;
    /** Has an entry for each player of each shard that the session has used. */
    private final Map<Player, BitSet> requiredWrites = new LinkedHashMap<>();

    /** The highest value of each player's counter that the session has read. */
    private final Map<Player, Long> seenCounts = new HashMap<>();

    private String token = SessionToken.NEW;
    private boolean isMultiplexed;
    private boolean isPlainClient;

    public Session(Players players) {
        this.players = players;
    }

    public String getToken() {
        return token;
    }

    /** Chooses between CALL and SESSION for the following requests. */
    void setMultiplexed(boolean isMultiplexed) {
        this.isMultiplexed = isMultiplexed;
    }

    /** Makes CALL keep one entry for all descendants of a root shard. */
    void setPlainClient(boolean isPlainClient) {
        this.isPlainClient = isPlainClient;
    }

    /**
     * Adds the entries that a use of many further shards would, until at most a few bytes are free. Each later growth of the token then
     * evicts its oldest entries, which are those of the real shards.
     */
    void fillToken(SeededRandom random) {
        if (token.equals(SessionToken.NEW)) {
            return;
        }
        SessionToken entries = SessionToken.parseToken(token.getBytes(StandardCharsets.US_ASCII));
        int minLength =
                SessionToken.MAX_TEXT_LENGTH - random.nextInt(MAX_FILLER_TEXT_LENGTH, 3 * MAX_FILLER_TEXT_LENGTH);
        while (entries.toString().length() < minLength) {
            int shardId = random.nextInt(FIRST_UNUSED_SHARD_ID, Slots.SLOT_COUNT);
            entries = entries.raiseEntry(shardId, random.nextBoolean(0.8) ? FoldedSequences.foldSequence(1) : 1);
        }
        token = entries.toString();
    }

    public Session createCopy() {
        Session copy = new Session(players);
        copy.token = token;
        copy.addRequiredWrites(requiredWrites);
        copy.seenCounts.putAll(seenCounts);
        return copy;
    }

    /** Sends one attempt of a read, checks the reply, and passes it to {@code callback}. */
    public void sendRead(
            RouterHost router, Player player, boolean readsAllKeys, boolean isFresh, Consumer<Reply> callback) {
        boolean mustBeFresh = isFresh || !requiredWrites.containsKey(player);
        Map<Player, BitSet> earlierWrites = mustBeFresh ? players.copyConfirmedWrites(player.shardId) : Map.of();
        sendCommand(router, new Request(player, isFresh, "", Commands.createRead(player, readsAllKeys)), reply -> {
            if (reply.isError()) {
                Commands.checkError(reply);
            } else {
                recordShardUse(player, earlierWrites);
                BitSet required = getRequiredWrites(player);
                required.or(Commands.checkRead(
                        player, readsAllKeys, reply, required, mustBeFresh ? "FreshRead" : "TokenRead"));
                checkCount(player, player.countSessionWrites(required));
            }
            callback.accept(reply);
        });
    }

    /** Reads the saved games and the counters of {@code readPlayers}, whose slots may differ, with one {@code MGET}. */
    void sendMultiSlotRead(RouterHost router, List<Player> readPlayers, Consumer<Reply> callback) {
        List<String> command = new ArrayList<>(List.of("MGET"));
        Map<Player, Map<Player, BitSet>> earlierWritesByPlayer = new LinkedHashMap<>();
        for (Player player : readPlayers) {
            command.addAll(List.of(player.savedGameKey, player.counterKey));
            earlierWritesByPlayer.put(player, copyWritesBeforeFirstUse(player));
        }
        sendCommand(router, new Request(readPlayers.getFirst(), false, "", command), reply -> {
            if (!reply.isError()) {
                for (int index = 0; index < readPlayers.size(); index++) {
                    Player player = readPlayers.get(index);
                    player.checkSavedGame(
                            reply.getElement(2 * index), requiredWrites.getOrDefault(player, new BitSet()));
                    Reply counter = reply.getElement(2 * index + 1);
                    checkCount(player, counter.isNull() ? 0 : Long.parseLong(counter.getText()));
                }
                earlierWritesByPlayer.forEach(this::recordShardUse);
            } else if (!isMultiplexed || !reply.hasErrorPrefix("CROSSSLOT")) {
                Commands.checkError(reply);
            }
            callback.accept(reply);
        });
    }

    private void checkCount(Player player, long count) {
        long minCount = Math.max(
                seenCounts.getOrDefault(player, 0L),
                player.countSessionWrites(requiredWrites.getOrDefault(player, new BitSet())));
        if (count < minCount) {
            throw new InvariantViolation("TokenRead", player + " has count=" + count + " after minCount=" + minCount);
        }
        seenCounts.put(player, count);
    }

    /** Reads the stored reply of {@code request}, which a session has got before. */
    void sendReplyRead(RouterHost router, SessionWrite request, Consumer<Reply> callback) {
        Player player = request.write.player;
        Map<Player, BitSet> earlierWrites = copyWritesBeforeFirstUse(player);
        List<String> command = List.of("GETREPLY", player.profileKey, request.requestId);
        sendCommand(router, new Request(player, false, "", command), reply -> {
            if (reply.isError()) {
                Commands.checkError(reply);
            } else {
                if (!reply.isNull() || players.getWallClockMillis() < request.expiryMillis) {
                    request.checkSameReply(reply.isNull() ? reply : reply.getElement(0));
                }
                recordShardUse(player, earlierWrites);
            }
            callback.accept(reply);
        });
    }

    /** Cancels {@code request}, whose reply a session has got before. The next read of a shard that this session has not used must still be fresh. */
    void sendCancellation(RouterHost router, SessionWrite request, Consumer<Reply> callback) {
        Write write = request.write;
        List<String> command = List.of("CANCELREQUEST", write.player.profileKey, request.requestId);
        sendCommand(router, new Request(write.player, false, "", command), reply -> {
            if (reply.isError()) {
                checkWriteError(request, reply);
            } else if (!reply.getText().equals("0")) {
                throw new InvariantViolation("RetryGetsFirstReply", write + " has run, and was cancelled: " + reply);
            } else if (requiredWrites.containsKey(write.player) && !write.hasFailedGuard) {
                getRequiredWrites(write.player).set(write.number);
            }
            callback.accept(reply);
        });
    }

    private Map<Player, BitSet> copyWritesBeforeFirstUse(Player player) {
        return requiredWrites.containsKey(player) ? Map.of() : players.copyConfirmedWrites(player.shardId);
    }

    /** Sends one attempt of a write, checks the reply, and passes it to {@code callback}. */
    public void sendWrite(RouterHost router, SessionWrite request, Consumer<Reply> callback) {
        Write write = request.write;
        write.player.beginAttempt(write);
        List<String> command = players.createTransaction(write);
        sendCommand(router, new Request(write.player, false, request.requestId, command), reply -> {
            write.player.endAttempt(write, checkWriteReply(request, reply));
            callback.accept(reply);
        });
    }

    /** Sends one attempt of each write at once, with one token. Then reads with the token of the last reply. */
    void sendPipelinedWrites(RouterHost router, List<SessionWrite> requests, Runnable callback) {
        RouterConnection connection = new RouterConnection(router);
        int[] remainingCount = {requests.size()};
        for (SessionWrite request : requests) {
            Session copy = createCopy();
            Write write = request.write;
            write.player.beginAttempt(write);
            Request command = new Request(write.player, false, request.requestId, players.createTransaction(write));
            connection.sendCommand(createSessionArguments(command), reply -> {
                write.player.endAttempt(write, copy.checkWriteReply(request, copy.takeToken(reply)));
                if (--remainingCount[0] == 0) {
                    connection.closeConnection();
                    copy.sendRead(router, write.player, true, false, _ -> callback.run());
                }
            });
        }
    }

    /** Merges the token of {@code other} into this session's. */
    public void sendMerge(RouterHost router, Session other, Consumer<Reply> callback) {
        Session merged = other.createCopy();
        RouterConnection.sendSingleCommand(router, List.of("TOKENMERGE", token, merged.token), reply -> {
            if (reply.isError()) {
                Commands.checkError(reply);
            } else {
                token = reply.getText();
                addRequiredWrites(merged.requiredWrites);
                merged.seenCounts.forEach((player, count) -> seenCounts.merge(player, count, Math::max));
            }
            callback.accept(reply);
        });
    }

    private Outcome checkWriteError(SessionWrite request, Reply reply) {
        if (reply.hasErrorPrefix("REQIDEXPIRED")) {
            if (players.getWallClockMillis() < request.expiryMillis) {
                throw new InvariantViolation("RequestIdRetention", request.write + " got " + reply);
            }
            return Outcome.UNKNOWN;
        }
        return Commands.checkError(reply);
    }

    private Outcome checkWriteReply(SessionWrite request, Reply reply) {
        if (reply.isError()) {
            return checkWriteError(request, reply);
        }
        request.checkSameReply(reply);
        recordShardUse(request.write.player, request.earlierWrites);
        Outcome outcome = Commands.checkTransaction(request.write, reply);
        if (outcome == Outcome.APPLIED) {
            getRequiredWrites(request.write.player).set(request.write.number);
        }
        return outcome;
    }

    private void sendCommand(RouterHost router, Request request, Consumer<Reply> callback) {
        if (isMultiplexed && !token.equals(SessionToken.NEW)) {
            sendCall(router, request, callback);
            return;
        }
        RouterConnection.sendSingleCommand(
                router, createSessionArguments(request), reply -> callback.accept(takeToken(reply)));
    }

    private List<String> createSessionArguments(Request request) {
        List<String> arguments = new ArrayList<>(List.of("SESSION", token));
        arguments.addAll(request.requestId.isEmpty() ? List.of() : List.of("REQID", request.requestId));
        arguments.addAll(request.isFresh ? List.of("FRESH") : List.of());
        arguments.addAll(request.command);
        return arguments;
    }

    /** Adopts the token in a reply to SESSION, and returns the command's reply. */
    private Reply takeToken(Reply reply) {
        if (reply.isError()) {
            return reply;
        }
        String sentToken = token;
        token = reply.getElement(0).getText();
        if (sentToken.length() > SessionToken.MAX_TEXT_LENGTH / 2) {
            countEvictions(sentToken);
        }
        return reply.getElement(1);
    }

    private void countEvictions(String formerToken) {
        SessionToken entries = SessionToken.parseToken(token.getBytes(StandardCharsets.US_ASCII));
        SessionToken.parseToken(formerToken.getBytes(StandardCharsets.US_ASCII)).visitEntries((shardId, _) -> {
            if (ShardIds.getRootId(shardId) < FIRST_UNUSED_SHARD_ID
                    && entries.getSequence(shardId) == SessionToken.NO_SEQUENCE) {
                players.context.coverage().countEvent("client.evictedEntry");
            }
        });
    }

    /** Sends the shard's entry in place of the token, and raises it by the reply, as the client library does. */
    private void sendCall(RouterHost router, Request request, Consumer<Reply> callback) {
        SessionToken entries = SessionToken.parseToken(token.getBytes(StandardCharsets.US_ASCII));
        // A client without SPLITS cannot import the entry of a child.
        boolean isFolding = isPlainClient
                && entries.findMaxSequence(shardId -> !ShardIds.isRoot(shardId)) == SessionToken.NO_SEQUENCE;
        // The router's own errors return the sent entry and announce no shard, so the token's splits count too.
        int knownShardId = ShardIds.streamPath(players.findSmallestShardId(request.player))
                .filter(shardId -> entries.getSequence(shardId) != SessionToken.NO_SEQUENCE)
                .reduce(request.player.shardId, Math::max);
        RouterConnection.sendCall(
                router,
                isFolding
                        ? List.of("POOLS")
                        : request.player.shardId % 2 == 0
                                ? List.of("POOLS", "TRANSACTIONS", "SPLITS", "ENTRIES")
                                : List.of("POOLS", "TRANSACTIONS", "SPLITS"),
                entries.findMaxSequence(request.player::isInShard),
                request.isFresh,
                request.requestId,
                request.command,
                callback,
                (newSequence, announcedShardIds) -> token = Commands.applyCallSequence(
                        entries,
                        announcedShardIds.stream()
                                .filter(request.player::isInShard)
                                .reduce(knownShardId, Math::max),
                        newSequence));
    }

    /** A logged split may be uncommitted. The token then has the entry of the parent, which must also cover the sibling's {@code earlierWrites}. */
    private void recordShardUse(Player player, Map<Player, BitSet> earlierWrites) {
        addRequiredWrites(players.retainShardOf(player, earlierWrites));
        if (token.equals(SessionToken.NEW)) {
            return;
        }
        SessionToken entries = SessionToken.parseToken(token.getBytes(StandardCharsets.US_ASCII));
        ShardIds.streamPath(players.findSmallestShardId(player))
                .filter(shardId -> entries.getSequence(shardId) != SessionToken.NO_SEQUENCE)
                .limit(1)
                .filter(shardId -> !FoldedSequences.isFolded(entries.getSequence(shardId)))
                .forEach(shardId -> earlierWrites.forEach((other, numbers) -> {
                    if (other.isInShard(shardId)) {
                        requiredWrites.putIfAbsent(other, (BitSet) numbers.clone());
                    }
                }));
    }

    private void addRequiredWrites(Map<Player, BitSet> writes) {
        writes.forEach((player, numbers) -> getRequiredWrites(player).or(numbers));
    }

    private BitSet getRequiredWrites(Player player) {
        return requiredWrites.computeIfAbsent(player, _ -> new BitSet());
    }
}
