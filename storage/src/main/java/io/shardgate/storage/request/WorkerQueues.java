package io.shardgate.storage.request;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Admits commands to the worker threads by {@link SizeClass}. A large command also waits while its router has not
 * received earlier replies. A waiting command pins no sequence, so it does not delay the apply step.
 *
 * <p>Small commands that exceed the disk's capacity are refused on arrival. A longer queue would fill the routers' limits,
 * which requests for cached rows share; see journal/cold-data.md.
 */
final class WorkerQueues {
    // A client's whole pipeline of 1,024 commands should only wait: on the primary, or on the two followers together.
    static final int MIN_WRITE_SHEDDING_COUNT = 1024 - SizeClass.SMALL.maxRunningCount;
    static final int MIN_READ_SHEDDING_COUNT = 512 - SizeClass.SMALL.maxRunningCount;

    static final long MAX_BURST_NANOS = 100 * MILLISECOND;
    /** With the running commands, this is below a router's limit on its reads of one node. */
    static final int MAX_WAITING_SMALL_COUNT = 3072;

    private static final int MAX_WAITING_LARGE_COUNT = 1024;
    private static final long MAX_WAIT_NANOS = 500 * MILLISECOND;

    private record Task(Call call, long addedNanos, Runnable start, Consumer<RefusalReason> refusal) {}

    private final Environment environment;
    private final CoalescedTask retryTask;
    private final int[] runningCounts = new int[SizeClass.values().length];
    private final List<ArrayDeque<Task>> queues = new ArrayList<>();

    WorkerQueues(Environment environment) {
        this.environment = environment;
        retryTask = new CoalescedTask(environment, () -> {
            for (SizeClass sizeClass : SizeClass.values()) {
                startWaitingTasks(sizeClass);
            }
        });
        while (queues.size() < runningCounts.length) {
            queues.add(new ArrayDeque<>());
        }
    }

    /** Runs one of the two actions, possibly later. After {@code start}, the caller must call {@link #finishTask}. */
    void submitTask(Call call, SizeClass sizeClass, Runnable start, Consumer<RefusalReason> refusal) {
        ArrayDeque<Task> queue = queues.get(sizeClass.ordinal());
        if (sizeClass == SizeClass.SMALL && isDiskBusy(queue, call)) {
            refusal.accept(RefusalReason.DISK_BUSY);
            startWaitingTasks(sizeClass);
        } else if (sizeClass != SizeClass.SMALL && queue.size() >= MAX_WAITING_LARGE_COUNT) {
            refusal.accept(RefusalReason.OVERLOADED);
        } else {
            queue.add(new Task(call, environment.getNanoTime(), start, refusal));
            startWaitingTasks(sizeClass);
        }
    }

    void finishTask(SizeClass sizeClass) {
        runningCounts[sizeClass.ordinal()]--;
        startWaitingTasks(sizeClass);
    }

    private boolean isDiskBusy(ArrayDeque<Task> queue, Call call) {
        return queue.size() >= MAX_WAITING_SMALL_COUNT
                || (queue.size() >= (call.isWrite() ? MIN_WRITE_SHEDDING_COUNT : MIN_READ_SHEDDING_COUNT)
                        && environment.getNanoTime() - queue.element().addedNanos > MAX_BURST_NANOS);
    }

    private void startWaitingTasks(SizeClass sizeClass) {
        ArrayDeque<Task> queue = queues.get(sizeClass.ordinal());
        long nowNanos = environment.getNanoTime();
        for (int remainingCount = queue.size(); remainingCount > 0 && !queue.isEmpty(); remainingCount--) {
            Task task = queue.element();
            if (nowNanos - task.addedNanos > MAX_WAIT_NANOS) {
                queue.remove().refusal.accept(RefusalReason.OVERLOADED);
            } else if (runningCounts[sizeClass.ordinal()] >= sizeClass.maxRunningCount) {
                return;
            } else if (sizeClass != SizeClass.SMALL && !task.call.router.isWritable()) {
                queue.add(queue.remove());
                retryTask.scheduleRun(MILLISECOND);
            } else {
                runningCounts[sizeClass.ordinal()]++;
                queue.remove().start.run();
            }
        }
    }
}
