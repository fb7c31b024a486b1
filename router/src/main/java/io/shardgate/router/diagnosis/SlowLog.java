package io.shardgate.router.diagnosis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest slow requests of a router process. An entry never has a value, so that erased data does not remain here. Thread-safe. */
public final class SlowLog {
    /** The defaults of Redis. */
    public static final long MIN_DURATION_NANOS = MILLISECONDS.toNanos(10);

    static final int MAX_ENTRY_COUNT = 128;

    /**
     * A request that took at least {@link #MIN_DURATION_NANOS}.
     *
     * @param key the first key, or null for a scan
     * @param routerNanos the time until the last send to a storage node, which includes earlier sends
     * @param storageNanos the time after that send
     */
    @SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
    public record SlowRequest(
            long endMillis,
            String commandName,
            byte @Nullable [] key,
            String status,
            int shardId,
            int groupId,
            int sendCount,
            long routerNanos,
            long storageNanos,
            ClientInfo client) {}

    public record Entry(long id, SlowRequest request) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private long nextId;

    public synchronized void addRequest(SlowRequest request) {
        if (entries.size() == MAX_ENTRY_COUNT) {
            entries.removeLast();
        }
        entries.addFirst(new Entry(nextId++, request));
    }

    /** Returns the newest entry first. */
    public synchronized List<Entry> listEntries() {
        return List.copyOf(entries);
    }

    public synchronized void clearEntries() {
        entries.clear();
    }
}
