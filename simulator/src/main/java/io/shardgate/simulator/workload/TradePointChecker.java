package io.shardgate.simulator.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.keyspace.ExecutionContext;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.transaction.Intent;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.disk.ArchiveReplay;
import io.shardgate.simulator.runtime.InvariantViolation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks that a consistent restore point has each trade on all of its wallets or on none, once its intents are resolved (P7, P8). */
record TradePointChecker(SimulatedCluster cluster, Players players, TradeLedger ledger) {
    private static final CommandEngine ENGINE = new CommandEngine(1);

    void attachToArchive() {
        cluster.getArchive().addPutListener(objectName -> {
            try {
                if (objectName.contains("/points/")) {
                    checkNewPoint(objectName);
                }
            } catch (IOException e) {
                throw new InvariantViolation("RestorablePoint", String.valueOf(e.getMessage()), e);
            }
        });
    }

    private void checkNewPoint(String objectName) throws IOException {
        for (long clusterId : ClusterArchive.listClusterIds(cluster.getArchive())) {
            ClusterArchive archive = new ClusterArchive(cluster.getArchive(), clusterId);
            for (PointName name : archive.listPoints()) {
                if (name.isConsistent() && objectName.endsWith(name.formatName())) {
                    Map<Integer, RecordReader> rowsByShardId = new HashMap<>();
                    for (RestorePoint.ShardChain chain : archive.readPoint(name).shards()) {
                        rowsByShardId.put(chain.shardId(), ArchiveReplay.restoreRows(new ChainReader(archive, chain)));
                    }
                    Map<Player, RecordReader> rowsByTrader = new LinkedHashMap<>();
                    players.getAllPlayers()
                            .forEach(trader -> rowsByTrader.compute(
                                    trader,
                                    (_, _) -> rowsByShardId.get(rowsByShardId.keySet().stream()
                                            .filter(trader::isInShard)
                                            .findFirst()
                                            .orElse(ShardIds.NO_SHARD))));
                    checkWallets(rowsByTrader);
                }
            }
        }
    }

    private void checkWallets(Map<Player, RecordReader> rowsByTrader) {
        BitSet restoredTrades = new BitSet();
        Map<Player, Set<String>> fieldsByTrader = new LinkedHashMap<>();
        rowsByTrader.forEach((trader, rows) -> {
            byte[] key = Trade.getWalletKey(trader).getBytes(US_ASCII);
            byte[][] read = {"HGETALL".getBytes(US_ASCII), key};
            Map<String, String> wallet = Reply.parseReply(
                            ENGINE.executeRead(rows, read, ExecutionContext.WITHOUT_TIME, 0)
                                    .reply())
                    .getFields();
            restoredTrades.or(ledger.checkWallet(trader, wallet));
            Set<String> fields = new HashSet<>(wallet.keySet());
            fields.addAll(listCommittedFields(rows, key, rowsByTrader));
            fieldsByTrader.put(trader, fields);
        });
        fieldsByTrader.forEach(
                (trader, fields) -> ledger.checkIncluded(trader, fields, restoredTrades, "NoHalfTradeInRestorePoint"));
    }

    /** Returns the fields that an intent with a decision in the point will add to the wallet {@code key}. */
    private List<String> listCommittedFields(RecordReader rows, byte[] key, Map<Player, RecordReader> rowsByTrader) {
        List<String> fields = new ArrayList<>();
        KeyLock lock = KeyLock.findLock(rows, RowKeys.createHeadKey(key));
        if (lock == null) {
            return fields;
        }
        rows.scanRows(
                RowTables.createSuccessor(RowTables.createStartKey(RowTables.TRANSACTIONS)),
                RowTables.createEndKey(RowTables.TRANSACTIONS),
                (rowKey, row) -> {
                    DataCommand prepare = TransactionRows.isDecision(rowKey)
                            ? null
                            : Intent.decodeRow(row).prepare();
                    if (prepare != null && hasDecision(prepare, lock, rowsByTrader)) {
                        cluster.getContext().coverage().countEvent("backup.point.committedIntent");
                        prepare.steps().stream()
                                .filter(step ->
                                        step.type() == CommandType.HINCRBY && Arrays.equals(step.arguments()[1], key))
                                .forEach(step -> fields.add(new String(step.arguments()[2], US_ASCII)));
                    }
                    return true;
                });
        return fields;
    }

    private static boolean hasDecision(DataCommand prepare, KeyLock lock, Map<Player, RecordReader> rowsByTrader) {
        byte[] homeKey = CommitCommands.getHomeKey(prepare);
        byte[] decisionKey =
                TransactionRows.createDecisionKey(Slots.computeSlot(homeKey), CommitCommands.getAttemptId(prepare));
        return rowsByTrader.entrySet().stream()
                .filter(entry -> new String(homeKey, US_ASCII).startsWith(entry.getKey().hashTag))
                .flatMap(entry -> Stream.ofNullable(entry.getValue().copyRow(decisionKey)))
                .flatMap(row -> CommitDecision.decodeValue(row).participants().stream())
                .anyMatch(participant -> participant.prepareSequence() == lock.prepareSequence());
    }
}
