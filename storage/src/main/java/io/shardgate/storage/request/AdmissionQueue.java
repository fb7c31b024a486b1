package io.shardgate.storage.request;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Limits the requests that one event batch dispatches, so that log entries and acknowledgements never wait behind a
 * backlog of requests. The backlog is in this queue instead of the sockets, where its age would be unknown.
 *
 * <p>A burst only waits. Requests are refused if the queue is full, or if it is persistent, long and slow. See
 * journal/lag-spike.md.
 *
 * <p>A request whose shard has no backlog overtakes the queue, so a burst on one shard does not delay the others.
 */
final class AdmissionQueue<T> {

    static final int MAX_SIZE = 16_384;
    /** A shorter queue is slow because of a pause or of cold code, and refusing it would save little. */
    static final int MIN_SHEDDING_SIZE = 512;

    static final long MAX_BURST_NANOS = 300 * MILLISECOND;

    private static final int BACKLOG_BUCKET_COUNT = 256;

    private record Entry<T>(T request, long arrivalNanos) {}

    private final Environment environment;
    private final int batchSize;
    private final long maxWaitNanos;
    private final Consumer<List<T>> dispatcher;
    private final Consumer<T> refuser;
    private final ToIntFunction<T> shardIdGetter;
    /** The number of entries by shard ID, modulo the length. */
    private final int[] backlogCounts = new int[BACKLOG_BUCKET_COUNT];

    private final CoalescedTask endBatchTask;
    private final CoalescedTask drainTask;
    private final ArrayDeque<Entry<T>> entries = new ArrayDeque<>();
    /** The requests that the end of this event batch dispatches. */
    private List<T> admittedRequests = new ArrayList<>();

    private long nonEmptySinceNanos;

    AdmissionQueue(
            Environment environment,
            int batchSize,
            long maxWaitNanos,
            Consumer<List<T>> dispatcher,
            Consumer<T> refuser,
            ToIntFunction<T> shardIdGetter) {
        this.shardIdGetter = shardIdGetter;
        this.environment = environment;
        this.batchSize = batchSize;
        this.maxWaitNanos = maxWaitNanos;
        this.dispatcher = dispatcher;
        this.refuser = refuser;
        this.endBatchTask = new CoalescedTask(environment, this::endBatch);
        this.drainTask = new CoalescedTask(environment, this::drainEntries);
    }

    /** Passes {@code request} to the refuser, or to the dispatcher at the end of an event batch, in its shard's arrival order. */
    void submitRequest(T request) {
        // The queue keeps at least half of each batch.
        boolean isAdmitted = entries.isEmpty()
                ? admittedRequests.size() < batchSize
                : admittedRequests.size() < batchSize / 2 && backlogCounts[getBucket(request)] == 0;
        if (isAdmitted) {
            admittedRequests.add(request);
            endBatchTask.deferRun();
        } else if (entries.size() >= MAX_SIZE) {
            refuser.accept(request);
        } else {
            long nowNanos = environment.getNanoTime();
            if (entries.isEmpty()) {
                nonEmptySinceNanos = nowNanos;
            }
            entries.add(new Entry<>(request, nowNanos));
            backlogCounts[getBucket(request)]++;
        }
    }

    private T removeOldestRequest() {
        T request = entries.remove().request();
        backlogCounts[getBucket(request)]--;
        return request;
    }

    private int getBucket(T request) {
        return shardIdGetter.applyAsInt(request) & (BACKLOG_BUCKET_COUNT - 1);
    }

    private void endBatch() {
        List<T> requests = admittedRequests;
        admittedRequests = new ArrayList<>(requests.size());
        dispatcher.accept(requests);
        if (!entries.isEmpty()) {
            // Unlike a deferred task, a timer runs after the replies are flushed and the sockets are read again.
            drainTask.scheduleRun(0);
        }
    }

    private void drainEntries() {
        long nowNanos = environment.getNanoTime();
        while (nowNanos - nonEmptySinceNanos > MAX_BURST_NANOS
                && entries.size() > MIN_SHEDDING_SIZE
                && nowNanos - entries.element().arrivalNanos() > maxWaitNanos) {
            refuser.accept(removeOldestRequest());
        }
        endBatchTask.deferRun();
        while (admittedRequests.size() < batchSize && !entries.isEmpty()) {
            admittedRequests.add(removeOldestRequest());
        }
    }
}
