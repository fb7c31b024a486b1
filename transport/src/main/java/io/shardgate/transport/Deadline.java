package io.shardgate.transport;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A limit on polling by a thread that may block. An interrupt ends a wait as the expiry does, and stays pending. */
public final class Deadline {
    private static final Duration DEFAULT_POLL_INTERVAL = Duration.ofMillis(50);

    private final long startNanos = System.nanoTime();
    private final Duration timeout;
    private final Duration pollInterval;

    public Deadline(Duration timeout) {
        this(timeout, DEFAULT_POLL_INTERVAL);
    }

    public Deadline(Duration timeout, Duration pollInterval) {
        this.timeout = timeout;
        this.pollInterval = pollInterval;
    }

    public long getRemainingNanos() {
        return timeout.toNanos() - (System.nanoTime() - startNanos);
    }

    public boolean hasExpired() {
        return getRemainingNanos() <= 0;
    }

    /** Sleeps for the poll interval, and returns false if the deadline has then expired. */
    public boolean waitForRetry() {
        try {
            Thread.sleep(pollInterval);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
        return !hasExpired();
    }

    /** Returns false if the deadline expires before {@code condition} holds. */
    public boolean waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!waitForRetry()) {
                return false;
            }
        }
        return true;
    }
}
