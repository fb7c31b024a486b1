package io.shardgate.simulator.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A token, and the trades that every read with it must reflect on all shards (P7). It runs one request at a time. */
final class TradeSession {
    enum Client {
        TOKENS,
        /** Its {@code CALL} carries one entry and records no participants, so it cannot detect every forced recovery. */
        TOKENS_AND_CALLS,
        /** It sends neither {@code TRANSACTIONS} nor {@code SPLITS}. */
        PLAIN_CALLS
    }

    final BitSet seenTrades = new BitSet();

    /** The trades whose reply has given this session an entry of each of their shards. */
    final BitSet ownTrades = new BitSet();

    private final SeededRandom random;
    private final Client client;

    /** The highest reply of each root shard, which a plain client keeps in place of a token. */
    private final Map<Integer, Long> sequencesByRootId = new HashMap<>();

    private String token = SessionToken.NEW;

    TradeSession(SeededRandom random) {
        this(
                random,
                random.nextBoolean()
                        ? Client.TOKENS
                        : random.chooseElement(List.of(Client.TOKENS_AND_CALLS, Client.PLAIN_CALLS)));
    }

    TradeSession(SeededRandom random, Client client) {
        this.random = random;
        this.client = client;
    }

    boolean usesCalls() {
        return client != Client.TOKENS;
    }

    /** Merges this session's token with that of a branch which has used no shard. */
    void mergeEmptyBranch(RouterHost router, Runnable callback) {
        RouterConnection.sendSingleCommand(router, List.of("TOKENMERGE", token, SessionToken.NEW), reply -> {
            token = reply.isError() ? token : reply.getText();
            callback.run();
        });
    }

    /** {@code requestId} is empty for a read, and {@code home} has the command's first key. */
    void sendCommand(RouterHost router, Player home, String requestId, List<String> command, Consumer<Reply> callback) {
        if (client == Client.PLAIN_CALLS) {
            long sequence = sequencesByRootId.getOrDefault(home.shardId, SessionToken.NO_SEQUENCE);
            RouterConnection.sendCall(
                    router,
                    List.of("POOLS"),
                    sequence,
                    false,
                    requestId,
                    command,
                    callback,
                    (newSequence, _) -> sequencesByRootId.merge(home.shardId, newSequence, Math::max));
            return;
        } else if (usesCalls() && !token.equals(SessionToken.NEW) && random.nextBoolean(0.3)) {
            sendCall(router, home, requestId, command, callback);
            return;
        }
        List<String> arguments = new ArrayList<>(List.of("SESSION", token));
        arguments.addAll(requestId.isEmpty() ? List.of() : List.of("REQID", requestId));
        arguments.addAll(command);
        RouterConnection.sendSingleCommand(router, arguments, reply -> {
            token = reply.isError() ? token : reply.getElement(0).getText();
            callback.accept(reply.isError() ? reply : reply.getElement(1));
        });
    }

    private void sendCall(
            RouterHost router, Player home, String requestId, List<String> command, Consumer<Reply> callback) {
        SessionToken entries = SessionToken.parseToken(token.getBytes(US_ASCII));
        RouterConnection.sendCall(
                router,
                List.of("POOLS", "TRANSACTIONS", "SPLITS", "ENTRIES"),
                entries.findMaxSequence(home::isInShard),
                false,
                requestId,
                command,
                callback,
                (newSequence, announcedShardIds) -> token = Commands.applyCallSequence(
                        entries,
                        announcedShardIds.stream().filter(home::isInShard).reduce(home.shardId, Math::max),
                        newSequence));
    }
}
