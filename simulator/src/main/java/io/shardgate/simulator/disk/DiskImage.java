package io.shardgate.simulator.disk;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.storage.disk.Quarantine;
import io.shardgate.storage.disk.StoreId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The durable content of a disk: what a crash keeps. */
public final class DiskImage {
    final Map<String, byte[]> stateFiles = new TreeMap<>();
    final Map<StoreId, Rows> stores = new TreeMap<>();
    final List<Quarantine> quarantines = new ArrayList<>();
    final List<LogEntry> logEntries = new ArrayList<>();
    long firstLogIndex = 1;

    public DiskImage createCopy() {
        DiskImage copy = new DiskImage();
        copy.stateFiles.putAll(stateFiles);
        stores.forEach((storeId, rows) -> copy.stores.put(storeId, new Rows(rows)));
        copy.quarantines.addAll(quarantines);
        copy.logEntries.addAll(logEntries);
        copy.firstLogIndex = firstLogIndex;
        return copy;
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

    public List<StoreId> listStores() {
        return new ArrayList<>(stores.keySet());
    }
}
