package io.shardgate.coordinator.metadata;

import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Failed;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.ShardDispute;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored progress of recent administrative requests. A client repeats its request until it has a result, also after a
 * coordinator failover, and no repetition may redo a change that another command has since undone.
 */
public final class RequestLog {
    /** The limit applies to running and ended requests separately, so that short commands do not evict a long one. */
    private static final int MAX_RECORD_COUNT = 256;

    /** A reason may quote the client's input, and the store limits the size of a write. */
    private static final int MAX_REASON_LENGTH = 500;

    /** A change that a request has started, and whose end it awaits. */
    public sealed interface Operation {}

    @Tag(1)
    public record Drain(@Tag(1) int groupId) implements Operation {}

    @Tag(2)
    public record Switchover(
            @Tag(1) long formerTerm, @Tag(2) String formerPrimaryId) implements Operation {}

    @Tag(3)
    public record Replacement(
            @Tag(1) int groupId,
            @Tag(2) String oldNodeId,
            @Tag(3) String newNodeId) implements Operation {}

    @Tag(4)
    public record ForcedRecovery(@Tag(1) int groupId) implements Operation {}

    @Tag(5)
    public record Pinning(@Tag(1) int shardId) implements Operation {}

    @Tag(10)
    public record Binding(@Tag(1) String poolName) implements Operation {}

    @Tag(value = 520, level = FormatLevels.SHARD_SPLITS)
    public record Splitting(@Tag(1) int shardId) implements Operation {}

    /** {@code changeIndex} is that of the dispute when the request began. */
    @Tag(value = 450, level = ShardDispute.DECISION_FORMAT_LEVEL)
    public record Resolution(
            @Tag(1) int shardId,
            @Tag(2) long changeIndex,
            @Tag(3) ShardDispute.Decision decision) implements Operation {}

    /**
     * One request.
     *
     * @param sequence orders the records by their last change
     * @param result absent while the request is running
     */
    @Tag(100)
    record RequestRecord(
            @Tag(1) long requestId,
            @Tag(2) long sequence,
            @Tag(3) @Nullable Operation operation,
            @Tag(4) @Nullable AdminResult result)
            implements StoredMetadata.Entry {
        @Override
        public String getKey() {
            return "request-" + Long.toHexString(requestId);
        }

        boolean isRunning() {
            return result == null;
        }
    }

    private final MetadataWriter writer;
    private final SequencedMap<Long, RequestRecord> recordsByRequestId = new LinkedHashMap<>();
    private long lastSequence;

    public RequestLog(MetadataWriter writer, List<RequestRecord> storedRecords) {
        this.writer = writer;
        storedRecords.stream()
                .sorted(Comparator.comparingLong(RequestRecord::sequence))
                .forEach(stored -> {
                    recordsByRequestId.put(stored.requestId(), stored);
                    lastSequence = stored.sequence();
                });
    }

    public @Nullable AdminResult findResult(long requestId) {
        RequestRecord stored = recordsByRequestId.get(requestId);
        return stored == null ? null : stored.result();
    }

    public @Nullable Operation findOperation(long requestId) {
        RequestRecord stored = recordsByRequestId.get(requestId);
        return stored == null ? null : stored.operation();
    }

    public long getNextSequence() {
        return lastSequence + 1;
    }

    /** Returns whether the request has no record, and one at or after {@code firstSequence} may have been evicted. */
    public boolean mayHaveEvicted(long requestId, long firstSequence) {
        return !recordsByRequestId.containsKey(requestId)
                && recordsByRequestId.values().stream()
                        .filter(stored -> stored.sequence() > firstSequence)
                        .collect(Collectors.partitioningBy(RequestRecord::isRunning, Collectors.counting()))
                        .values()
                        .stream()
                        .anyMatch(recordCount -> recordCount >= MAX_RECORD_COUNT);
    }

    /** Returns the recent operations of {@code type}, newest first. */
    public <T extends Operation> Stream<T> listOperations(Class<T> type) {
        return recordsByRequestId.sequencedValues().reversed().stream()
                .map(RequestRecord::operation)
                .filter(type::isInstance)
                .map(type::cast);
    }

    /** Call it before the change, so that the change is never durable without its record. */
    public void startOperation(long requestId, Operation operation) {
        saveRecord(new RequestRecord(requestId, ++lastSequence, operation, null));
    }

    public void finishRequest(long requestId, AdminResult result) {
        AdminResult storedResult = result instanceof Failed(String reason) && reason.length() > MAX_REASON_LENGTH
                ? new Failed(reason.substring(0, MAX_REASON_LENGTH) + "...")
                : result;
        saveRecord(new RequestRecord(requestId, ++lastSequence, findOperation(requestId), storedResult));
    }

    /** Ends every request that awaits {@code operation}. */
    public void finishRequests(Operation operation, AdminResult result) {
        for (RequestRecord stored : List.copyOf(recordsByRequestId.values())) {
            if (stored.isRunning() && operation.equals(stored.operation())) {
                finishRequest(stored.requestId(), result);
            }
        }
    }

    private void saveRecord(RequestRecord saved) {
        recordsByRequestId.putLast(saved.requestId(), saved);
        writer.putEntry(saved);
        List<RequestRecord> others = recordsByRequestId.values().stream()
                .filter(stored -> stored.isRunning() == saved.isRunning() && stored.requestId() != saved.requestId())
                .toList();
        if (others.size() >= MAX_RECORD_COUNT) {
            recordsByRequestId.remove(others.getFirst().requestId());
            writer.deleteEntry(others.getFirst());
        }
    }
}
