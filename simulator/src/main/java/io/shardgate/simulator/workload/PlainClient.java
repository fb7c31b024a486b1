package io.shardgate.simulator.workload;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.workload.Player.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends and checks commands without a token: pipelines, optimistic transactions and scans. */
public final class PlainClient {
    /** One command of a pipeline. */
    public record Step(Player player, boolean isWrite) {}

    private static final String LARGE_VALUE = "x".repeat(1_500);

    private final Players players;
    private int savedFieldCount;

    public PlainClient(Players players) {
        this.players = players;
    }

    /** Sends all steps at once. A read must reflect the pipeline's earlier writes, and none of its later ones. */
    public void sendPipeline(RouterHost router, List<Step> steps, Consumer<List<Reply>> callback) {
        RouterConnection connection = new RouterConnection(router);
        List<Reply> replies = new ArrayList<>();
        Map<Player, BitSet> requiredWrites = new HashMap<>();
        Map<Player, BitSet> unansweredWrites = new HashMap<>();
        for (Step step : steps) {
            Player player = step.player();
            BitSet required = requiredWrites.computeIfAbsent(player, Player::copyConfirmedWrites);
            BitSet unanswered = unansweredWrites.computeIfAbsent(player, _ -> new BitSet());
            Consumer<Reply> collector = reply -> {
                replies.add(reply);
                if (replies.size() == steps.size()) {
                    connection.closeConnection();
                    callback.accept(replies);
                }
            };
            if (step.isWrite()) {
                sendPipelinedWrite(connection, player, required, unanswered, collector);
            } else {
                sendPipelinedRead(connection, player, required, unanswered, collector);
            }
        }
    }

    private static void sendPipelinedWrite(
            RouterConnection connection, Player player, BitSet required, BitSet unanswered, Consumer<Reply> callback) {
        Write write = player.createWrite(Write.Kind.MARK, 0);
        player.beginAttempt(write);
        unanswered.set(write.number);
        connection.sendCommand(write.createMarkCommand(), reply -> {
            unanswered.clear(write.number);
            if (!reply.isError()) {
                player.checkAppliedOnce(write, reply.getText());
                required.set(write.number);
            }
            player.endAttempt(write, reply.isError() ? Commands.checkError(reply) : Outcome.APPLIED);
            callback.accept(reply);
        });
    }

    private static void sendPipelinedRead(
            RouterConnection connection, Player player, BitSet required, BitSet unanswered, Consumer<Reply> callback) {
        connection.sendCommand(Commands.createRead(player, false), reply -> {
            if (reply.isError()) {
                Commands.checkError(reply);
            } else if (Commands.checkRead(player, false, reply, required, "FreshRead")
                    .intersects(unanswered)) {
                throw new InvariantViolation("PipelineOrder", "a read of " + player + " saw one of " + unanswered);
            }
            callback.accept(reply);
        });
    }

    /**
     * Pipelines the writes of a new field to two keys of one hash tag, the first of them sometimes large and slow.
     * Unless {@code waitsForReplies} is set, it then closes the connection at once.
     */
    void sendOrderedWrites(RouterHost router, Player player, boolean waitsForReplies, Runnable callback) {
        if (router.hasOrderedTimeout()) {
            callback.run();
            return;
        }
        RouterConnection connection = new RouterConnection(router);
        String field = "s" + savedFieldCount++;
        String value = savedFieldCount % 3 == 0 ? LARGE_VALUE : "1";
        connection.sendUnlessFailed(
                List.of("HSET", player.hashTag + ":first", field, "1", "value", value), Commands::checkError, _ -> {});
        connection.sendCommand(List.of("HSET", player.hashTag + ":second", field, "1"), _ -> {
            if (waitsForReplies) {
                connection.closeConnection();
                callback.run();
            }
        });
        if (!waitsForReplies) {
            connection.closeConnection();
            callback.run();
        }
    }

    /** Pipelines reads of the keys of {@link #sendOrderedWrites} in reverse. The first key must have every field of the second. */
    void sendOrderedReads(RouterHost router, Player player, Runnable callback) {
        RouterConnection connection = new RouterConnection(router);
        Set<String> missingFields = new TreeSet<>();
        connection.sendUnlessFailed(
                List.of("HKEYS", player.hashTag + ":second"),
                Commands::checkError,
                reply -> reply.getElements().forEach(field -> missingFields.add(field.getText())));
        connection.sendCommand(List.of("HKEYS", player.hashTag + ":first"), reply -> {
            if (reply.isError()) {
                Commands.checkError(reply);
            } else {
                reply.getElements().forEach(field -> missingFields.remove(field.getText()));
                if (!missingFields.isEmpty()) {
                    throw new InvariantViolation(
                            "HashTagOrder", player + " has only the second write of " + missingFields);
                }
            }
            connection.closeConnection();
            callback.run();
        });
    }

