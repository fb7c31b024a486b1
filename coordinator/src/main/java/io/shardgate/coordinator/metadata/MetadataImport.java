package io.shardgate.coordinator.metadata;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.protocol.ClusterIds;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The metadata of a restored cluster. No coordinator acts on a part of it: the cluster record has no cluster ID until every other entry
 * is durable, and the next election deletes an import that has none.
 */
public final class MetadataImport {
    /** Keeps a write of the largest entries below ZooKeeper's request limit. */
    private static final int ENTRIES_PER_WRITE = 50;

    private final ClusterRecord cluster;
    private final int formatLevel;
    private final List<StoredMetadata.Entry> entries;

    /** Throws a {@link RuntimeException} unless {@code command} has the readable metadata of an initialized cluster. */
    public MetadataImport(AdminCommand.RestoreCluster command, int maxFormatLevel, long randomBits) {
        Map<String, byte[]> contents = new TreeMap<>();
        command.metadata().forEach(entry -> contents.put(entry.key(), entry.value()));
        formatLevel = StoredMetadata.decodeFormatLevel(contents.get(MetadataStore.FORMAT_KEY));
        FormatLevels.checkSupported("the backup", formatLevel, maxFormatLevel);
        StoredMetadata backup = StoredMetadata.decodeEntries(contents);
        long oldClusterId = backup.cluster().clusterId();
        if (oldClusterId == 0 || command.backupId() == 0) {
            throw new IllegalArgumentException(
                    "neither clusterId=" + oldClusterId + " nor backupId=" + command.backupId() + " may be 0");
        }
        findUnfinishedRestore(backup).ifPresent(problem -> {
            throw new IllegalArgumentException(problem);
        });
        cluster = backup.cluster()
                .withClusterId(ClusterIds.createClusterId(
                        ClusterIds.getDefaultShardCount(oldClusterId), ClusterIds.hasPools(oldClusterId), randomBits))
                .withRestoredBackupId(command.backupId());
        entries = streamImportedEntries(backup)
                .map(entry -> entry instanceof GroupRecord group ? startRecovery(group) : entry)
                .toList();
    }

    /** Writes the metadata to a store that has no cluster. */
    public void writeEntries(MetadataWriter writer, Runnable onDurable) {
        writer.putEntry(ClusterRecord.UNINITIALIZED.withRestoredBackupId(cluster.restoredBackupId()));
        writer.putEntry(new FormatRecord(formatLevel));
        writer.setFormatLevel(formatLevel);
        writeBatch(writer, 0, onDurable);
    }

    /** Describes the restore from an archive in {@code backup}, if a group may not have logged its restored shards yet. */
    public static Optional<String> findUnfinishedRestore(StoredMetadata backup) {
        boolean hasUncreatedGroup = backup.groups().stream()
                .anyMatch(group -> !group.isCreated()
                        && !backup.cluster().removedGroupIds().contains(group.groupId())
                        && backup.restoredGroups().stream()
                                .anyMatch(restored -> restored.groupId() == group.groupId()));
        return Optional.ofNullable(backup.restore())
                .filter(restore -> restore.clusterId() == backup.cluster().clusterId()
                        && (!restore.isDownloaded() || hasUncreatedGroup))
                .map(restore -> "the directories were copied during an unfinished 'backup restore' of point="
                        + restore.source().pointName() + "; restore that archive again instead");
    }

    public static boolean isInterrupted(StoredMetadata stored) {
        return stored.cluster().clusterId() == 0 && stored.cluster().restoredBackupId() != 0;
    }

    /** Deletes what an interrupted import has left in {@code stored}. */
    public static void deleteEntries(StoredMetadata stored, MetadataWriter writer, Runnable onDurable) {
        streamImportedEntries(stored).forEach(writer::deleteEntry);
        writer.deleteEntry(new FormatRecord(writer.getFormatLevel()));
        writer.deleteEntry(stored.cluster());
        writer.runWhenDurable(onDurable);
    }

    private void writeBatch(MetadataWriter writer, int firstIndex, Runnable onDurable) {
        if (firstIndex < entries.size()) {
            entries.stream().skip(firstIndex).limit(ENTRIES_PER_WRITE).forEach(writer::putEntry);
            writer.runWhenDurable(() -> writeBatch(writer, firstIndex + ENTRIES_PER_WRITE, onDurable));
        } else {
            writer.putEntry(cluster);
            writer.runWhenDurable(onDurable);
        }
    }

    /** The forced recovery ends the moves of the backup, and skips the sequences that the original cluster may have used since. */
    private static GroupRecord startRecovery(GroupRecord group) {
        return group.allocatedTerm() == 0
                ? group
                : group.withPhase(new GroupPhase.Recovering(group.isCreated()))
                        .withAllocatedTerm(group.allocatedTerm() + 1);
    }

    /** Omits the entries that describe the original's coordinators and their requests. */
    private static Stream<StoredMetadata.Entry> streamImportedEntries(StoredMetadata stored) {
        return Stream.<List<? extends StoredMetadata.Entry>>of(
                        List.of(stored.pools()),
                        stored.groups(),
                        stored.shardRoutes().stream()
                                .map(StoredMetadata.ShardRecord::new)
                                .toList(),
                        stored.moves(),
                        stored.shardPins(),
                        stored.splitSwitches(),
                        stored.primaryPins(),
                        stored.appointments(),
                        stored.lostRanges(),
                        stored.backup().version() == 0 ? List.of() : List.of(new BackupRecord(stored.backup(), 0)))
                .flatMap(List::stream);
    }
}
