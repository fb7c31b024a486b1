package io.shardgate.storage.request.queue;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Requests that wait briefly for a change that is expected soon, such as an activation or a new primary. */
public final class HeldCalls {
    private static final int MAX_CALL_COUNT = AdmissionLimits.MAX_QUEUE_LENGTH / 2;
    private static final long MAX_WAIT_NANOS = AdmissionLimits.MAX_BURST_NANOS;
    private static final long RETRY_INTERVAL_NANOS = 10 * MILLISECOND;

    private final NodeContext context;
    private final Responder responder;
    private final Consumer<StorageRequest> dispatcher;
    private final CoalescedTask retryTask;
    private final CoalescedTask delayedRetryTask;
    private List<StorageRequest> calls = new ArrayList<>();

    public HeldCalls(NodeContext context, Responder responder, Consumer<StorageRequest> dispatcher) {
        this.context = context;
        this.responder = responder;
        this.dispatcher = dispatcher;
        this.retryTask = new CoalescedTask(context.environment(), this::retryCalls);
        this.delayedRetryTask = new CoalescedTask(context.environment(), this::retryCalls);
    }

    /** Holds {@code call} for another dispatch, or refuses it with {@code reason} if it has waited too long. */
    public void holdCall(StorageRequest call, RefusalReason reason) {
        if (calls.size() >= MAX_CALL_COUNT || call.measureWaitNanos(context.getNanoTime()) > MAX_WAIT_NANOS) {
            responder.sendRefusal(call, reason);
        } else {
            call.transitionTo(RequestPhase.HELD);
            calls.add(call);
            delayedRetryTask.scheduleRun(RETRY_INTERVAL_NANOS);
        }
    }

    public void requestRetry() {
        if (!calls.isEmpty()) {
            retryTask.deferRun();
        }
    }

    /** Dispatches every held call again, now. */
    void retryCalls() {
        List<StorageRequest> retriedCalls = calls;
        calls = new ArrayList<>();
        retriedCalls.forEach(dispatcher);
    }
}
