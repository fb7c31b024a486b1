package io.shardgate.router;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Holds the calls that cannot be sent now, and decides when each is routed again. One timer runs while any is held. */
final class RetryScheduler {
    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(1);
    private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(32);

    private final Environment environment;
    private final ObjLongConsumer<Call> router;
    private final ResendPacer pacer;
    private final CoalescedTask timedRetryTask;
    private final CoalescedTask deferredRetryTask;

    /** The held calls, oldest first, and possibly calls that have completed since. */
    private List<Call> heldCalls = new ArrayList<>();

    /** {@code router} gets a call and the time, and sends, holds or completes the call. */
    RetryScheduler(Environment environment, ObjLongConsumer<Call> router) {
        this.environment = environment;
        this.router = router;
        pacer = new ResendPacer(environment.getNanoTime());
        timedRetryTask = new CoalescedTask(environment, () -> retryHeldCalls(false));
        deferredRetryTask = new CoalescedTask(environment, () -> retryHeldCalls(true));
    }

    /** Retries the held calls at the end of this event batch, whatever their backoff. */
    void scheduleImmediateRetry() {
        if (!heldCalls.isEmpty()) {
            deferredRetryTask.deferRun();
        }
    }

    void retryCall(Call call, long nowNanos) {
        if (pacer.isExhausted(nowNanos)) {
            holdCallUntil(call, nowNanos);
        } else {
            int formerSendCount = call.sendCount;
            router.accept(call, nowNanos);
            pacer.recordSends(call.sendCount - formerSendCount);
        }
    }

    void holdCall(Call call, long nowNanos) {
        call.failedRoles = 0;
        call.backoffNanos = Math.clamp(call.backoffNanos * 2, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        holdCallUntil(call, nowNanos + call.backoffNanos);
    }

    private void holdCallUntil(Call call, long retryNanos) {
        call.isHeld = true;
        call.retryNanos = retryNanos;
        heldCalls.add(call);
        setBackoffTimer();
    }

    private void retryHeldCalls(boolean isBackoffIgnored) {
        long nowNanos = environment.getNanoTime();
        List<Call> candidates = heldCalls;
        heldCalls = new ArrayList<>();
        for (Call call : candidates) {
            if (call.isHeld && (isBackoffIgnored || nowNanos - call.retryNanos >= 0)) {
                call.isHeld = false;
                retryCall(call, nowNanos);
            } else if (call.isHeld) {
                heldCalls.add(call);
            }
        }
        setBackoffTimer();
    }

    private void setBackoffTimer() {
        if (!heldCalls.isEmpty()) {
            timedRetryTask.scheduleRun(MIN_BACKOFF_NANOS);
        }
    }
}
