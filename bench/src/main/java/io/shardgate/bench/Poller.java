package io.shardgate.bench;

import java.io.IOException;
import java.time.Duration;

/**
 * Waits for a state of a cluster. The bench jar also runs beside the jars of release 0.1.0, which lack the transport module's
 * {@code Deadline}.
 *
 * @param isFailureRetried whether an exception of the condition counts as false; otherwise it ends the wait
 */
public record Poller(Duration timeout, boolean isFailureRetried) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    public interface Condition {
        boolean isMet() throws IOException;
    }

    /** Throws {@link IOException} if the timeout expires before {@code condition} is met. */
    public void waitUntil(String description, Condition condition) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Exception lastFailure = null;
        while (System.nanoTime() - deadlineNanos < 0) {
            try {
                if (condition.isMet()) {
                    return;
                }
            } catch (IOException | RuntimeException failure) {
                if (!isFailureRetried) {
                    throw failure;
                }
                lastFailure = failure;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException("timeout=" + timeout + " expired while waiting until " + description, lastFailure);
    }
}
