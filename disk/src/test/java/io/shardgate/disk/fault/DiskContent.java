package io.shardgate.disk.fault;

import static io.shardgate.disk.DiskFixtures.readRow;
import static io.shardgate.disk.DiskFixtures.scanRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.row.RowChange;
import io.shardgate.disk.log.SegmentSizes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a disk holds, as its interface shows it. Each stored byte array is represented by its hash. */
record DiskContent(Map<String, Optional<Integer>> stateFiles, LogContent log, Map<StoreId, StoreContent> stores) {
    static final List<String> STATE_FILE_NAMES = List.of("group", "member");
    static final List<StoreId> STORE_IDS = List.of(new StoreId(1, 0), new StoreId(2, 7));
    static final SegmentSizes SEGMENT_SIZES = new SegmentSizes(16 << 10, 32 << 10);

    record LogContent(long firstIndex, List<Integer> entries) {
        long getLastIndex() {
            return firstIndex + entries.size() - 1;
        }

        LogContent addEntries(List<LogEntry> newEntries) {
            Stream<Integer> hashes =
                    newEntries.stream().map(entry -> Objects.hash(entry.term(), Arrays.hashCode(entry.payload())));
            return new LogContent(
                    firstIndex, Stream.concat(entries.stream(), hashes).toList());
        }

        LogContent selectRange(long fromIndex, long lastIndex) {
            return new LogContent(
                    fromIndex, entries.subList((int) (fromIndex - firstIndex), (int) (lastIndex + 1 - firstIndex)));
        }

        /** A log may retain discarded entries. */
        boolean endsWith(LogContent suffix) {
            return firstIndex <= suffix.firstIndex
                    && getLastIndex() == suffix.getLastIndex()
                    && selectRange(suffix.firstIndex, getLastIndex()).equals(suffix);
        }
    }

    record RowSet(long sequence, Map<String, Integer> valuesByKey) {
        static final RowSet EMPTY = new RowSet(0, Map.of());

        /** Lookups use the filters, which a scan does not, so this does both. */
        static RowSet readRows(ShardStore store) {
            Map<String, Integer> values = new TreeMap<>();
            scanRows(store, new byte[0], new byte[] {-1}, (key, value) -> {
                assertThat(readRow(store, key)).isEqualTo(value);
                values.put(new String(key, UTF_8), Arrays.hashCode(value));
                return true;
            });
            return new RowSet(store.getAppliedSequence(), values);
        }

        RowSet applyBatch(List<RowChange> changes) {
            Map<String, Integer> values = new TreeMap<>(valuesByKey);
            for (RowChange change : changes) {
                values.compute(
                        new String(change.key(), UTF_8),
                        (_, _) -> change.kind() == RowChange.Kind.DELETE ? null : Arrays.hashCode(change.value()));
            }
            return new RowSet(sequence + 1, values);
        }
    }

    /** {@code rows} is null if the store does not exist. */
    record StoreContent(RowSet rows, int quarantineCount) {}

    /** Reads and verifies everything, and puts the stores that it opens into {@code openStores}. */
    static DiskContent readContent(Disk disk, LogStore log, Map<StoreId, ShardStore> openStores) {
        Map<String, Optional<Integer>> stateFiles = new TreeMap<>();
        STATE_FILE_NAMES.forEach(name -> stateFiles.put(name, readStateFile(disk, name)));
        Map<StoreId, StoreContent> stores = new TreeMap<>();
        for (StoreId storeId : STORE_IDS) {
            RowSet rows = null;
            if (disk.listStores().contains(storeId)) {
                ShardStore store = openStores.computeIfAbsent(storeId, disk::openStore);
                rows = RowSet.readRows(store);
                assertThat(store.verifyNextFiles(Long.MAX_VALUE)).isZero();
            }
            stores.put(
                    storeId,
                    new StoreContent(rows, listQuarantines(disk, storeId).size()));
        }
        return new DiskContent(stateFiles, readLog(log), stores);
    }

    static Optional<Integer> readStateFile(Disk disk, String name) {
        return Optional.ofNullable(disk.readStateFile(name)).map(Arrays::hashCode);
    }

    static LogContent readLog(LogStore log) {
        LogContent content = new LogContent(log.getFirstIndex(), List.of())
                .addEntries(log.readEntries(log.getFirstIndex(), Integer.MAX_VALUE));
        assertThat(content.getLastIndex()).isEqualTo(log.getLastIndex());
        return content;
    }

    static List<Quarantine> listQuarantines(Disk disk, StoreId storeId) {
        return disk.listQuarantines().stream()
                .filter(quarantine -> storeId.equals(quarantine.storeId()))
                .toList();
    }
}
