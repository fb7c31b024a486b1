package io.shardgate.storage.request.queue;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.FairQueue;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.StorageRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Admits commands to the worker threads by {@link SizeClass}, fairly between flows by the bytes that they read. A read also waits
 * while its router has not received earlier replies. A waiting command holds no snapshot.
 *
 * <p>Commands that exceed the disk's capacity are refused. A longer queue would fill the routers' limits, which requests for
 * cached records share.
 */
public final class WorkerQueues {
    // A client's whole pipeline of 1,024 commands should only wait: on the primary, or on the two followers together.
    static final int MIN_WRITE_SHEDDING_COUNT = 1024 - SizeClass.ORDINARY.maxRunningCount;
    static final int MIN_READ_SHEDDING_COUNT = 512 - SizeClass.ORDINARY.maxRunningCount;
    static final long MAX_BURST_NANOS = AdmissionLimits.MAX_BURST_NANOS / 3;
    /** With the running commands, this is below a router's limit on its reads of one node. */
    static final int MAX_WAITING_COUNT = AdmissionLimits.MAX_QUEUE_LENGTH * 3 / 16;

    private static final long MAX_WAIT_NANOS = AdmissionLimits.REQUEST_TIMEOUT_NANOS / 3;
    /** What a command costs its flow besides the bytes that it reads. */
    private static final long TASK_COST_BYTES = AdmissionLimits.BULK_BYTES;

    /** Lets one command use a worker thread. */
    public final class Permit {
        public final SizeClass sizeClass;
        private final int flowId;

        private Permit(SizeClass sizeClass, int flowId) {
            this.sizeClass = sizeClass;
            this.flowId = flowId;
        }

        public void releasePermit(long readBytes) {
            ClassQueue queue = queues.get(sizeClass.ordinal());
            queue.runningCount--;
            queue.tasks.chargeFlow(flowId, readBytes);
            startWaitingTasks(queue);
        }
    }

    private record Task(
            StorageRequest call, long addedNanos, Consumer<Permit> start, Consumer<RefusalReason> refusal) {}

    private static final class ClassQueue {
        final SizeClass sizeClass;
        final FairQueue<Task> tasks = new FairQueue<>();
        /** The reads whose router was not writable at their turn. */
        final ArrayDeque<Task> blockedTasks = new ArrayDeque<>();

        int runningCount;
        boolean isStarting;

        ClassQueue(SizeClass sizeClass) {
            this.sizeClass = sizeClass;
        }

        void addTask(Task task) {
            tasks.addRequest(task, task.call.getQueueId(), task.call.priorityNanos);
        }
    }

    private final Environment environment;
    private final CoalescedTask retryTask;
    private final List<ClassQueue> queues =
            Stream.of(SizeClass.values()).map(ClassQueue::new).toList();

    public WorkerQueues(Environment environment) {
        this.environment = environment;
        retryTask = new CoalescedTask(environment, () -> queues.forEach(this::retryBlockedTasks));
    }

    /** Runs one of the two actions, possibly later. After {@code start}, the caller must release its permit. */
    public void submitTask(
            StorageRequest call, SizeClass sizeClass, Consumer<Permit> start, Consumer<RefusalReason> refusal) {
        ClassQueue queue = queues.get(sizeClass.ordinal());
        call.transitionTo(RequestPhase.WAITING_FOR_WORKER);
        boolean isFull = isDiskBusy(queue, call);
        queue.addTask(new Task(call, environment.getNanoTime(), start, refusal));
        if (isFull) {
            queue.tasks.removeExcess().refusal.accept(RefusalReason.DISK_BUSY);
        }
        startWaitingTasks(queue);
    }

    public int getWaitingCount(SizeClass sizeClass) {
        return queues.get(sizeClass.ordinal()).tasks.getSize();
    }

    /** Returns whether a task of {@code sizeClass} would have to wait for another. */
    public boolean isBusy(SizeClass sizeClass) {
        return queues.get(sizeClass.ordinal()).runningCount >= sizeClass.maxRunningCount;
    }

    private boolean isDiskBusy(ClassQueue queue, StorageRequest call) {
        return queue.tasks.getSize() + queue.blockedTasks.size() >= MAX_WAITING_COUNT
                || (queue.tasks.getSize() >= (call.isWrite() ? MIN_WRITE_SHEDDING_COUNT : MIN_READ_SHEDDING_COUNT)
                        && environment.getNanoTime() - queue.tasks.getNext().addedNanos > MAX_BURST_NANOS);
    }

    private void retryBlockedTasks(ClassQueue queue) {
        queue.blockedTasks.forEach(queue::addTask);
        queue.blockedTasks.clear();
        startWaitingTasks(queue);
    }

    /** A task may finish, or submit another, while it starts. */
    private void startWaitingTasks(ClassQueue queue) {
        if (queue.isStarting) {
            return;
        }
        queue.isStarting = true;
        while (!queue.tasks.isEmpty()) {
            Task task = queue.tasks.getNext();
            long nowNanos = environment.getNanoTime();
            if (task.call.isExpired(nowNanos)) {
                queue.tasks.removeNext(1).refusal.accept(RefusalReason.EXPIRED);
            } else if (nowNanos - task.addedNanos > MAX_WAIT_NANOS) {
                queue.tasks.removeNext(1).refusal.accept(RefusalReason.DISK_BUSY);
            } else if (isBusy(queue.sizeClass)) {
                break;
            } else if (!task.call.isWrite() && !task.call.router.isWritable()) {
                queue.blockedTasks.add(queue.tasks.removeNext(1));
                retryTask.scheduleRun(MILLISECOND);
            } else {
                queue.runningCount++;
                queue.tasks
                        .removeNext(TASK_COST_BYTES)
                        .start
                        .accept(new Permit(queue.sizeClass, task.call.getQueueId()));
            }
        }
        queue.isStarting = false;
    }
}
