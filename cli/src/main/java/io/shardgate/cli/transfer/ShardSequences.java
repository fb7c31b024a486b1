package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.PoolTable.Pool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed sequence of every shard of a cluster. Each write raises one, and a forced recovery skips those that it loses,
 * so two equal results prove that the data has not changed in between.
 */
final class ShardSequences {
    /** {@code key} belongs to the shard, and {@code token} has its sequence. */
    record ShardToken(byte[] key, SessionToken token) {}

    private record PoolSlot(Pool pool, int slot) {
        byte[] createKey() {
            return pool.createKey(slot);
        }
    }

    private final ServerConnection connection;
    private final Map<PoolSlot, byte[]> keysBySlot = new HashMap<>();

    ShardSequences(ServerConnection connection) {
        this.connection = connection;
    }

    static String formatSequences(Map<Integer, ShardToken> tokens) {
        Map<Integer, Long> sequences = new TreeMap<>();
        // The entry from a router of 0.3.0 is read as a folded one.
        tokens.forEach((shardId, shard) -> sequences.put(
                shardId, FoldedSequences.unfoldSequence(shard.token().getSequence(shardId))));
        return sequences.toString();
    }

    /** Returns a token of each shard, by its ID. */
    Map<Integer, ShardToken> readTokens() throws IOException {
        Map<Integer, ShardToken> tokens = new TreeMap<>();
        List<PoolSlot> slots = listRootSlots();
        while (!slots.isEmpty()) {
            List<@Nullable Object> replies = connection.executeCommands(slots.stream()
                    .map(slot -> createCommand(
                            "SESSION",
                            SessionToken.NEW,
                            "EXISTS",
                            keysBySlot.computeIfAbsent(slot, PoolSlot::createKey)))
                    .toList());
            List<PoolSlot> nextSlots = new ArrayList<>();
            for (int index = 0; index < slots.size(); index++) {
                Pool pool = slots.get(index).pool();
                byte[] key = keysBySlot.computeIfAbsent(slots.get(index), PoolSlot::createKey);
                Object tokenText =
                        connection.castReply(replies.get(index), List.class).getFirst();
                SessionToken token = SessionToken.parseToken(connection.castReply(tokenText, byte[].class));
                token.visitEntries((shardId, _) -> {
                    tokens.put(shardId, new ShardToken(key, token));
                    int nextSlot = pool.getSlots(shardId).lastSlot() + 1;
                    if (pool.getSlots(ShardIds.getRootId(shardId)).containsSlot(nextSlot)) {
                        nextSlots.add(new PoolSlot(pool, nextSlot));
                    }
                });
            }
            slots = nextSlots;
        }
        return tokens;
    }

    /** Returns the first slot of each root shard. */
    private List<PoolSlot> listRootSlots() throws IOException {
        // The key of an unknown pool makes the router refresh its pools.
        Object _ = connection.executeCommand("EXISTS", "{@ :}");
        Map<String, String> info = connection.readInfo("shardgate");
        String pools = info.getOrDefault("pools", PoolTable.DEFAULT_POOL_NAME + "=" + info.get("shard_count"));
        List<PoolSlot> slots = new ArrayList<>();
        int poolIndex = 0;
        for (String text : pools.split(",", -1)) {
            String[] nameAndCount = text.split("=", 2);
            Pool pool = new Pool(poolIndex++, nameAndCount[0], slots.size(), Integer.parseInt(nameAndCount[1]));
            for (int index = 0; index < pool.shardCount(); index++) {
                slots.add(new PoolSlot(pool, Slots.getFirstSlot(index, pool.shardCount())));
            }
        }
        return slots;
    }
}
