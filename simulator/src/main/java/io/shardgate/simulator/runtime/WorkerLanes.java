package io.shardgate.simulator.runtime;

import io.shardgate.core.runtime.WorkerLane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** The worker threads of one process. A task starts after a random delay, and its callback runs after another. */
final class WorkerLanes {
    private final SimulatedProcess process;
    private final Host host;
    private final SimulationContext context;
    private final List<Worker> serialWorkers = new ArrayList<>();
    private final List<Worker> stalledWorkers = new ArrayList<>();
    private final Set<WorkerLane> stalledLanes = EnumSet.noneOf(WorkerLane.class);
    private boolean isOnWorkerThread;
    private boolean isStateMachineSuspended;

    WorkerLanes(SimulatedProcess process, Host host) {
        this.process = process;
        this.host = host;
        this.context = host.context;
        for (WorkerLane lane : WorkerLane.values()) {
            serialWorkers.add(new Worker(lane));
        }
    }

    boolean isOnWorkerThread() {
        return isOnWorkerThread;
    }

    Fault stallLane(WorkerLane lane) {
        stalledLanes.add(lane);
        return () -> {
            stalledLanes.remove(lane);
            stalledWorkers.forEach(Worker::scheduleNextTask);
            stalledWorkers.clear();
        };
    }

    <T> void submitTask(WorkerLane lane, Callable<T> task, Consumer<T> callback) {
        Worker worker = lane.isSerial() ? serialWorkers.get(lane.ordinal()) : new Worker(lane);
        worker.addTask(() -> {
            T result = callTask(task);
            worker.scheduleCallback(() -> callback.accept(result));
        });
    }

    /** A worker task is suspended while other events run. The state machine is overtaken by a pending apply task. */
    void interleaveThreads() {
        if (isStateMachineSuspended || !context.random().nextBoolean(host.network.timing.suspendProbability())) {
            return;
        }
        if (isOnWorkerThread) {
            isOnWorkerThread = false;
            context.scheduler().suspendTask(chooseTaskNanos());
            isOnWorkerThread = true;
        } else {
            isStateMachineSuspended = true;
            serialWorkers.get(WorkerLane.APPLY.ordinal()).runNextTask();
            isStateMachineSuspended = false;
        }
    }

    private <T> T callTask(Callable<T> task) {
        isOnWorkerThread = true;
        try {
            return task.call();
        } catch (RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IllegalStateException("worker task threw a checked exception", e);
        } finally {
            isOnWorkerThread = false;
        }
    }

    private long chooseTaskNanos() {
        long meanNanos = host.network.timing.taskNanos();
        return context.random().nextLong(context.random().nextBoolean(0.02) ? 20 * meanNanos : meanNanos);
    }

    private final class Worker {
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final WorkerLane lane;
        private boolean isRunning;
        private boolean isScheduled;
        private long lastCallbackNanos;

        Worker(WorkerLane lane) {
            this.lane = lane;
        }

        void addTask(Runnable task) {
            tasks.add(task);
            scheduleNextTask();
        }

        void runNextTask() {
            // A fault that stalls the reads of table files affects all lanes that read them.
            if (stalledLanes.contains(lane)
                    || ((lane == WorkerLane.BACKGROUND || lane == WorkerLane.BULK_READ)
                            && stalledLanes.contains(WorkerLane.READ))) {
                context.coverage().countEvent("stalledTask." + (stalledLanes.contains(lane) ? lane : WorkerLane.READ));
                stalledWorkers.add(this);
            } else if (!isRunning && !tasks.isEmpty()) {
                isRunning = true;
                tasks.remove().run();
                isRunning = false;
                scheduleNextTask();
            }
        }

        void scheduleCallback(Runnable callback) {
            long nowNanos = context.scheduler().getNowNanos();
            lastCallbackNanos = Math.max(lastCallbackNanos, nowNanos + chooseTaskNanos());
            context.scheduler().scheduleAction(lastCallbackNanos - nowNanos, () -> process.runEvent(callback));
        }

        void scheduleNextTask() {
            if (isScheduled || isRunning || tasks.isEmpty()) {
                return;
            }
            isScheduled = true;
            long delayNanos = chooseTaskNanos() + context.random().nextLong(host.getTaskDelayNanos() + 1);
            context.scheduler().scheduleAction(delayNanos, () -> process.runEvent(this::runScheduledTask));
        }

        private void runScheduledTask() {
            isScheduled = false;
            runNextTask();
        }
    }
}
