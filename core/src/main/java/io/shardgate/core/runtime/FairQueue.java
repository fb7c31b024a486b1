package io.shardgate.core.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait for one resource, which their flows share by cost (start-time fair queueing). The next request is from
 * the flow that has been charged the least, so a flow with little traffic does not wait for the backlog of another.
 *
 * <p>Each flow is served by deadline. A request that has already waited elsewhere therefore keeps its position.
 */
public final class FairQueue<T> {
    /** Deadlines that are closer than this count as equal, which keeps nearly all requests out of a flow's heap. */
    private static final long DEADLINE_TOLERANCE_NANOS = 5_000_000;

    private final Map<Integer, Flow<T>> flowsById = new HashMap<>();

    /** An empty flow stays until it is first, so that it cannot shed its charges by becoming empty. */
    private final PriorityQueue<Flow<T>> flows = new PriorityQueue<>();

    private @Nullable Flow<T> longestFlow;
    private long virtualTime;
    private long nextTurn;
    private int size;

    public int getSize() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public void addRequest(T request, int flowId, long deadlineNanos) {
        Flow<T> flow = flowsById.get(flowId);
        if (flow == null) {
            flow = new Flow<>(flowId, virtualTime, nextTurn++);
            flowsById.put(flowId, flow);
            flows.add(flow);
        }
        flow.addEntry(new Entry<>(request, deadlineNanos));
        size++;
        if (longestFlow == null || flow.getSize() > longestFlow.getSize()) {
            longestFlow = flow;
        }
    }

    /**
     * Moves the paused flows behind the first other flow, whose request is then next. Returns false if there is no such request.
     */
    public boolean skipPausedFlows(IntPredicate isFlowPaused) {
        if (size == 0 || !isFlowPaused.test(selectFlow().flowId)) {
            return size > 0;
        }
        List<Flow<T>> pausedFlows = new ArrayList<>();
        int remainingCount = size;
        do {
            pausedFlows.add(flows.remove());
            remainingCount -= pausedFlows.getLast().getSize();
        } while (remainingCount > 0 && isFlowPaused.test(selectFlow().flowId));
        long readyTime = remainingCount > 0 ? flows.element().virtualTime : virtualTime;
        for (Flow<T> flow : pausedFlows) {
            flow.virtualTime = Math.max(flow.virtualTime, readyTime);
            flow.turn = nextTurn++;
            flows.add(flow);
        }
        return remainingCount > 0;
    }

    /** Returns the request that {@link #removeNext} would remove. The queue must not be empty. */
    public T getNext() {
        return selectFlow().getFirst().request;
    }

    /** Removes the next request, and charges its flow {@code cost}, which must be positive. The queue must not be empty. */
    public T removeNext(long cost) {
        Flow<T> flow = selectFlow();
        // The second term keeps a stream of new flows from starving the older ones.
        virtualTime = Math.max(flow.virtualTime, virtualTime + cost / (2L * flows.size()));
        flow.unappliedCost += cost;
        reduceSize(1);
        return flow.removeFirst();
    }

    /** Adds a cost that became known after {@link #removeNext}. All costs of one queue have the same unit. */
    public void chargeFlow(int flowId, long cost) {
        Flow<T> flow = flowsById.get(flowId);
        if (flow != null) {
            flow.unappliedCost += cost;
        }
    }

    /** Removes the request to refuse when the queue is full: the newest of the longest flow. The queue must not be empty. */
    public T removeExcess() {
        Flow<T> flow = longestFlow;
        if (flow == null || (long) flow.getSize() * flows.size() < size) {
            flow = flows.element();
            for (Flow<T> candidate : flows) {
                flow = candidate.getSize() > flow.getSize() ? candidate : flow;
            }
            longestFlow = flow;
        }
        reduceSize(1);
        return flow.removeLast();
    }

    /** Removes and returns each flow's first requests for as long as they match {@code isExpired}. */
    public List<T> removeExpired(Predicate<T> isExpired) {
        List<T> expired = new ArrayList<>();
        for (Flow<T> flow : flows) {
            while (flow.getSize() > 0 && isExpired.test(flow.getFirst().request)) {
                expired.add(flow.removeFirst());
            }
        }
        reduceSize(expired.size());
        return expired;
    }

    /** Charges matter only while flows compete, so an empty queue retains no flow. */
    private void reduceSize(int removedCount) {
        size -= removedCount;
        if (size == 0) {
            flows.forEach(flow -> flowsById.remove(flow.flowId));
            flows.clear();
            longestFlow = null;
        }
    }

    /** A charge moves its flow only once that flow is first, because the heap cannot change the key of another. */
    private Flow<T> selectFlow() {
        while (true) {
            Flow<T> flow = flows.element();
            if (flow.unappliedCost > 0) {
                flows.remove();
                flow.virtualTime += flow.unappliedCost;
                flow.unappliedCost = 0;
                flow.turn = nextTurn++;
                flows.add(flow);
            } else if (flow.getSize() == 0) {
                flowsById.remove(flows.remove().flowId);
            } else {
                return flow;
            }
        }
    }

    private record Entry<T>(T request, long deadlineNanos) implements Comparable<Entry<T>> {
        @Override
        public int compareTo(Entry<T> other) {
            return Long.signum(deadlineNanos - other.deadlineNanos);
        }
    }

    private static final class Flow<T> implements Comparable<Flow<T>> {
        final int flowId;
        long virtualTime;

        /** Orders flows with equal virtual times. */
        long turn;

        long unappliedCost;

        private final ArrayDeque<Entry<T>> orderedEntries = new ArrayDeque<>(2);

        /** The entries that arrived after one with a later deadline. */
        private final PriorityQueue<Entry<T>> lateEntries = new PriorityQueue<>(1);

        Flow(int flowId, long virtualTime, long turn) {
            this.flowId = flowId;
            this.virtualTime = virtualTime;
            this.turn = turn;
        }

        int getSize() {
            return orderedEntries.size() + lateEntries.size();
        }

        void addEntry(Entry<T> entry) {
            Entry<T> last = orderedEntries.peekLast();
            if (last != null && last.deadlineNanos - entry.deadlineNanos > DEADLINE_TOLERANCE_NANOS) {
                lateEntries.add(entry);
            } else {
                orderedEntries.add(entry);
            }
        }

        Entry<T> getFirst() {
            return isLateEntryFirst() ? lateEntries.element() : orderedEntries.element();
        }

        T removeFirst() {
            return (isLateEntryFirst() ? lateEntries.remove() : orderedEntries.remove()).request;
        }

        T removeLast() {
            return (orderedEntries.isEmpty() ? lateEntries.remove() : orderedEntries.removeLast()).request;
        }

        private boolean isLateEntryFirst() {
            return !lateEntries.isEmpty()
                    && (orderedEntries.isEmpty() || lateEntries.element().compareTo(orderedEntries.element()) < 0);
        }

        @Override
        public int compareTo(Flow<T> other) {
            return virtualTime != other.virtualTime
                    ? Long.compare(virtualTime, other.virtualTime)
                    : Long.compare(turn, other.turn);
        }
    }
}
