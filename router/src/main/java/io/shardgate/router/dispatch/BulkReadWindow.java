package io.shardgate.router.dispatch;

import static io.shardgate.protocol.admission.AdmissionLimits.BULK_WINDOW_BYTES;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.FairQueue;
import io.shardgate.protocol.admission.RecentBytes;
import io.shardgate.router.dispatch.RoutedRequest.State;
import java.util.function.ObjLongConsumer;

/**
 * Limits the expected replies of the bulk reads that one event loop has in flight. Replies that the loop cannot forward yet
 * would wait in its sockets, ahead of every small reply from the same node.
 */
final class BulkReadWindow {
    /** Even if no node answers, a full window is sent in every two periods. */
    private static final long PERIOD_NANOS = 3 * TIME_SLICE_NANOS;

    private final Environment environment;
    private final ObjLongConsumer<RoutedRequest> router;
    private final CoalescedTask deferredReleaseTask;
    private final CoalescedTask timedReleaseTask;
    private final FairQueue<RoutedRequest> waitingReads = new FairQueue<>();
    private final RecentBytes bytesInFlight = new RecentBytes(PERIOD_NANOS);

    /** {@code router} gets a call and the time, and sends, holds or completes the call. */
    BulkReadWindow(Environment environment, ObjLongConsumer<RoutedRequest> router) {
        this.environment = environment;
        this.router = router;
        deferredReleaseTask = new CoalescedTask(environment, this::releaseReads);
        timedReleaseTask = new CoalescedTask(environment, this::releaseReads);
    }

    void addRead(RoutedRequest call, long nowNanos) {
        if (waitingReads.isEmpty() && hasCapacity(nowNanos)) {
            startRead(call, nowNanos);
        } else {
            call.transitionTo(State.AWAITING_WINDOW);
            waitingReads.addRequest(call, call.flowId, call.deadlineNanos);
            timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }

    void handleCompletion(RoutedRequest call) {
        if (call.isInBulkWindow) {
            bytesInFlight.removeBytes(call.expectedReplyBytes, call.bulkWindowNanos);
            deferredReleaseTask.deferRun();
        }
    }

    private boolean hasCapacity(long nowNanos) {
        return bytesInFlight.getBytes(nowNanos) < BULK_WINDOW_BYTES;
    }

    private void startRead(RoutedRequest call, long nowNanos) {
        call.isInBulkWindow = true;
        call.bulkWindowNanos = nowNanos;
        bytesInFlight.addBytes(call.expectedReplyBytes, nowNanos);
        router.accept(call, nowNanos);
    }

    private void releaseReads() {
        while (!waitingReads.isEmpty() && hasCapacity(environment.getNanoTime())) {
            RoutedRequest call = waitingReads.removeNext(waitingReads.getNext().expectedReplyBytes);
            if (call.getState() == State.AWAITING_WINDOW) {
                call.stopWaiting();
                startRead(call, environment.getNanoTime());
            }
        }
        if (!waitingReads.isEmpty()) {
            timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }
}
