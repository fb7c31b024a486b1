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

    /** {@code router} gets a request and the time, and sends, holds or completes the request. */
    BulkReadWindow(Environment environment, ObjLongConsumer<RoutedRequest> router) {
        this.environment = environment;
        this.router = router;
        deferredReleaseTask = new CoalescedTask(environment, this::releaseReads);
        timedReleaseTask = new CoalescedTask(environment, this::releaseReads);
    }

    void addRead(RoutedRequest request, long nowNanos) {
        if (waitingReads.isEmpty() && hasCapacity(nowNanos)) {
            startRead(request, nowNanos);
        } else {
            request.transitionTo(State.AWAITING_WINDOW);
            waitingReads.addRequest(request, request.flowId, request.startNanos);
            timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }

    void handleCompletion(RoutedRequest request) {
        if (request.isInBulkWindow) {
            bytesInFlight.removeBytes(request.expectedReplyBytes, request.bulkWindowNanos);
            request.isInBulkWindow = false;
            deferredReleaseTask.deferRun();
        }
    }

    private boolean hasCapacity(long nowNanos) {
        return bytesInFlight.getBytes(nowNanos) < BULK_WINDOW_BYTES;
    }

    private void startRead(RoutedRequest request, long nowNanos) {
        request.isInBulkWindow = true;
        request.bulkWindowNanos = nowNanos;
        bytesInFlight.addBytes(request.expectedReplyBytes, nowNanos);
        router.accept(request, nowNanos);
    }

    private void releaseReads() {
        while (!waitingReads.isEmpty() && hasCapacity(environment.getNanoTime())) {
            RoutedRequest request = waitingReads.removeNext(waitingReads.getNext().expectedReplyBytes);
            if (request.getState() == State.AWAITING_WINDOW) {
                request.stopWaiting();
                startRead(request, environment.getNanoTime());
            }
        }
        if (!waitingReads.isEmpty()) {
            timedReleaseTask.scheduleRun(TIME_SLICE_NANOS);
        }
    }
}
