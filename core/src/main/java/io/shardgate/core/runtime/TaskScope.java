package io.shardgate.core.runtime;

/** Creates the tasks and timers of one component, and cancels them together. An {@link Environment} cannot cancel any. */
public final class TaskScope {
    private final Environment environment;
    private boolean isCancelled;

    /** Runs its task at the time of the last {@link #restartTimer} only. */
    public final class RestartableTimer {
        private final Runnable task;
        private long startCount;

        private RestartableTimer(Runnable task) {
            this.task = task;
        }

        public void restartTimer(long delayNanos) {
            long expectedStartCount = ++startCount;
            scheduleTask(delayNanos, () -> {
                if (startCount == expectedStartCount) {
                    task.run();
                }
            });
        }
    }

    public TaskScope(Environment environment) {
        this.environment = environment;
    }

    public void scheduleTask(long delayNanos, Runnable task) {
        environment.scheduleTask(delayNanos, () -> runUnlessCancelled(task));
    }

    public CoalescedTask createCoalescedTask(Runnable task) {
        return new CoalescedTask(environment, () -> runUnlessCancelled(task));
    }

    public RestartableTimer createTimer(Runnable task) {
        return new RestartableTimer(task);
    }

    /** No task of this scope runs afterwards, including those that are requested later. */
    public void cancelTasks() {
        isCancelled = true;
    }

    public boolean isCancelled() {
        return isCancelled;
    }

    private void runUnlessCancelled(Runnable task) {
        if (!isCancelled) {
            task.run();
        }
    }
}
