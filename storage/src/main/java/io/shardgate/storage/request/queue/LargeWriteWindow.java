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

/**
 * Makes large writes wait before the log instead of in it, where every later write would commit behind them. It admits the steps of a
 * write, each an execution on a worker thread or one chunk of a long value, while the running steps and the uncommitted entries fit a
 * budget. A backlog raises that budget, because larger commits carry more bytes each second; see journal/large-writes.md.
 */
public final class LargeWriteWindow {
    /** The budget without a backlog, in chunks. Their commit takes about twice as long as that of a small write. */
    static final int MIN_BUDGET_CHUNK_COUNT = 4;
    /** Each waiting write adds a chunk up to this, beyond which the latency of commits would grow more than their throughput. */
    static final int MAX_BUDGET_CHUNK_COUNT = 16;
    /** The steps share the permits of the worker threads with cache misses. */
    static final int MAX_RUNNING_STEP_COUNT = 16;

    /** Slow commits may be due to distance, so one step may run in this time whatever is uncommitted. */
    static final long MAX_STEP_INTERVAL_NANOS = 10 * TIME_SLICE_NANOS;

    /** At that rate the largest request would time out, so the steps of one write are paced only for this long. */
    private static final long MAX_PACING_NANOS = REQUEST_TIMEOUT_NANOS / 5;

    /** The window can halve the rate of large writes, so it applies only for this long after a small write. */
    private static final long PROTECTION_NANOS = 4 * REQUEST_TIMEOUT_NANOS;

    /** How far the group is behind the entries that were appended. */
    public interface Backlog {
        long getUncommittedBytes();

        /** Returns whether the memory that remains for unapplied writes is reserved for small ones. */
        boolean areStoresBehind();
    }

    private final Environment environment;
    private final int chunkBytes;
    private final Backlog backlog;
    private final Consumer<StorageRequest> dispatcher;
    private final BiConsumer<StorageRequest, RefusalReason> refuser;
    private final CoalescedTask deferredReleaseTask;
    private final CoalescedTask timedReleaseTask;
    private final FairQueue<StorageRequest> waitingWrites = new FairQueue<>();
    private int runningStepCount;
    private long runningStepBytes;
    private long lastStepNanos;
    private long lastSmallWriteNanos;

    public LargeWriteWindow(
            Environment environment,
            int chunkBytes,
            Backlog backlog,
            Consumer<StorageRequest> dispatcher,
            BiConsumer<StorageRequest, RefusalReason> refuser) {
        this.environment = environment;
        this.chunkBytes = chunkBytes;
        this.backlog = backlog;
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
            runningStepBytes += estimateStepBytes(call);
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
            runningStepBytes -= estimateStepBytes(call);
            scheduleRelease();
        }
    }

    public void scheduleRelease() {
        if (!waitingWrites.isEmpty()) {
            deferredReleaseTask.deferRun();
        }
    }

    private boolean isOverdue(StorageRequest call, long nowNanos) {
        return call.hasPassedWindow && nowNanos - call.firstStepNanos > MAX_PACING_NANOS && !backlog.areStoresBehind();
    }

    private boolean hasCapacity(long nowNanos) {
        if (nowNanos - lastSmallWriteNanos >= PROTECTION_NANOS) {
            return true;
        }
        long budgetBytes =
                (long) chunkBytes * Math.min(MIN_BUDGET_CHUNK_COUNT + waitingWrites.getSize(), MAX_BUDGET_CHUNK_COUNT);
        return !backlog.areStoresBehind()
                && (nowNanos - lastStepNanos >= MAX_STEP_INTERVAL_NANOS
                        || (runningStepCount < MAX_RUNNING_STEP_COUNT
                                && runningStepBytes + backlog.getUncommittedBytes() < budgetBytes));
    }

    private long estimateStepBytes(StorageRequest call) {
        return Math.min(call.requestBytes, 2L * chunkBytes);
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
