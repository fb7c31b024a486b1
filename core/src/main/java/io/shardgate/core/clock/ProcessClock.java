package io.shardgate.core.clock;

import io.shardgate.core.runtime.Environment;

/** The Unix time of one process. */
public final class ProcessClock {
    public static final long CONFIRMATION_MILLIS = 600_000;

    private final Environment environment;

    public ProcessClock(Environment environment) {
        this.environment = environment;
    }

    public ClockReading getReading() {
        return new ClockReading(environment.getWallClockMillis(), 0, false);
    }
}
