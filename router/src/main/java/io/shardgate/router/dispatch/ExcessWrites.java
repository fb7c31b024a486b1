package io.shardgate.router.dispatch;

import io.shardgate.router.dispatch.RoutedRequest.State;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The held writes that exceeded one primary's limit, oldest first. Each reply admits the oldest. Otherwise new writes would
 * take every free slot, and a held one could wait for its whole timeout (journal/throughput.md).
 */
@SuppressWarnings("ReferenceEquality")
final class ExcessWrites {
    private final ArrayDeque<RoutedRequest> calls = new ArrayDeque<>();

    /** Adds {@code call} unless it is in this queue already. */
    void addCall(RoutedRequest call) {
        ExcessWrites formerQueue = call.excessQueue;
        if (formerQueue != this) {
            call.excessQueue = this;
            calls.add(call);
            if (formerQueue != null) {
                formerQueue.removeStaleEntries();
            }
        }
    }

    /** Runs whenever one of the calls completes or changes its queue, so that a dead primary's queue becomes empty. */
    void removeStaleEntries() {
        while (!calls.isEmpty()
                && (calls.element().getState() != State.IN_BACKOFF || calls.element().excessQueue != this)) {
            removeFirst();
        }
    }

    int getSize() {
        return calls.size();
    }

    /** Removes and returns the oldest call that is still held. */
    @Nullable
    RoutedRequest pollHeldCall() {
        while (!calls.isEmpty()) {
            RoutedRequest call = removeFirst();
            if (call.getState() == State.IN_BACKOFF) {
                return call;
            }
        }
        return null;
    }

    private RoutedRequest removeFirst() {
        RoutedRequest call = calls.remove();
        call.excessQueue = call.excessQueue == this ? null : call.excessQueue;
        return call;
    }
}
