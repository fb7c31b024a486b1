package io.shardgate.storage.runtime;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Runs tasks in order, and lets the event loop serve its sockets whenever they have used up a time slice. Code that runs
 * rarely is interpreted or not in the CPU's caches, so even a tick without work can take milliseconds.
 */
final class SlicedTasks {
    private final Environment environment;
    private final CoalescedTask sliceTask;
    private final ArrayDeque<Runnable> pendingTasks = new ArrayDeque<>();

    SlicedTasks(Environment environment) {
        this.environment = environment;
        this.sliceTask = new CoalescedTask(environment, this::runSlice);
    }

    /** Starts {@code tasks}, after finishing the earlier ones at once, so that a busy loop cannot accumulate them. */
    void startTasks(List<Runnable> tasks) {
        while (!pendingTasks.isEmpty()) {
            pendingTasks.remove().run();
        }
        pendingTasks.addAll(tasks);
        runSlice();
    }

    private void runSlice() {
        long startNanos = environment.getNanoTime();
        while (!pendingTasks.isEmpty()) {
            pendingTasks.remove().run();
            if (!pendingTasks.isEmpty() && environment.getNanoTime() - startNanos >= environment.getTimeSliceNanos()) {
                sliceTask.scheduleRun(0);
                return;
            }
        }
    }
}
