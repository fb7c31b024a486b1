package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;

import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Ends each fault after a random duration, or all of them at once. It also restarts the processes that exit. */
final class ActiveFaults {
    private final SimulationContext context;
    private final long maxDurationNanos;
    private final Set<Host> supervisedHosts = new HashSet<>();
    private final List<Runnable> endActions = new ArrayList<>();

    ActiveFaults(SimulationContext context, long maxDurationNanos) {
        this.context = context;
        this.maxDurationNanos = maxDurationNanos;
    }

    void superviseHost(Host host) {
        supervisedHosts.add(host);
        host.setExitListener(() -> scheduleEnd(() -> {
            if (supervisedHosts.contains(host)) {
                host.startProcess();
            }
        }));
    }

    /** Lets the current process of {@code host} be its last. */
    void retireHost(Host host) {
        supervisedHosts.remove(host);
    }

    /** Half of the faults outlast the failure detectors, and the others may be very short. */
    void scheduleEnd(Runnable endAction) {
        long minNanos = context.random().nextBoolean() ? MILLISECOND : maxDurationNanos / 5;
        endActions.add(endAction);
        context.scheduler().scheduleAction(context.random().nextLogUniform(minNanos, maxDurationNanos), () -> {
            if (endActions.remove(endAction)) {
                endAction.run();
            }
        });
    }

    void endAllFaults() {
        while (!endActions.isEmpty()) {
            endActions.removeFirst().run();
        }
    }
}
