package io.shardgate.storage.request.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.commands.ReadResult;
import io.shardgate.core.message.SampleIds;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.storage.shard.ConflictDetector;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreView;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of reads that may have outlasted their router's timeout. A retry gets such a result while no row that it has read has
 * changed, or if it has the same read ID, so a read succeeds however long it takes. A random sample needs the same read ID.
 */
final class SlowReadResults {
    private static final long RETENTION_NANOS = MINUTES.toNanos(1);
    private static final long CLEANUP_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final int MAX_ENTRY_COUNT = 16;
    /** Covers the largest reply and the heap size of the largest request. */
    private static final long MAX_TOTAL_BYTES = 2L * Limits.MAX_REPLY_BYTES;
    /** The rest of the timeout may be needed for the transfer of the request and of the reply. */
    private static final int TIMEOUT_DIVISOR = 4;

    /** {@code result} is that of the shard at {@code sequence}. */
    record RetainedResult(ReadResult result, long sequence) {}

    private record Outcome(byte[][] arguments, ReadResult result) {}

    /** The collector clears {@code outcome} if a running command needs its memory. */
    private record Entry(
            ShardReplica replica,
            ConflictDetector conflicts,
            SoftReference<Outcome> outcome,
            long readId,
            long sequence,
            long sizeBytes,
            long durationNanos,
            long endNanos) {
        boolean isUsableIn(ShardReplica current, long callReadId) {
            return conflicts.isResultValidIn(current)
                    || (readId != 0
                            && readId == callReadId
                            && !SampleIds.isSampleId(readId)
                            && conflicts.isInHistoryOf(current));
        }
    }

    private final Environment environment;
    private final CoalescedTask cleanupTask;
    /** Oldest first. */
    private final List<Entry> entries = new ArrayList<>();

    SlowReadResults(Environment environment) {
        this.environment = environment;
        cleanupTask = new CoalescedTask(environment, this::removeUnusableEntries);
    }

    /** Retains the {@code result} that {@code call} has just got from the open {@code view}, if that read was slow. */
    void offerResult(ReadCall call, ShardReplica replica, StoreView view, ReadResult result) {
        int timeoutMillis = call.request.requestTimeoutMillis();
        long timeoutNanos = timeoutMillis > 0
                ? Math.min(MILLISECONDS.toNanos(timeoutMillis), AdmissionLimits.REQUEST_TIMEOUT_NANOS)
                : AdmissionLimits.REQUEST_TIMEOUT_NANOS;
        long nowNanos = environment.getNanoTime();
        if (nowNanos - call.readNanos < timeoutNanos / TIMEOUT_DIVISOR
                || !result.isShareable()
                || !call.mayShareSample(call.request.readId())
                || (result.deadlines() != null && result.deadlines().dependsOnTime())) {
            return;
        }
        entries.add(new Entry(
                replica,
                view.takeConflictDetector(),
                new SoftReference<>(new Outcome(call.request.arguments(), result)),
                call.request.readId(),
                view.getSequence(),
                call.requestBytes + result.reply().length,
                nowNanos - call.readNanos,
                nowNanos));
        removeUnusableEntries();
        if (entries.size() > MAX_ENTRY_COUNT) {
            removeEntry(Collections.min(entries, Comparator.comparingLong(Entry::durationNanos)));
        }
        while (entries.stream().mapToLong(Entry::sizeBytes).sum() > MAX_TOTAL_BYTES) {
            removeEntry(entries.getFirst());
        }
    }

    /** Returns the result that {@code call} has on the committed rows of {@code replica}, or that an earlier attempt of it has had, if one is known. */
    @Nullable
    RetainedResult findResult(ReadCall call, ShardReplica replica) {
        for (Entry entry : entries) {
            Outcome outcome = entry.isUsableIn(replica, call.request.readId()) ? entry.outcome.get() : null;
            if (outcome != null
                    && call.mayShareSample(entry.readId)
                    && Arrays.deepEquals(outcome.arguments, call.request.arguments())) {
                return new RetainedResult(
                        outcome.result,
                        entry.conflicts.isResultValidIn(replica) ? replica.getCommittedSequence() : entry.sequence);
            }
        }
        return null;
    }

    /** Forgets a {@code result} that has an expired key. Otherwise its read ID would get it again after each deletion. */
    @SuppressWarnings("ReferenceEquality")
    void discardResult(ReadResult result) {
        for (Entry entry : List.copyOf(entries)) {
            Outcome outcome = entry.outcome.get();
            if (outcome != null && outcome.result == result) {
                removeEntry(entry);
            }
        }
    }

    private void removeEntry(Entry entry) {
        entries.remove(entry);
        entry.conflicts.closeDetector();
    }

    private void removeUnusableEntries() {
        for (Entry entry : List.copyOf(entries)) {
            if (!entry.isUsableIn(entry.replica, entry.readId)
                    || entry.outcome.refersTo(null)
                    || environment.getNanoTime() - entry.endNanos >= RETENTION_NANOS) {
                removeEntry(entry);
            }
        }
        if (!entries.isEmpty()) {
            cleanupTask.scheduleRun(CLEANUP_INTERVAL_NANOS);
        }
    }
}
