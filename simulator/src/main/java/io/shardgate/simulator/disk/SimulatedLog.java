package io.shardgate.simulator.disk;

import io.shardgate.core.disk.LogStore;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.storage.log.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;

/** A log whose calls take effect in steps, so that a crash can keep any part that LogStore allows. */
final class SimulatedLog implements LogStore {
    private final SimulatedDisk disk;
    private final DiskImage image;

    SimulatedLog(SimulatedDisk disk) {
        this.disk = disk;
        this.image = disk.image;
    }

    @Override
    public long getFirstIndex() {
        return image.getFirstLogIndex();
    }

    @Override
    public long getLastIndex() {
        return image.getLastLogIndex();
    }

    @Override
    public void appendEntries(List<LogEntry> entries) {
        disk.performWrite(DiskOperation.APPEND_LOG, () -> {
            int prefixLength = disk.context.random().nextInt(entries.size() + 1);
            image.logEntries.addAll(entries.subList(0, prefixLength));
            disk.reachFailurePoint(DiskOperation.APPEND_LOG);
            image.logEntries.addAll(entries.subList(prefixLength, entries.size()));
        });
        disk.context.writeTrace(() -> disk.host + " synced its log to index " + getLastIndex());
    }

    @Override
    public List<LogEntry> readEntries(long firstIndex, int maxBytes) {
        disk.beginRead();
        disk.context.coverage().countEvent("disk.READ_LOG");
        long limitBytes = disk.context.random().nextBoolean(0.2) ? 1 : Math.max(1, maxBytes);
        List<LogEntry> entries = new ArrayList<>();
        LogEntry entry = image.findLogEntry(firstIndex);
        while (entry != null && limitBytes > 0) {
            entries.add(entry);
            limitBytes -= entry.payload().length;
            entry = image.findLogEntry(firstIndex + entries.size());
        }
        return entries;
    }

    @Override
    public void truncateAfter(long index) {
        disk.performWrite(DiskOperation.TRUNCATE_LOG, () -> {
            disk.checkUsage(
                    index >= getFirstIndex() - 1, "truncateAfter index=" + index + " firstIndex=" + getFirstIndex());
            removeEntriesAfter(index, DiskOperation.TRUNCATE_LOG);
        });
    }

    @Override
    public void discardBefore(long index) {
        disk.performWrite(DiskOperation.DISCARD_LOG, () -> {
            int count = Math.clamp(index - getFirstIndex(), 0, image.logEntries.size());
            if (disk.context.random().nextBoolean(0.3)) {
                count = disk.context.random().nextInt(count + 1);
            }
            image.logEntries.subList(0, count).clear();
            image.firstLogIndex += count;
        });
    }

    @Override
    public void reclaimSpace() {
        disk.beginBlockingCall();
    }

    @Override
    public long measureBytes(long fromIndex, long toIndex) {
        return image.logEntries.subList((int) (fromIndex - getFirstIndex()), (int) (toIndex - getFirstIndex())).stream()
                .mapToLong(ReplicatedLog::getSizeBytes)
                .sum();
    }

    @Override
    public void resetLog(long nextIndex) {
        disk.performWrite(DiskOperation.RESET_LOG, () -> {
            removeEntriesAfter(getFirstIndex() - 1, DiskOperation.RESET_LOG);
            image.firstLogIndex = nextIndex;
        });
    }

    private void removeEntriesAfter(long index, DiskOperation operation) {
        if (index < getLastIndex()) {
            int keptCount = (int) (index + 1 - getFirstIndex());
            shortenLog(disk.context.random().nextInt(keptCount, image.logEntries.size() + 1));
            disk.reachFailurePoint(operation);
            shortenLog(keptCount);
        }
    }

    private void shortenLog(int entryCount) {
        image.logEntries.subList(entryCount, image.logEntries.size()).clear();
    }
}
