package io.shardgate.router.dispatch;

import io.shardgate.core.runtime.Metrics;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.RandomFieldOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@code CALL} that equals a slow, unanswered one is not sent, and waits for that original. It gets the original's reply only if a
 * node could have given it the same one.
 *
 * <p>Only the timeout check registers originals, so a router without slow requests hashes none.
 */
final class DuplicateCalls {
    /** A node joins the reads of larger replies, which need a reservation each. */
    private static final int MAX_SHARED_REPLY_BYTES = 4 << 10;

    /** A collision of two hashes only prevents a join. */
    private final Map<Integer, RoutedRequest> originalsByHash = new HashMap<>();

    private final LongConsumer readCounter;
    private final LongConsumer writeCounter;
    private int waitingCount;

    DuplicateCalls(Metrics metrics) {
        readCounter = createCounter(metrics, "read");
        writeCounter = createCounter(metrics, "write");
    }

    void registerOriginal(RoutedRequest request) {
        if (request.duplicates == null && isJoinable(request)) {
            request.duplicateHash = computeHash(request);
            request.duplicates = new ArrayList<>(0);
            originalsByHash.put(request.duplicateHash, request);
        }
    }

    /** Returns whether {@code request} now waits for an original. */
    boolean tryJoinOriginal(RoutedRequest request) {
        if (originalsByHash.isEmpty() || waitingCount >= AdmissionLimits.MAX_QUEUE_LENGTH || !isJoinable(request)) {
            return false;
        }
        RoutedRequest original = originalsByHash.get(computeHash(request));
        if (original == null || original.duplicates == null || !mayWaitFor(request, original)) {
            return false;
        }
        original.duplicates.add(request);
        // If the original is refused, its duplicate takes over its position.
        request.priorityNanos = original.priorityNanos;
        waitingCount++;
        (request.isWrite ? writeCounter : readCounter).accept(1);
        return true;
    }

    /** Returns the requests that have waited for {@code request}, oldest first. */
    List<RoutedRequest> removeOriginal(RoutedRequest request) {
        List<RoutedRequest> duplicates = request.duplicates;
        if (duplicates == null) {
            return List.of();
        }
        originalsByHash.remove(request.duplicateHash, request);
        waitingCount -= duplicates.size();
        return duplicates;
    }

    /** Returns the result of {@code duplicate} after the {@code result} of its {@code original}, or null if it has to be sent itself. */
    static @Nullable CallResult deriveResult(RoutedRequest duplicate, RoutedRequest original, CallResult result) {
        // An erasure may have replaced the stored reply between an earlier send and the duplicate's arrival.
        boolean mayMissErasure = duplicate.isWrite && duplicate.startNanos - original.firstSendNanos > 0;
        if (mayMissErasure || result.isError() || result.reply().length > MAX_SHARED_REPLY_BYTES) {
            return null;
        }
        // The write may have run before the duplicate arrived, so its sequence must not start a session.
        return duplicate.isWrite ? result.asDuplicate() : result;
    }

    private static boolean isJoinable(RoutedRequest request) {
        return !request.isOrdered
                && request.shardRequest.origin() != null
                && !request.isLarge()
                && (request.isWrite
                        ? !request.hasOwnRequestId
                        : request.expectedReplyBytes <= MAX_SHARED_REPLY_BYTES
                                && !RandomFieldOptions.mayDrawSample(
                                        request.shardRequest.command().arguments()));
    }

    private static boolean mayWaitFor(RoutedRequest duplicate, RoutedRequest original) {
        ShardRequest first = original.shardRequest;
        ShardRequest second = duplicate.shardRequest;
        // A read that was sent earlier, or that may get the result of an earlier attempt, may miss a write that was
        // acknowledged before the duplicate began.
        boolean mayMissWrite = duplicate.isFreshRead
                && (original.sendCount > 0 || (first.readId() != 0 && first.readId() != second.readId()));
        return !mayMissWrite
                && duplicate.deadlineNanos - original.deadlineNanos >= 0
                && first.shardId() == second.shardId()
                && first.tokenSequence() == second.tokenSequence()
                && first.floorSequence() >= second.floorSequence()
                && first.isFresh() == second.isFresh()
                && Arrays.equals(original.requestId, duplicate.requestId)
                && Arrays.deepEquals(
                        first.command().arguments(), second.command().arguments());
    }

    /** The flow keeps one client's read from waiting in another's backlog. */
    private static int computeHash(RoutedRequest request) {
        return request.isWrite
                ? Arrays.hashCode(request.requestId)
                : Arrays.deepHashCode(request.shardRequest.command().arguments()) + request.flowId;
    }

    private static LongConsumer createCounter(Metrics metrics, String kind) {
        return metrics.createCounter(
                "shardgate_router_joined_requests_total", "Calls that waited for an equal one", "kind", kind);
    }
}
