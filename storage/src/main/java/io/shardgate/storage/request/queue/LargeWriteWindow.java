package io.shardgate.storage.request.queue;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_WAIT_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.REQUEST_TIMEOUT_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.FairQueue;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.request.call.StorageRequest.LargeWriteStep;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes large writes wait before the log instead of in it, where every later write would commit behind them. It admits one step
 * of a write at a time: an execution on a worker thread, or one chunk of a long value.
 */
public final class LargeWriteWindow {
    static final int MAX_RUNNING_STEP_COUNT = 2;

    /** Slow commits may be due to distance, so one step may run in this time whatever is uncommitted. */
    static final long MAX_STEP_INTERVAL_NANOS = 10 * TIME_SLICE_NANOS;

    /** At that rate the largest request would time out, so the steps of one write are paced only for this long. */
    private static final long MAX_PACING_NANOS = REQUEST_TIMEOUT_NANOS / 5;

    /** The window can halve the rate of large writes, so it applies only for this long after a small write. */
    private static final long PROTECTION_NANOS = 4 * REQUEST_TIMEOUT_NANOS;

    /** How far the group is behind the entries that were appended. */
    public enum Backlog {
        NONE,
        UNCOMMITTED,
        /** The memory that remains for unapplied writes is reserved for small ones. */
        UNAPPLIED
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

    public LargeWriteWindow(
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

    public void recordSmallWrite(long nowNanos) {
        lastSmallWriteNanos = nowNanos;
    }

    /** Returns true if the next step of {@code call} may run now. Otherwise the call is dispatched again or refused later. */
    public boolean beginStep(StorageRequest call) {
        long nowNanos = environment.getNanoTime();
        if (call.largeWriteStep == LargeWriteStep.ADMITTED
                || (waitingWrites.isEmpty() && hasCapacity(nowNanos))
                || isOverdue(call, nowNanos)) {
            call.firstStepNanos = call.hasPassedWindow ? call.firstStepNanos : nowNanos;
            call.hasPassedWindow = true;
            call.largeWriteStep = LargeWriteStep.RUNNING;
            runningStepCount++;
            lastStepNanos = nowNanos;
            return true;
        }
        call.transitionTo(RequestPhase.PACED);
        waitingWrites.addRequest(call, call.request.flowId(), call.deadlineNanos);
        timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        return false;
    }

    /** A step ends when its write is dispatched again or answered. */
    public void endStep(StorageRequest call) {
        if (call.largeWriteStep == LargeWriteStep.RUNNING) {
            call.largeWriteStep = LargeWriteStep.NONE;
            runningStepCount--;
            scheduleRelease();
        }
    }

    public void scheduleRelease() {
        if (!waitingWrites.isEmpty()) {
            deferredReleaseTask.deferRun();
        }
    }

    private boolean isOverdue(StorageRequest call, long nowNanos) {
        return call.hasPassedWindow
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
                        || (!call.hasPassedWindow && nowNanos - call.readNanos > MAX_QUEUE_WAIT_NANOS))
                .forEach(call -> refuser.accept(call, RefusalReason.EXPIRED));
        while (!waitingWrites.isEmpty() && hasCapacity(nowNanos)) {
            StorageRequest next = waitingWrites.getNext();
            // The first step is charged for the whole write.
            StorageRequest call = waitingWrites.removeNext(next.hasPassedWindow ? 1 : next.requestBytes);
            call.transitionTo(RequestPhase.DISPATCHING);
            call.largeWriteStep = LargeWriteStep.ADMITTED;
            dispatcher.accept(call);
            if (call.largeWriteStep == LargeWriteStep.ADMITTED) {
                call.largeWriteStep = LargeWriteStep.NONE;
            }
        }
        if (!waitingWrites.isEmpty()) {
            timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }
}