    /** Runs WATCH, a read, and a MULTI that reads again and writes. If EXEC succeeds, nothing came in between. */
    void sendWatchedWrite(RouterHost router, Player player, Runnable callback) {
        RouterConnection connection = new RouterConnection(router);
        BitSet required = player.copyConfirmedWrites();
        Runnable finish = () -> {
            connection.closeConnection();
            callback.run();
        };
        Consumer<Reply> onError = error -> {
            Commands.checkError(error);
            finish.run();
        };
        List<String> read = Commands.createRead(player, false);
        connection.sendUnlessFailed(
                List.of("WATCH", player.profileKey),
                onError,
                _ -> connection.sendUnlessFailed(read, onError, profile -> {
                    BitSet watchedState = Commands.checkRead(player, false, profile, required, "FreshRead");
                    sendExec(connection, player, watchedState, finish);
                }));
    }

    private static void sendExec(RouterConnection connection, Player player, BitSet watchedState, Runnable callback) {
        Write write = player.createWrite(Write.Kind.MARK, 0);
        player.beginAttempt(write);
        for (List<String> command :
                List.of(List.of("MULTI"), Commands.createRead(player, false), write.createMarkCommand())) {
            connection.sendUnlessFailed(command, Commands::checkError, _ -> {});
        }
        connection.sendCommand(List.of("EXEC"), reply -> {
            if (reply.isError() || reply.isNull()) {
                player.endAttempt(write, reply.isNull() ? Outcome.FAILED_GUARD : Commands.checkError(reply));
            } else {
                BitSet state = Commands.checkRead(player, false, reply.getElement(0), watchedState, "WatchIsolation");
                player.checkContains(watchedState, state, "WatchIsolation");
                player.checkAppliedOnce(write, reply.getElement(1).getText());
                player.endAttempt(write, Outcome.APPLIED);
            }
            callback.run();
        });
    }

    /** Iterates over a profile, each page through another router. The pages must name every confirmed write. */
    void scanProfile(Supplier<RouterHost> routers, Player player, Runnable callback) {
        BitSet required = player.copyConfirmedWrites();
        BitSet found = new BitSet();
        scanPages(
                routers,
                List.of("HSCAN", player.profileKey),
                "0",
                page -> found.or(player.parseWrites(page.getFields())),
                () -> player.checkContains(found, required, "CompleteScan"),
                callback);
    }

    /** Iterates over all keys, each page through another router. The pages must name every existing profile. */
    void scanKeys(Supplier<RouterHost> routers, Runnable callback) {
        Set<String> missingKeys = new HashSet<>();
        players.getAllPlayers().stream()
                .filter(player -> !player.copyConfirmedWrites().isEmpty())
                .forEach(player -> missingKeys.add(player.profileKey));
        scanPages(
                routers,
                List.of("SCAN"),
                "0",
                page -> page.getElements().forEach(key -> missingKeys.remove(key.getText())),
                () -> {
                    if (!missingKeys.isEmpty()) {
                        throw new InvariantViolation("CompleteScan", "SCAN missed the keys " + missingKeys);
                    }
                },
                callback);
    }

    private static void scanPages(
            Supplier<RouterHost> routers,
            List<String> prefix,
            String cursor,
            Consumer<Reply> pageHandler,
            Runnable finalCheck,
            Runnable callback) {
        List<String> command = new ArrayList<>(prefix);
        command.addAll(List.of(cursor, "COUNT", prefix.size() == 1 ? "4" : "16"));
        RouterConnection.sendSingleCommand(routers.get(), command, reply -> {
            if (reply.isError()) {
                Commands.checkError(reply);
                callback.run();
                return;
            }
            pageHandler.accept(reply.getElement(1));
            String nextCursor = reply.getElement(0).getText();
            if (nextCursor.equals("0")) {
                finalCheck.run();
                callback.run();
            } else {
                scanPages(routers, prefix, nextCursor, pageHandler, finalCheck, callback);
            }
        });
    }
}
