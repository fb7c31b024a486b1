package io.shardgate.router.dispatch;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls. Each send gets a new call ID, made of a counter and the call's index in the table, so a lookup
 * is one array access, and an answer to an earlier send is distinguishable from the answer to the last one.
 */
public final class CallTable {
    private static final int INDEX_BITS = 18;
    static final int MAX_CAPACITY = 1 << INDEX_BITS;

    /** A call ID that matches no call. */
    public static final long NO_CALL_ID = 0;

    private static final int FLOW_BUCKET_BITS = 10;
    private static final int SPARSE_FLOW_DIVISOR = 16;

    private final int[] callCountsByFlowBucket = new int[1 << FLOW_BUCKET_BITS];
    private @Nullable RoutedRequest[] calls = new RoutedRequest[64];
    private int[] freeIndexes = new int[64];
    private int freeCount;
    private int usedLength;
    private long sendCounter;

    /** The counter starts at a random value, so that answers to a previous process match no call. */
    CallTable(RandomGenerator random) {
        sendCounter = random.nextInt(1 << 30);
    }

    int getSize() {
        return usedLength - freeCount;
    }

    /** Returns whether the flow has only a small part of the calls. */
    boolean isSparseFlow(int flowId) {
        return callCountsByFlowBucket[computeFlowBucket(flowId)] < getSize() / SPARSE_FLOW_DIVISOR;
    }

    private static int computeFlowBucket(int flowId) {
        return (flowId * 0x9E3779B9) >>> (Integer.SIZE - FLOW_BUCKET_BITS);
    }

    void addCall(RoutedRequest call) {
        callCountsByFlowBucket[computeFlowBucket(call.flowId)]++;
        if (freeCount == 0 && usedLength == calls.length) {
            calls = Arrays.copyOf(calls, usedLength * 2);
            freeIndexes = new int[usedLength * 2];
        }
        call.tableIndex = freeCount > 0 ? freeIndexes[--freeCount] : usedLength++;
        calls[call.tableIndex] = call;
    }

    void removeCall(RoutedRequest call) {
        callCountsByFlowBucket[computeFlowBucket(call.flowId)]--;
        calls[call.tableIndex] = null;
        freeIndexes[freeCount++] = call.tableIndex;
        if (freeCount == usedLength) {
            freeCount = 0;
            usedLength = 0;
        }
    }

    long assignCallId(RoutedRequest call) {
        call.lastCallId = (++sendCounter << INDEX_BITS) | call.tableIndex;
        call.firstCallId = Math.min(call.firstCallId, call.lastCallId);
        return call.lastCallId;
    }

    /** Returns the unanswered call that was sent with {@code callId} at any time. */
    @Nullable
    RoutedRequest findCall(long callId) {
        int index = (int) callId & (MAX_CAPACITY - 1);
        RoutedRequest call = index < usedLength ? calls[index] : null;
        return call != null && callId >= call.firstCallId && callId <= call.lastCallId ? call : null;
    }

    /** Visits each call. The visitor may add and remove calls. */
    void visitCalls(Consumer<RoutedRequest> visitor) {
        for (int index = 0; index < usedLength; index++) {
            RoutedRequest call = calls[index];
            if (call != null) {
                visitor.accept(call);
            }
        }
    }
}
