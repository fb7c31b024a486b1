package io.shardgate.router.dispatch;

import io.shardgate.core.runtime.FairQueue;
import io.shardgate.router.dispatch.RoutedRequest.State;
import io.shardgate.router.routing.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * The writes that exceed their primary's limit. They get each free slot, because otherwise new writes would take all of them,
 * and a waiting one could wait for its whole timeout.
 */
final class PendingWriteQueue {
    /** The cost of a write besides its bytes. */
    private static final int WRITE_OVERHEAD_BYTES = 1 << 10;

    private final ObjLongConsumer<RoutedRequest> router;
    private final Map<Node, FairQueue<RoutedRequest>> queuesByPrimary = new LinkedHashMap<>();

    /** {@code router} gets a request and the time, and sends, holds or completes the request. */
    PendingWriteQueue(ObjLongConsumer<RoutedRequest> router) {
        this.router = router;
    }

    void addWrite(RoutedRequest request, Node primary) {
        request.transitionTo(State.AWAITING_WINDOW);
        queuesByPrimary
                .computeIfAbsent(primary, _ -> new FairQueue<>())
                .addRequest(request, request.flowId, request.priorityNanos);
    }

    void releaseWrites(Node primary, long nowNanos) {
        FairQueue<RoutedRequest> queue = queuesByPrimary.isEmpty() ? null : queuesByPrimary.get(primary);
        while (queue != null && !queue.isEmpty() && !queue.getNext().exceedsWriteLimit(primary)) {
            RoutedRequest request = queue.removeNext(WRITE_OVERHEAD_BYTES + queue.getNext().requestBytes);
            if (request.getState() == State.AWAITING_WINDOW) {
                request.stopWaiting();
                router.accept(request, nowNanos);
            }
        }
    }

    /** Fills the slots that no reply has freed, and forgets the writes that have expired or moved to another primary. */
    void checkQueues(long nowNanos) {
        for (Node primary : List.copyOf(queuesByPrimary.keySet())) {
            releaseWrites(primary, nowNanos);
        }
        queuesByPrimary
                .values()
                .forEach(queue -> queue.removeExpired(request -> request.getState() != State.AWAITING_WINDOW));
        queuesByPrimary.values().removeIf(FairQueue::isEmpty);
    }

    boolean isEmpty() {
        return queuesByPrimary.isEmpty();
    }
}
