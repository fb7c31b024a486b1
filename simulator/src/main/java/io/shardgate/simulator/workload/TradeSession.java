package io.shardgate.simulator.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.CallSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** A token, and the trades that every read with it must reflect on all shards (P7). It runs one request at a time. */
final class TradeSession {
    final BitSet seenTrades = new BitSet();

    /** The trades whose reply has given this session an entry of each of their shards. */
    final BitSet ownTrades = new BitSet();

    private final SeededRandom random;
    private final boolean usesCalls;
    private String token = SessionToken.NEW;

    /** This class's {@code CALL} carries one entry and records no participants, so it cannot detect every forced recovery. */
    TradeSession(SeededRandom random, boolean usesCalls) {
        this.random = random;
        this.usesCalls = usesCalls;
    }

    boolean usesCalls() {
        return usesCalls;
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
        if (usesCalls && !token.equals(SessionToken.NEW) && random.nextBoolean(0.3)) {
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
        List<String> arguments = new ArrayList<>(
                List.of("CALL", "1", Long.toString(entries.findMaxSequence(home::isInShard)), "0", requestId));
        arguments.addAll(command);
        RouterConnection connection = new RouterConnection(router);
        Consumer<Reply> finish = reply -> {
            connection.closeConnection();
            callback.accept(reply);
        };
        connection.sendUnlessFailed(
                List.of("MULTIPLEX", "POOLS", "TRANSACTIONS", "SPLITS"),
                finish,
                _ -> connection.sendUnlessFailed(arguments, finish, reply -> {
                    long encodedSequence = Long.parseLong(reply.getElement(1).getText());
                    int shardId = connection.listAnnouncedShardIds().stream()
                            .filter(home::isInShard)
                            .reduce(home.shardId, Math::max);
                    SessionToken raised = entries.raiseEntry(shardId, CallSequences.decodeSequence(encodedSequence));
                    token = (CallSequences.dropsOtherEntries(encodedSequence)
                                    ? raised.foldOtherEntries(shardId)
                                    : raised)
                            .toString();
                    finish.accept(reply.getElement(2));
                }));
    }
}
