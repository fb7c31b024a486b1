package io.shardgate.simulator.disk;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The durable content of a disk: what a crash keeps. */
public final class DiskImage {
    final Map<String, byte[]> stateFiles = new TreeMap<>();
    final Map<StoreId, Rows> stores = new TreeMap<>();
    /** The stores of which one file has a wrong checksum. */
    final Set<StoreId> damagedStoreIds = new TreeSet<>();
    /** The stores that were installed from another node's checkpoint. */
    final Set<StoreId> copiedStoreIds = new TreeSet<>();

    final List<Quarantine> quarantines = new ArrayList<>();
    final List<LogEntry> logEntries = new ArrayList<>();
    long firstLogIndex = 1;

    public DiskImage createCopy() {
        DiskImage copy = new DiskImage();
        copy.stateFiles.putAll(stateFiles);
        stores.forEach((storeId, rows) -> copy.stores.put(storeId, new Rows(rows)));
        copy.copiedStoreIds.addAll(copiedStoreIds);
        copy.damagedStoreIds.addAll(damagedStoreIds);
        copy.quarantines.addAll(quarantines);
        copy.logEntries.addAll(logEntries);
        copy.firstLogIndex = firstLogIndex;
        return copy;
    }

    /** Returns the disk that remains when the log, the state files and the stores are lost. */
    public DiskImage copyQuarantines() {
        DiskImage copy = new DiskImage();
        copy.quarantines.addAll(quarantines);
        return copy;
    }

    /** Returns the size of the log, the flushed stores and the quarantines. */
    public long getUsedBytes() {
        return logEntries.stream().mapToLong(ReplicatedLog::getSizeBytes).sum()
                + stores.values().stream().mapToLong(Rows::getSizeBytes).sum()
                + quarantines.stream().mapToLong(Quarantine::byteCount).sum();
    }

    public long getFirstLogIndex() {
        return firstLogIndex;
    }

    public long getLastLogIndex() {
        return firstLogIndex + logEntries.size() - 1;
    }

    public @Nullable LogEntry findLogEntry(long index) {
        return index < firstLogIndex || index > getLastLogIndex()
                ? null
                : logEntries.get((int) (index - firstLogIndex));
    }

    public void deleteStore(StoreId storeId) {
        stores.remove(storeId);
    }

    /** Restores the last discarded entry, as in a segment that could not be deleted yet. */
    public void prependLogEntry(LogEntry entry) {
        logEntries.addFirst(entry);
        firstLogIndex--;
    }

    public void appendLogEntry(LogEntry entry) {
        logEntries.add(entry);
    }

    /** Returns one store to its state in {@code oldImage}, as the loss of the end of its manifest does. */
    public void restoreStore(DiskImage oldImage, StoreId storeId) {
        copyStore(oldImage, storeId, storeId);
    }

    public void copyStore(DiskImage source, StoreId sourceId, StoreId targetId) {
        stores.put(targetId, new Rows(requireNonNull(source.stores.get(sourceId))));
    }

    public List<Quarantine> listQuarantines() {
        return List.copyOf(quarantines);
    }

    public void deleteQuarantine(String name) {
        quarantines.removeIf(quarantine -> quarantine.name().equals(name));
    }

    public boolean hasUndetectedDamage() {
        return !damagedStoreIds.isEmpty();
    }

    /** Returns the shards with a store that is damaged, or that is quarantined and has not been replaced. */
    public List<Integer> listDamagedShardIds() {
        Stream<StoreId> missingStoreIds = quarantines.stream()
                .flatMap(quarantine -> Stream.ofNullable(quarantine.storeId()))
                .filter(storeId -> !stores.containsKey(storeId));
        return Stream.concat(damagedStoreIds.stream(), missingStoreIds)
                .map(StoreId::shardId)
                .toList();
    }

    /** Returns the stores that {@link DiskHost#alterStore} changed, and the copies of those. */
    public List<StoreId> listAlteredStores() {
        return stores.entrySet().stream()
                .filter(store -> store.getValue().hasExtraRow())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Includes the stores that were deleted since their installation. */
    public List<StoreId> listCopiedStores() {
        return List.copyOf(copiedStoreIds);
    }

    public boolean isCopy(StoreId storeId) {
        return copiedStoreIds.contains(storeId);
    }

    public byte @Nullable [] readStateFile(String name) {
        return stateFiles.get(name);
    }

    /** Changes the member file as {@code cluster restore} does. */
    public void assignClusterId(long clusterId) {
        stateFiles.computeIfPresent(
                LocalMember.FILE_NAME,
                (_, content) -> MemberIdentity.decodeFile(content).clusterId() == 0
                        ? content
                        : MemberIdentity.replaceClusterId(content, clusterId));
    }

    public long getStoreSequence(StoreId storeId) {
        return requireNonNull(stores.get(storeId)).getSequence();
    }

    public List<StoreId> listStores() {
        return new ArrayList<>(stores.keySet());
    }
}
