package io.shardgate.storage.request;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Queues the writes of a shard that is moving away, while it is frozen or throttled. Writes pass while the handoff commits,
 * and the target has to log them before its first own one; so the gate freezes early instead of passing many bytes.
 */
public final class WriteGate {
    private static final int MAX_QUEUED_CALLS = 16_384;
    private static final long MAX_SWITCH_UNCOMMITTED_BYTES = 1 << 20;

    private enum State {
        OPEN,
        /** The handoff is appended, and small writes still pass. */
        SWITCHING,
        /** The handoff is appended, and no write passes. */
        FROZEN
    }

    private final NodeContext context;
    private final Responder responder;
    private final Consumer<StorageRequest> dispatcher;
    private final long maxThrottleWaitNanos;
    private final boolean mayRefuseWrites;
    private final Consumer<DataRequest> writeListener;
    private final CoalescedTask releaseTask;
    private final ArrayDeque<StorageRequest> queuedCalls = new ArrayDeque<>();
    private final ThrottledWrites throttledWrites = new ThrottledWrites();
    private State state = State.OPEN;
    private long freezeStartNanos;
    /** The time between admitted writes; 0 without a throttle. */
    private long intervalNanos;

    private long nextAdmissionNanos;

    /** A throttled write that would wait beyond {@code maxThrottleWaitNanos} is refused, or without {@code mayRefuseWrites} passes then. */
    WriteGate(
            NodeContext context,
            Responder responder,
            Consumer<StorageRequest> dispatcher,
            long maxThrottleWaitNanos,
            boolean mayRefuseWrites,
            Consumer<DataRequest> writeListener) {
        this.context = context;
        this.responder = responder;
        this.dispatcher = dispatcher;
        this.maxThrottleWaitNanos = maxThrottleWaitNanos;
        this.mayRefuseWrites = mayRefuseWrites;
        this.writeListener = writeListener;
        this.releaseTask = new CoalescedTask(context.environment(), this::releaseCalls);
        this.nextAdmissionNanos = context.getNanoTime();
    }

    /** Returns whether the handoff is appended and has not committed. */
    public boolean isSwitching() {
        return state != State.OPEN;
    }

    public void beginSwitch() {
        transitionTo(State.SWITCHING);
    }

    /** Returns when the gate froze, or the current time if it has not. */
    public long getFreezeStartNanos() {
        return state == State.FROZEN ? freezeStartNanos : context.getNanoTime();
    }

    /** Limits the admitted writes; 0 removes the limit. */
    public void setWritesPerSecond(double writesPerSecond) {
        intervalNanos = writesPerSecond == 0 ? 0 : (long) (NodeContext.SECOND / writesPerSecond);
        releaseCalls();
    }

    /** See {@link ThrottledWrites#getRetriedCount}. */
    public int getRetriedWriteCount() {
        return throttledWrites.getRetriedCount();
    }

    /** Dispatches the queued writes again, and admits all later ones. */
    public void openGate() {
        intervalNanos = 0;
        transitionTo(State.OPEN);
        releaseCalls();
    }

    /** Returns true if the write may execute now. Otherwise it has been queued or refused. */
    boolean admitCall(StorageRequest call, boolean isLarge, long uncommittedBytes) {
        if (!call.isAdmitted && !isLarge) {
            writeListener.accept(call.request);
        }
        // Throttling a resolution would only prolong its locks.
        call.isAdmitted |= call.getWriteRequest().isResolution();
        long nowNanos = context.getNanoTime();
        if (state == State.SWITCHING && (isLarge || uncommittedBytes > MAX_SWITCH_UNCOMMITTED_BYTES)) {
            transitionTo(State.FROZEN);
            freezeStartNanos = nowNanos;
        }
        if (state != State.FROZEN && (call.isAdmitted || (queuedCalls.isEmpty() && takeAdmission(nowNanos)))) {
            call.isAdmitted = true;
            throttledWrites.recordAdmission(call.request);
            if (intervalNanos > 0 && call.getWriteRequest().findIncompleteValue() != null) {
                // The limit counts log entries. Later writes wait for this chunk, so that no write is refused halfway.
                chargeEntry(nowNanos);
            }
            return true;
        }
        long waitNanos = nextAdmissionNanos - nowNanos + queuedCalls.size() * intervalNanos;
        if (state != State.FROZEN && mayRefuseWrites && waitNanos > maxThrottleWaitNanos) {
            if (!throttledWrites.tryRefuseWrite(call.request, nowNanos)) {
                call.isAdmitted = true;
                return admitCall(call, isLarge, uncommittedBytes);
            }
            responder.sendRefusal(call, RefusalReason.THROTTLED);
        } else if (queuedCalls.size() >= MAX_QUEUED_CALLS) {
            responder.sendRefusal(call, RefusalReason.OVERLOADED);
        } else {
            call.transitionTo(RequestPhase.GATED);
            queuedCalls.add(call);
            scheduleRelease();
        }
        return false;
    }

    private void transitionTo(State next) {
        if (next != State.OPEN && state != (next == State.FROZEN ? State.SWITCHING : State.OPEN)) {
            throw new IllegalStateException("the write gate cannot go from state=" + state + " to state=" + next);
        }
        state = next;
    }

    private boolean takeAdmission(long nowNanos) {
        if (intervalNanos == 0) {
            return true;
        } else if (nowNanos - nextAdmissionNanos < 0) {
            return false;
        }
        chargeEntry(nowNanos);
        return true;
    }

    private void chargeEntry(long nowNanos) {
        // Unused time of up to one timer delay is kept, so that late timers do not lower the rate.
        nextAdmissionNanos = Math.max(nextAdmissionNanos, nowNanos - 2 * NodeContext.MILLISECOND) + intervalNanos;
    }

    private void releaseCalls() {
        while (state != State.FROZEN
                && !queuedCalls.isEmpty()
                && (takeAdmission(context.getNanoTime()) || computeRemainingWaitNanos() <= 0)) {
            StorageRequest call = queuedCalls.remove();
            call.isAdmitted = true;
            dispatcher.accept(call);
        }
        scheduleRelease();
    }

    private void scheduleRelease() {
        if (state != State.FROZEN && !queuedCalls.isEmpty()) {
            long delayNanos = Math.min(nextAdmissionNanos - context.getNanoTime(), computeRemainingWaitNanos());
            releaseTask.scheduleRun(Math.max(delayNanos, NodeContext.MILLISECOND / 2));
        }
    }

    /** Returns the time until the first queued write passes even beyond the limit. */
    private long computeRemainingWaitNanos() {
        return mayRefuseWrites
                ? Long.MAX_VALUE
                : queuedCalls.element().readNanos + maxThrottleWaitNanos - context.getNanoTime();
    }
}
