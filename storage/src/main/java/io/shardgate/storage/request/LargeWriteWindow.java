package io.shardgate.storage.request;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_WAIT_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.REQUEST_TIMEOUT_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.FairQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes large writes wait before the log instead of in it, where every later write would commit behind them. It admits one step
 * of a write at a time: an execution on a worker thread, or one chunk of a long value.
 */
final class LargeWriteWindow {
    static final int MAX_RUNNING_STEP_COUNT = 2;

    /** Slow commits may be due to distance, so one step may run in this time whatever is uncommitted. */
    static final long MAX_STEP_INTERVAL_NANOS = 10 * TIME_SLICE_NANOS;

    /** At that rate the largest request would time out, so the steps of one write are paced only for this long. */
    private static final long MAX_PACING_NANOS = REQUEST_TIMEOUT_NANOS / 5;

    /** The window can halve the rate of large writes, so it applies only for this long after a small write. */
    private static final long PROTECTION_NANOS = 4 * REQUEST_TIMEOUT_NANOS;

    /** How far the group is behind the entries that were appended. */
    enum Backlog {
        NONE,
        UNCOMMITTED,
        /** The memory that remains for unapplied writes is reserved for small ones. */
        UNAPPLIED
    }

    /** The position of a write in this window. */
    enum Step {
        NONE,
        /** The window is passing the write to the dispatcher. */
        ADMITTED,
        RUNNING
    }

    private final Environment environment;
    private final Supplier<Backlog> backlogGetter;
    private final Consumer<StorageRequest> dispatcher;
    private final BiConsumer<StorageRequest, RefusalReason> refuser;
    private final CoalescedTask deferredReleaseTask;
    private final CoalescedTask timedReleaseTask;
    private final FairQueue<StorageRequest> waitingWrites = new FairQueue<>();
    private int runningStepCount;
    private long lastStepNanos;
    private long lastSmallWriteNanos;

    LargeWriteWindow(
            Environment environment,
            Supplier<Backlog> backlogGetter,
            Consumer<StorageRequest> dispatcher,
            BiConsumer<StorageRequest, RefusalReason> refuser) {
        this.environment = environment;
        this.backlogGetter = backlogGetter;
        this.dispatcher = dispatcher;
        this.refuser = refuser;
        deferredReleaseTask = new CoalescedTask(environment, this::releaseWrites);
        timedReleaseTask = new CoalescedTask(environment, this::releaseWrites);
        lastStepNanos = environment.getNanoTime();
        lastSmallWriteNanos = lastStepNanos - PROTECTION_NANOS;
    }

    void recordSmallWrite(long nowNanos) {
        lastSmallWriteNanos = nowNanos;
    }

    /** Returns true if the next step of {@code call} may run now. Otherwise the call is dispatched again or refused later. */
    boolean beginStep(StorageRequest call) {
        long nowNanos = environment.getNanoTime();
        if (call.largeWriteStep == Step.ADMITTED
                || (waitingWrites.isEmpty() && hasCapacity(nowNanos))
                || isOverdue(call, nowNanos)) {
            call.firstStepNanos = call.operation == null ? nowNanos : call.firstStepNanos;
            call.largeWriteStep = Step.RUNNING;
            runningStepCount++;
            lastStepNanos = nowNanos;
            return true;
        }
        waitingWrites.addRequest(call, call.request.flowId(), call.deadlineNanos);
        timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        return false;
    }

    /** A step ends when its write is dispatched again or answered. */
    void endStep(StorageRequest call) {
        if (call.largeWriteStep == Step.RUNNING) {
            call.largeWriteStep = Step.NONE;
            runningStepCount--;
            scheduleRelease();
        }
    }

    void scheduleRelease() {
        if (!waitingWrites.isEmpty()) {
            deferredReleaseTask.deferRun();
        }
    }

    private boolean isOverdue(StorageRequest call, long nowNanos) {
        return call.operation != null
                && nowNanos - call.firstStepNanos > MAX_PACING_NANOS
                && backlogGetter.get() != Backlog.UNAPPLIED;
    }

    private boolean hasCapacity(long nowNanos) {
        if (nowNanos - lastSmallWriteNanos >= PROTECTION_NANOS) {
            return true;
        }
        return switch (backlogGetter.get()) {
            case NONE ->
                runningStepCount < MAX_RUNNING_STEP_COUNT || nowNanos - lastStepNanos >= MAX_STEP_INTERVAL_NANOS;
            case UNCOMMITTED -> nowNanos - lastStepNanos >= MAX_STEP_INTERVAL_NANOS;
            case UNAPPLIED -> false;
        };
    }

    private void releaseWrites() {
        long nowNanos = environment.getNanoTime();
        // A write that started late would expire after it had used the log.
        waitingWrites
                .removeExpired(call -> call.isExpired(nowNanos)
                        || (call.operation == null && nowNanos - call.readNanos > MAX_QUEUE_WAIT_NANOS))
                .forEach(call -> refuser.accept(call, RefusalReason.EXPIRED));
        while (!waitingWrites.isEmpty() && hasCapacity(nowNanos)) {
            StorageRequest next = waitingWrites.getNext();
            // The first step is charged for the whole write.
            StorageRequest call = waitingWrites.removeNext(next.operation == null ? next.requestBytes : 1);
            call.largeWriteStep = Step.ADMITTED;
            dispatcher.accept(call);
            if (call.largeWriteStep == Step.ADMITTED) {
                call.largeWriteStep = Step.NONE;
            }
        }
        if (!waitingWrites.isEmpty()) {
            timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }
}
