package io.shardgate.storage.request.write;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.protocol.ErrorCode;
import java.util.function.LongConsumer;

/** The write metrics, which outlive one term of a primary. */
public record WriteMetrics(
        LongConsumer writeCounter,
        LongConsumer duplicateCounter,
        LongConsumer prefetchCounter,
        LongConsumer workerWriteCounter,
        LongConsumer exclusiveWriteCounter,
        LongConsumer convertedKeyCounter,
        LongConsumer sweptKeyCounter,
        LongConsumer chunkCounter,
        LongConsumer byteCounter,
        LongConsumer expiringRecordByteCounter,
        LongConsumer permanentRecordByteCounter,
        LongConsumer expiredIdCounter,
        LongConsumer futureIdCounter) {
    public WriteMetrics(Metrics metrics) {
        this(
                metrics.createCounter("shardgate_writes_total", "Client writes that this node logged as primary"),
                metrics.createCounter("shardgate_duplicate_writes_total", "Retries answered with a stored reply"),
                metrics.createCounter("shardgate_write_prefetches_total", "Small writes that missed the cache"),
                metrics.createCounter("shardgate_worker_writes_total", "Large writes that ran on a worker thread"),
                metrics.createCounter(
                        "shardgate_exclusive_writes_total", "Repeated writes for which a whole slot or shard waited"),
                metrics.createCounter("shardgate_converted_keys_total", "Keys converted from format 1 as primary"),
                metrics.createCounter("shardgate_swept_keys_total", "Expired keys that the sweep deleted as primary"),
                metrics.createCounter("shardgate_staged_chunks_total", "Chunks of long values logged as primary"),
                metrics.createCounter("shardgate_logged_bytes_total", "Bytes of the writes logged as primary"),
                createRecordByteCounter(metrics, "expiring"),
                createRecordByteCounter(metrics, "permanent"),
                createRefusedIdCounter(metrics, "expired"),
                createRefusedIdCounter(metrics, "future"));
    }

    void countRequestRecord(RowChange record) {
        (record.key()[0] == RowTables.PERMANENT_REQUESTS ? permanentRecordByteCounter : expiringRecordByteCounter)
                .accept(record.key().length + record.value().length);
    }

    /** Counts {@code reply} if it refuses the time in a request ID. */
    void countTimeRefusal(byte[] reply) {
        ErrorCode code = ErrorCode.findCode(reply);
        if (code == ErrorCode.REQUEST_ID_EXPIRED) {
            expiredIdCounter.accept(1);
        } else if (code == ErrorCode.REQUEST_ID_IN_FUTURE) {
            futureIdCounter.accept(1);
        }
    }

    private static LongConsumer createRefusedIdCounter(Metrics metrics, String reason) {
        return metrics.createCounter(
                "shardgate_refused_request_ids_total",
                "Writes refused for the time in their request ID",
                "reason",
                reason);
    }

    private static LongConsumer createRecordByteCounter(Metrics metrics, String retention) {
        return metrics.createCounter(
                "shardgate_request_record_bytes_total", "Bytes of request-ID records written", "retention", retention);
    }
}
