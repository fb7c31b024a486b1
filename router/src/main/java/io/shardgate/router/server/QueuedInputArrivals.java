package io.shardgate.router.server;

import java.util.ArrayDeque;

/** Invariant: input keeps the arrival time of its own read, however far the router has read ahead when it is parsed. */
final class QueuedInputArrivals {
    private record Arrival(long startOffset, long earliestNanos) {}

    private final ArrayDeque<Arrival> laterArrivals = new ArrayDeque<>(1);
    private long parsedArrivalNanos;

    /** The input from {@code startOffset} on arrived no earlier than {@code earliestNanos}. */
    void recordInput(long startOffset, long parsedOffset, long earliestNanos) {
        long currentNanos = findArrivalNanos(parsedOffset);
        if (startOffset == parsedOffset) {
            parsedArrivalNanos = earliestNanos;
        } else if (earliestNanos
                != (laterArrivals.isEmpty()
                        ? currentNanos
                        : laterArrivals.getLast().earliestNanos())) {
            laterArrivals.add(new Arrival(startOffset, earliestNanos));
        }
    }

    /** Returns the earliest arrival of the byte before {@code parsedOffset}, which must not decrease. */
    long findArrivalNanos(long parsedOffset) {
        while (!laterArrivals.isEmpty() && laterArrivals.element().startOffset() < parsedOffset) {
            parsedArrivalNanos = laterArrivals.remove().earliestNanos();
        }
        return parsedArrivalNanos;
    }
}
