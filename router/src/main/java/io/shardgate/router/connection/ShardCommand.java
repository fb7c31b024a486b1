package io.shardgate.router.connection;

import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The part of a client's command that one shard executes. */
record ShardCommand(int shardId, DataCommand command) {
    /** Returns one part for each shard that {@code command} names, each with its keys in their original order. */
    static List<ShardCommand> splitCommand(DataCommand command, int shardCount) {
        if (command.slot() != DataCommand.MULTIPLE_SLOTS) {
            return List.of(new ShardCommand(Slots.getShardId(command.slot(), shardCount), command));
        }
        if (command.type() == CommandType.SCAN) {
            int shardId = Slots.getShardId(InternalCommands.getScanSlot(command), shardCount);
            return List.of(new ShardCommand(
                    shardId, InternalCommands.createScan(command, Slots.getLastSlot(shardId, shardCount))));
        }
        Map<Integer, List<byte[]>> argumentsByShardId = new TreeMap<>();
        for (byte[] key : command.getKeys()) {
            argumentsByShardId
                    .computeIfAbsent(
                            computeShardId(key, shardCount),
                            shardId -> new ArrayList<>(List.of(command.arguments()[0])))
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

    static int computeShardId(byte[] key, int shardCount) {
        return Slots.getShardId(Slots.computeSlot(key), shardCount);
    }
}
