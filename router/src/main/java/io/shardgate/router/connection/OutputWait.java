package io.shardgate.router.connection;

import io.shardgate.core.runtime.Environment;
import io.shardgate.router.dispatch.StallObserver;

/** Measures how long a connection's next command waits for the client to read replies. A long wait is a stall. */
public final class OutputWait {
    private final Environment environment;
    private final StallObserver stallObserver;
    private final CumulativeOutputWait cumulativeWait;
    private long startNanos;
    private boolean wasWaiting;

    OutputWait(Environment environment, StallObserver stallObserver, CumulativeOutputWait cumulativeWait) {
        this.environment = environment;
        this.stallObserver = stallObserver;
        this.cumulativeWait = cumulativeWait;
    }

    /** The end of a wait must be reported before the command continues. */
    public void setWaiting(boolean isWaiting) {
        cumulativeWait.sampleChannel();
        if (isWaiting == wasWaiting) {
            return;
        }
        wasWaiting = isWaiting;
        if (isWaiting) {
            startNanos = environment.getNanoTime();
        } else {
            stallObserver.recordWait(environment.getNanoTime() - startNanos);
        }
    }
}
