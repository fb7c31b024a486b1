package io.shardgate.storage.runtime;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.TaskScope;
import java.util.List;

/**
 * Runs a node's periodic work every 100 ms, and every 300 ms after a second without activity. The heartbeats follow the
 * ticks, so this sets the CPU cost of an idle node; see journal/fleet.md.
 */
public final class TickTimer {
    /** The number of 100 ms steps in a second. */
    public static final int STEPS_PER_SECOND = 10;

    private static final long STEP_NANOS = 100 * MILLISECOND;
    private static final int STEPS_PER_IDLE_TICK = 3;

    public static final long IDLE_INTERVAL_NANOS = STEPS_PER_IDLE_TICK * STEP_NANOS;

    public interface Listener {
        /** Runs at each tick, once for every step since the last one. {@code step} counts from 0 in each second. */
        void handleStep(int step);

        /** Returns the tasks that follow the tick's steps. Other events may run between them. */
        List<Runnable> listTickTasks();
    }

    private final TaskScope.RestartableTimer timer;
    private final Listener listener;
    private final SlicedTasks tickTasks;
    private int nextStep;
    private int remainingActiveTickCount = STEPS_PER_SECOND;
    private boolean isIdle;

    private int pendingStepCount;

    public TickTimer(Environment environment, Listener listener) {
        this.timer = new TaskScope(environment).createTimer(() -> runTick(pendingStepCount));
        this.listener = listener;
        this.tickTasks = new SlicedTasks(environment);
    }

    /** Runs the first tick. */
    public void startTimer() {
        runTick(1);
    }

    /** Ensures a tick every 100 ms for the next second. */
    public void recordActivity() {
        remainingActiveTickCount = STEPS_PER_SECOND;
        if (isIdle) {
            isIdle = false;
            scheduleTick(1);
        }
    }

    public boolean isIdle() {
        return isIdle;
    }

    private void runTick(int stepCount) {
        remainingActiveTickCount = Math.max(0, remainingActiveTickCount - 1);
        isIdle = remainingActiveTickCount == 0;
        scheduleTick(isIdle ? STEPS_PER_IDLE_TICK : 1);
        for (int i = 0; i < stepCount; i++) {
            listener.handleStep(nextStep);
            nextStep = (nextStep + 1) % STEPS_PER_SECOND;
        }
        tickTasks.startTasks(listener.listTickTasks());
    }

    private void scheduleTick(int stepCount) {
        pendingStepCount = stepCount;
        timer.restartTimer(stepCount * STEP_NANOS);
    }
}
