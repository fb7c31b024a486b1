package io.shardgate.storage.request.queue;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_BURST_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_LENGTH;
import static io.shardgate.protocol.admission.AdmissionLimits.MIN_SHEDDING_LENGTH;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.FairQueue;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.StorageRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Shares the event loop between flows, by the time that their requests take. One event batch dispatches a limited number of
 * requests for a limited time, so log entries and acknowledgements never wait behind a backlog. That backlog is in this queue
 * instead of the sockets, where its age would be unknown and no request could overtake it.
 *
 * <p>A burst only waits. A request is refused after its deadline, if the queue is full, or if it is persistent, long and slow.
 */
public final class AdmissionQueue {
    /** Small requests are dispatched in groups, which share one prefetch and one reading of the clock. */
    private static final int MAX_GROUP_SIZE = 24;

    private static final long MIN_COST_NANOS = 1_000;

    private final Environment environment;
    private final int batchSize;
    private final long maxWaitNanos;
    private final Consumer<List<StorageRequest>> dispatcher;
    private final BiConsumer<StorageRequest, RefusalReason> refuser;
    private final IntPredicate isFlowPaused;
    private final CoalescedTask pauseEndTask;
    private final CoalescedTask batchTask;
    private final CoalescedTask nextBatchTask;

    /** The requests of this event batch. They bypass {@link #backlog} while that is empty. */
    private final ArrayDeque<StorageRequest> arrivals = new ArrayDeque<>();

    private final FairQueue<StorageRequest> backlog = new FairQueue<>();
    private final List<StorageRequest> group = new ArrayList<>();
    private long backlogStartNanos;

    /** Since when a request has waited for the next batch. */
    private long waitStartNanos;

    /** {@code dispatcher} must not retain its list. */
    public AdmissionQueue(
            Environment environment,
            int batchSize,
            long maxWaitNanos,
            Consumer<List<StorageRequest>> dispatcher,
            BiConsumer<StorageRequest, RefusalReason> refuser,
            IntPredicate isFlowPaused) {
        this.isFlowPaused = isFlowPaused;
        this.environment = environment;
        this.batchSize = batchSize;
        this.maxWaitNanos = maxWaitNanos;
        this.dispatcher = dispatcher;
        this.refuser = refuser;
        this.batchTask = new CoalescedTask(environment, this::dispatchBatch);
        this.nextBatchTask = new CoalescedTask(environment, batchTask::deferRun);
        this.pauseEndTask = new CoalescedTask(environment, batchTask::deferRun);
    }

    /** Passes {@code call} to the refuser, or to the dispatcher at the end of an event batch. */
    public void submitCall(StorageRequest call, long nowNanos) {
        call.transitionTo(RequestPhase.QUEUED);
        call.queuedNanos = nowNanos;
        if (arrivals.isEmpty()) {
            waitStartNanos = backlog.isEmpty() ? nowNanos : waitStartNanos;
            batchTask.deferRun();
        }
        arrivals.add(call);
    }

    /** Reports that a paused flow may have become ready. */
    public void resumeFlows() {
        if (!backlog.isEmpty()) {
            batchTask.deferRun();
        }
    }

    private void dispatchBatch() {
        long nowNanos = environment.getNanoTime();
        // A short batch lowers the other flows' latency, unless the rest of the iteration takes longer anyway.
        long endNanos = nowNanos + Math.clamp(nowNanos - waitStartNanos, TIME_SLICE_NANOS / 4, TIME_SLICE_NANOS);
        backlogStartNanos = backlog.isEmpty() ? nowNanos : backlogStartNanos;
        if (!backlog.isEmpty() || arrivals.size() > batchSize) {
            moveArrivalsToBacklog();
        }
        int remainingCount = batchSize;
        while (remainingCount > 0 && nowNanos - endNanos < 0 && hasReadyCall()) {
            collectGroup(Math.min(remainingCount, MAX_GROUP_SIZE), nowNanos);
            dispatcher.accept(group);
            long elapsedNanos = environment.getNanoTime() - nowNanos;
            for (int index = 0; index < group.size() && !backlog.isEmpty(); index++) {
                backlog.chargeFlow(group.get(index).getQueueId(), elapsedNanos / group.size());
            }
            nowNanos += elapsedNanos;
            remainingCount -= group.size();
            group.clear();
        }
        moveArrivalsToBacklog();
        waitStartNanos = nowNanos;
        if (hasReadyCall()) {
            // Unlike a deferred task, a timer runs after the replies are flushed and the sockets are read again.
            nextBatchTask.scheduleRun(0);
        } else if (!backlog.isEmpty()) {
            pauseEndTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }

    private boolean hasReadyCall() {
        if (!arrivals.isEmpty() && isFlowPaused.test(arrivals.element().getQueueId())) {
            moveArrivalsToBacklog();
        }
        return backlog.isEmpty() ? !arrivals.isEmpty() : backlog.skipPausedFlows(isFlowPaused);
    }

    /** A bulk request is a group by itself, so that no other flow is charged for it. */
    private void collectGroup(int maxCount, long nowNanos) {
        while (group.size() < maxCount && hasReadyCall()) {
            boolean isFromBacklog = !backlog.isEmpty();
            StorageRequest next = isFromBacklog ? backlog.getNext() : arrivals.element();
            boolean isBulk = TrafficClass.BULK.includesFlow(next.request.flowId());
            if (isBulk && !group.isEmpty()) {
                return;
            }
            StorageRequest call = isFromBacklog ? backlog.removeNext(MIN_COST_NANOS) : arrivals.remove();
            // Otherwise an overload would start each request at the very end of its timeout, and tell no router to send
            // less.
            long allowedWaitNanos = Math.min(maxWaitNanos, (call.deadlineNanos - call.readNanos) / 2);
            if (isOverloaded(nowNanos) && nowNanos - call.queuedNanos > allowedWaitNanos) {
                refuser.accept(call, RefusalReason.OVERLOADED);
            } else if (isFromBacklog && call.isExpired(nowNanos)) {
                refuser.accept(call, RefusalReason.EXPIRED);
            } else {
                group.add(call);
                if (isBulk) {
                    return;
                }
            }
        }
    }

    private boolean isOverloaded(long nowNanos) {
        return backlog.getSize() >= MIN_SHEDDING_LENGTH && nowNanos - backlogStartNanos > MAX_BURST_NANOS;
    }

    private void moveArrivalsToBacklog() {
        for (StorageRequest call = arrivals.poll(); call != null; call = arrivals.poll()) {
            backlog.addRequest(call, call.getQueueId(), call.priorityNanos);
            if (backlog.getSize() > MAX_QUEUE_LENGTH + batchSize) {
                refuser.accept(backlog.removeExcess(), RefusalReason.OVERLOADED);
            }
        }
    }
}
