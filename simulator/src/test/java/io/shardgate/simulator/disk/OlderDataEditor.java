package io.shardgate.simulator.disk;

import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.state.GroupSnapshot;
import java.util.ArrayList;
import java.util.List;

/** Gives the disk of a stopped host the content that a lower format level would have left. */
public final class OlderDataEditor {
    private OlderDataEditor() {}

    /** Fails if the group has stored a tag above {@code formatLevel}. */
    public static void lowerFormatLevel(DiskImage image, int formatLevel) {
        StateFileEditor.updateStateFile(image, GroupSnapshot.FILE_NAME, content -> {
            GroupSnapshot saved = GroupSnapshot.decodeSnapshot(content, FormatLevels.MAX_SUPPORTED);
            return new GroupSnapshot(
                            saved.index(),
                            saved.termStarts(),
                            saved.replayIndex(),
                            saved.recoveryTerm(),
                            saved.shards(),
                            saved.recoveries(),
                            formatLevel,
                            saved.pools(),
                            saved.exclusion())
                    .encodeSnapshot();
        });
        image.logEntries.replaceAll(entry -> ShardWrite.isWrite(entry.payload())
                ? entry
                : new LogEntry(
                        entry.term(),
                        replaceFormatLevel(ControlEntry.decodePayload(entry.payload()), formatLevel)
                                .encodePayload(formatLevel)));
    }

    /** Call it on a running host, so that no later replay of its log undoes {@link #removeReceipts}. */
    public static void flushStores(DiskHost host) {
        host.getDisk().openStores.values().forEach(store -> store.persistBatchesExcept(0));
    }

    /** Removes the receipts and the stored votes of the flushed trades, and returns the number of their stores. */
    public static int removeReceipts(DiskImage image) {
        byte[] markerKey = RowTables.createStartKey(RowTables.TRANSACTIONS);
        List<Rows> stores = image.stores.values().stream()
                .filter(rows -> rows.getRow(markerKey) != null)
                .toList();
        for (Rows rows : stores) {
            List<RowChange> changes = new ArrayList<>(List.of(RowChange.createChange(markerKey, new byte[0])));
            rows.scanRows(
                    RowTables.createStartKey(RowTables.RECEIPTS),
                    RowTables.createEndKey(RowTables.RECEIPTS),
                    (key, _) -> changes.add(RowChange.createChange(key, null)));
            rows.scanRows(
                    RowTables.createStartKey(RowTables.PERMANENT_REQUESTS),
                    RowTables.createEndKey(RowTables.PERMANENT_REQUESTS),
                    (key, row) -> changes.add(RowChange.createChange(key, removeVotes(key, row))));
            rows.applyBatch(changes, rows.getSequence());
        }
        return stores.size();
    }

    private static byte[] removeVotes(byte[] key, byte[] row) {
        RequestRecord record = RequestRecord.decodeRow(key, row);
        return new RequestRecord(record.digest(), record.sequence(), record.reply())
                .encodeRow(key, RequestRecord.readHashTag(row));
    }

    private static ControlEntry replaceFormatLevel(ControlEntry entry, int formatLevel) {
        return switch (entry) {
            case ControlEntry.TermBegin begin ->
                new ControlEntry.TermBegin(
                        begin.createdShardIds(),
                        begin.pools(),
                        formatLevel,
                        begin.restartSequence(),
                        begin.restoredShards());
            case ControlEntry.FormatLevelRaise _ -> new ControlEntry.FormatLevelRaise(formatLevel);
            default -> entry;
        };
    }
}
