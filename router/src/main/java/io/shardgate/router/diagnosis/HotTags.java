package io.shardgate.router.diagnosis;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates the busiest hash tags of the last 5 to 10 seconds in bounded memory. A full table forgets its less busy half, so a tag
 * stays once it has more requests than the median of the table. Thread-safe.
 */
public final class HotTags {
    static final int MAX_TAG_COUNT = 1_024;
    static final long WINDOW_NANOS = SECONDS.toNanos(5);

    /**
     * The estimated requests of one hash tag.
     *
     * @param tag the bytes of the hash tag, as ISO 8859-1
     * @param client the sender of the last sample
     */
    public record TagLoad(String tag, int shardId, long readCount, long writeCount, ClientInfo client) {
        long getRequestCount() {
            return readCount + writeCount;
        }

        private TagLoad addLater(TagLoad later) {
            return new TagLoad(
                    tag, later.shardId, readCount + later.readCount, writeCount + later.writeCount, later.client);
        }
    }

    /** The counts of the last {@code durationNanos}, with the busiest tag first. */
    public record Report(long durationNanos, List<TagLoad> loads) {}

    private static final Comparator<TagLoad> BUSIEST_FIRST =
            Comparator.comparingLong(TagLoad::getRequestCount).reversed();

    private Map<String, TagLoad> previousLoads = new HashMap<>();
    private Map<String, TagLoad> currentLoads = new HashMap<>();
    private long windowIndex = Long.MIN_VALUE;

    public synchronized void addSample(TagLoad sample, long nowNanos) {
        advanceWindow(nowNanos);
        if (currentLoads.size() >= MAX_TAG_COUNT) {
            currentLoads.values().stream()
                    .sorted(BUSIEST_FIRST)
                    .skip(MAX_TAG_COUNT / 2)
                    .toList()
                    .forEach(load -> currentLoads.remove(load.tag()));
        }
        currentLoads.merge(sample.tag(), sample, TagLoad::addLater);
    }

    public synchronized Report createReport(long nowNanos) {
        advanceWindow(nowNanos);
        Map<String, TagLoad> loads = new HashMap<>(previousLoads);
        currentLoads.forEach((tag, load) -> loads.merge(tag, load, TagLoad::addLater));
        return new Report(
                WINDOW_NANOS + Math.max(0, nowNanos - windowIndex * WINDOW_NANOS),
                loads.values().stream().sorted(BUSIEST_FIRST).toList());
    }

    private void advanceWindow(long nowNanos) {
        long newIndex = Math.floorDiv(nowNanos, WINDOW_NANOS);
        if (newIndex > windowIndex) {
            previousLoads = newIndex == windowIndex + 1 ? currentLoads : new HashMap<>();
            currentLoads = new HashMap<>();
            windowIndex = newIndex;
        }
    }
}
