package io.shardgate.router.connection;

import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.ScanCursors;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.transaction.TransactionPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The part of a client's command that one shard executes. */
record ShardCommand(int shardId, DataCommand command) {
    /** Returns one part for each shard that {@code command} names, each with its keys in their original order. */
    static List<ShardCommand> splitCommand(DataCommand command, PoolTable pools) {
        if (TransactionPlan.hasSeveralParts(command, pools)) {
            // The router divides it later. The request ID and the token entry are those of its home.
            DataCommand firstStep = command.steps().getFirst();
            return List.of(
                    new ShardCommand(splitCommand(firstStep, pools).getFirst().shardId(), command));
        }
        // A read of several keys may span shards, and so also the equal slots of different pools.
        boolean maySpanPools =
                pools.hasPools() && !command.isWrite() && command.type().getLayout() == CommandType.Layout.KEYS;
        if (command.slot() != DataCommand.MULTIPLE_SLOTS && !maySpanPools) {
            return List.of(
                    new ShardCommand(pools.getShardId(pools.getPoolOfCommand(command), command.slot()), command));
        }
        if (command.type() == CommandType.DBSIZE) {
            return pools.listShardIds().stream()
                    .map(shardId -> new ShardCommand(shardId, InternalCommands.createCount(pools.getSlots(shardId))))
                    .toList();
        }
        if (command.type() == CommandType.SCAN) {
            PoolTable.Pool pool = getScanPool(command, pools);
            int shardId = pools.getShardId(pool, InternalCommands.getScanSlot(command));
            return List.of(new ShardCommand(
                    shardId,
                    InternalCommands.createScan(command, pool.getSlots(shardId).lastSlot())));
        }
        Map<Integer, List<byte[]>> argumentsByShardId = new TreeMap<>();
        for (byte[] key : command.getKeys()) {
            argumentsByShardId
                    .computeIfAbsent(
                            pools.computeShardId(key), shardId -> new ArrayList<>(List.of(command.arguments()[0])))
                    .add(key);
        }
        List<ShardCommand> parts = new ArrayList<>();
        argumentsByShardId.forEach((shardId, arguments) -> parts.add(new ShardCommand(
                shardId,
                new DataCommand(
                        command.type(),
                        arguments.toArray(byte[][]::new),
                        DataCommand.MULTIPLE_SLOTS,
                        false,
                        List.of()))));
        return parts;
    }

    /** Returns the cluster slots of all {@code parts}, with repetitions; none for a scan of all keys. */
    static int[] listClusterSlots(List<ShardCommand> parts, PoolTable pools) {
        return parts.size() == 1
                ? parts.getFirst().listClusterSlots(pools)
                : parts.stream()
                        .flatMapToInt(part -> Arrays.stream(part.listClusterSlots(pools)))
                        .toArray();
    }

    /** Returns whether the result's sequence says nothing about some of {@link #listClusterSlots}. */
    boolean spansShards(PoolTable pools) {
        return TransactionPlan.hasSeveralParts(command, pools);
    }

    int[] listClusterSlots(PoolTable pools) {
        if (spansShards(pools)) {
            return command.getKeys().stream()
                    .mapToInt(pools::computeClusterSlot)
                    .distinct()
                    .toArray();
        }
        PoolTable.Pool pool = pools.getPoolOfShard(shardId);
        int[] slots = command.listSlots();
        for (int index = 0; index < slots.length; index++) {
            slots[index] = pool.getClusterSlot(slots[index]);
        }
        return slots;
    }

    private static PoolTable.Pool getScanPool(DataCommand scan, PoolTable pools) {
        int poolIndex = ScanCursors.getPoolIndex(ScanCursors.parseCursor(scan.arguments()[1]));
        if (poolIndex >= pools.getPoolCount()) {
            throw pools.hasPools()
                    ? new UnknownPoolException("invalid cursor")
                    : new CommandException(ScanCursors.INVALID_CURSOR_ERROR);
        }
        return pools.getPool(poolIndex);
    }

    /** Returns the highest entry of {@code token} for the command's slots, or for the first slot of a transaction. For a single slot, it does not depend on the known splits. */
    long findTokenSequence(SessionToken token, PoolTable pools) {
        DataCommand home = command.hasSingleSlot() || command.steps().isEmpty()
                ? command
                : command.steps().getFirst();
        return home.hasSingleSlot()
                ? pools.findTokenSequence(token, shardId, home.slot())
                : token.findMaxSequence(entryId -> ShardIds.haveCommonSlots(entryId, shardId));
    }
}
