package io.shardgate.storage.request.call;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.RandomFieldOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Of several unanswered requests with the same shard, request ID and arguments, only the first is queued or running. The others
 * wait for its answer. Whoever answers the first decides for each whether it may share the reply, and otherwise submits it again.
 */
public final class DuplicateRequests {
    /** A collision of two hashes only prevents a join. */
    private final Map<Integer, StorageRequest> originalsByHash = new LinkedHashMap<>();

    private final LongConsumer joinCounter;
    private int waitingCount;

    public DuplicateRequests(Metrics metrics, String kind) {
        joinCounter = metrics.createCounter(
                "shardgate_joined_requests_total", "Requests that waited for an equal one", "kind", kind);
    }

    /** Returns true if {@code call} now waits for its original. Otherwise the caller runs it, and later calls {@link #removeOriginal}. */
    public boolean tryJoinOriginal(StorageRequest call) {
        DataRequest request = call.request;
        // The flow keeps one client's read from waiting in another's backlog.
        call.duplicateHash = call.isWrite()
                ? Arrays.hashCode(request.requestId())
                : Arrays.deepHashCode(request.arguments()) + request.flowId();
        if (!call.isWrite() && RandomFieldOptions.mayDrawSample(request.arguments())) {
            // Equal draws are different reads, each with its own resends.
            call.duplicateHash += Long.hashCode(request.readId());
        }
        StorageRequest original = originalsByHash.putIfAbsent(call.duplicateHash, call);
        if (original == null
                || original.hasStoredReply
                || waitingCount >= AdmissionLimits.MAX_QUEUE_LENGTH
                || (!call.isWrite() && !call.mayShareSample(original.request.readId()))
                || original.getShardId() != call.getShardId()
                || !Arrays.equals(original.request.requestId(), request.requestId())
                || !Arrays.deepEquals(original.request.arguments(), request.arguments())) {
            return false;
        }
        if (original.duplicates.isEmpty()) {
            original.duplicates = new ArrayList<>();
        }
        call.transitionTo(RequestPhase.JOINED);
        original.duplicates.add(call);
        // If the original expires in a queue, its duplicate takes over that position.
        call.priorityNanos = original.priorityNanos;
        waitingCount++;
        joinCounter.accept(1);
        return true;
    }

    /** Returns the requests that have waited for {@code call}, oldest first. */
    public List<StorageRequest> removeOriginal(StorageRequest call) {
        originalsByHash.remove(call.duplicateHash, call);
        List<StorageRequest> duplicates = call.duplicates;
        call.duplicates = List.of();
        waitingCount -= duplicates.size();
        for (int index = 0; index < duplicates.size(); index++) {
            duplicates.get(index).transitionTo(RequestPhase.DISPATCHING);
        }
        return duplicates;
    }

    /** Removes the waiting requests whose timeout has passed, so that those of a long command do not accumulate. */
    public List<StorageRequest> removeExpired(long nowNanos) {
        if (waitingCount == 0) {
            return List.of();
        }
        List<StorageRequest> expired = new ArrayList<>();
        for (StorageRequest original : originalsByHash.values()) {
            if (!original.duplicates.isEmpty()) {
                original.duplicates.removeIf(call -> call.isExpired(nowNanos) && expired.add(call));
            }
        }
        waitingCount -= expired.size();
        return expired;
    }
}
