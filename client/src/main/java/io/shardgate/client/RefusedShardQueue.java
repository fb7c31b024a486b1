package io.shardgate.client;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_BURST_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.REQUEST_TIMEOUT_NANOS;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread's bulk reads of the shards that refuse them. A router holds such a read for hundreds of milliseconds, so in the
 * {@link BulkReadQueue} they would fill the {@link BulkReadLimit} of all shards. Each of these shards gets an occasional read
 * as a probe, until one is answered.
 */
final class RefusedShardQueue {
    /** A refusal may concern one key only, so a read that was refused less often is the better probe. */
    private static final Comparator<Call<?>> PROBE_PRIORITY = Comparator.<Call<?>>comparingInt(call -> call.retryCount)
            .thenComparing(BulkReadQueue.DEADLINE_ORDER.reversed());

    private final long minRemainingNanos;
    private final int maxSize;
    private final Map<ReadClass, Refusal> refusals = new HashMap<>();

    /** The values of {@link #refusals}, in the order of their turns. The {@link TimeoutWatchdog} reads it too. */
    private final Queue<Refusal> probeOrder = new ConcurrentLinkedQueue<>();

    /** Only the I/O thread changes it. */
    private volatile int size;

    /** A follower answers reads with a token while the shard refuses the others. */
    private record ReadClass(int shardId, boolean isFresh) {
        ReadClass(Call<?> call) {
            this(call.shardId, call.isFreshRead());
        }
    }

    private static final class Refusal {
        final ReadClass readClass;
        final Queue<Call<?>> reads = new PriorityBlockingQueue<>(1, BulkReadQueue.DEADLINE_ORDER);
        String errorText = "";
        long lastProbeNanos;

        Refusal(ReadClass readClass, long lastProbeNanos) {
            this.readClass = readClass;
            this.lastProbeNanos = lastProbeNanos;
        }
    }

    /** A read fails when only {@code minRemainingNanos} of its timeout remain, or when {@code maxSize} others wait. */
    RefusedShardQueue(long minRemainingNanos, int maxSize) {
        this.minRemainingNanos = minRemainingNanos;
        this.maxSize = maxSize;
    }

    /** Callable from any thread. */
    int getSize() {
        return size;
    }

    void recordRefusal(Call<?> call, String errorText) {
        Refusal refusal = refusals.computeIfAbsent(new ReadClass(call), readClass -> {
            Refusal newRefusal = new Refusal(readClass, call.bulkSendNanos);
            probeOrder.add(newRefusal);
            return newRefusal;
        });
        refusal.errorText = errorText;
    }

    /** Ends the refusal of the shard that answered {@code call}, and passes its waiting reads to {@code readHandler}. */
    void recordAnswer(Call<?> call, Consumer<Call<?>> readHandler) {
        Refusal refusal = refusals.remove(new ReadClass(call));
        if (refusal != null) {
            refusal.reads.forEach(readHandler);
            addToSize(-refusal.reads.size());
            probeOrder.remove(refusal);
        }
    }

    /** Returns false if the shard of {@code call} does not refuse reads. */
    boolean offerRead(Call<?> call) {
        Refusal refusal = refusals.get(new ReadClass(call));
        if (refusal == null) {
            return false;
        } else if (size < maxSize) {
            refusal.reads.add(call);
            addToSize(1);
        } else {
            call.failCall(refusal.errorText);
        }
        return true;
    }

    /** Returns null if no shard is due for a probe. */
    @Nullable
    Call<?> pollProbe(long nowNanos) {
        for (int turnCount = refusals.size(); turnCount > 0; turnCount--) {
            Refusal refusal = probeOrder.remove();
            long ageNanos = nowNanos - refusal.lastProbeNanos;
            if (refusal.reads.isEmpty() && ageNanos > 2 * REQUEST_TIMEOUT_NANOS) {
                refusals.remove(refusal.readClass);
                continue;
            }
            probeOrder.add(refusal);
            if (!refusal.reads.isEmpty() && ageNanos >= MAX_BURST_NANOS) {
                refusal.lastProbeNanos = nowNanos;
                addToSize(-1);
                Call<?> probe = Collections.min(refusal.reads, PROBE_PRIORITY);
                refusal.reads.remove(probe);
                return probe;
            }
        }
        return null;
    }

    void failExpiredReads(long nowNanos) {
        for (Refusal refusal : probeOrder) {
            while (!refusal.reads.isEmpty() && refusal.reads.element().deadlineNanos - nowNanos <= minRemainingNanos) {
                addToSize(-1);
                refusal.reads.remove().failCall(refusal.errorText);
            }
        }
    }

    /** Callable from any thread. */
    void visitReads(Consumer<Call<?>> visitor) {
        for (Refusal refusal : probeOrder) {
            // Unlike forEach, an iterator does not hold the queue's lock while a callback runs.
            refusal.reads.iterator().forEachRemaining(visitor);
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the I/O thread writes.
    private void addToSize(int readCount) {
        size += readCount;
    }
}
