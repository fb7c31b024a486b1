package io.shardgate.disk.fault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The changes of one file's content, from which it derives what a power loss may leave. */
final class FileHistory {
    private static final int SECTOR_BYTES = 512;
    private static final int NEVER = Integer.MAX_VALUE;

    /** Without {@code data}, this truncates the file at {@code offset}. */
    private record Change(int eventIndex, int offset, byte[] data) {}

    private final byte[] initialContent;
    private final List<Change> changes = new ArrayList<>();

    /** For a prefix of the changes, the index of the event that made each one durable. */
    private final List<Integer> syncIndexes = new ArrayList<>();

    FileHistory(byte[] initialContent) {
        this.initialContent = initialContent;
    }

    void addWrite(int eventIndex, long offset, byte[] data) {
        changes.add(new Change(eventIndex, Math.toIntExact(offset), data));
    }

    void addTruncation(int eventIndex, long length) {
        addWrite(eventIndex, length, null);
    }

    void addSync(int eventIndex) {
        while (syncIndexes.size() < changes.size()) {
            syncIndexes.add(eventIndex);
        }
    }

    /** Linux marks cached pages as clean when their writeback fails, so no later sync writes them. */
    void addFailedWriteback() {
        addSync(NEVER);
    }

    /**
     * Returns the content after {@code eventCount} events. {@code isPersisted} decides for each sector and each change
     * of the size that is not synced. Space that was never written reads as zeros.
     */
    byte[] createContent(int eventCount, BooleanSupplier isPersisted) {
        byte[] cached = initialContent.clone();
        byte[] stored = initialContent.clone();
        for (int i = 0; i < changes.size() && changes.get(i).eventIndex() < eventCount; i++) {
            Change change = changes.get(i);
            BooleanSupplier isKept =
                    i < syncIndexes.size() && syncIndexes.get(i) < eventCount ? () -> true : isPersisted;
            if (change.data() == null) {
                cached = Arrays.copyOf(cached, change.offset());
                stored = isKept.getAsBoolean() ? Arrays.copyOf(stored, change.offset()) : stored;
                continue;
            }
            int endOffset = change.offset() + change.data().length;
            cached = extendContent(cached, endOffset);
            System.arraycopy(change.data(), 0, cached, change.offset(), change.data().length);
            stored = isKept.getAsBoolean() ? extendContent(stored, endOffset) : stored;
            for (int start = change.offset() & -SECTOR_BYTES; start < endOffset; start += SECTOR_BYTES) {
                if (isKept.getAsBoolean()) {
                    int end = Math.min(start + SECTOR_BYTES, cached.length);
                    stored = extendContent(stored, end);
                    System.arraycopy(cached, start, stored, start, end - start);
                }
            }
        }
        return stored;
    }

    private static byte[] extendContent(byte[] content, int length) {
        return content.length < length ? Arrays.copyOf(content, length) : content;
    }
}
