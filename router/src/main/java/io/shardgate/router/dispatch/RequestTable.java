package io.shardgate.router.dispatch;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests. Each send gets a new request ID, made of a counter and the request's index in the table, so a lookup
 * is one array access, and an answer to an earlier send is distinguishable from the answer to the last one.
 */
public final class RequestTable {
    private static final int INDEX_BITS = 18;
    static final int MAX_CAPACITY = 1 << INDEX_BITS;

    /** A request ID that matches no request. */
    public static final long NO_CALL_ID = 0;

    static final int FLOW_BUCKET_BITS = 10;
    private static final int SPARSE_FLOW_DIVISOR = 16;

    private final int[] requestCountsByFlowBucket = new int[1 << FLOW_BUCKET_BITS];
    private @Nullable RoutedRequest[] requests = new RoutedRequest[64];
    private int[] freeIndexes = new int[64];
    private int freeCount;
    private int usedLength;
    private long sendCounter;

    /** The counter starts at a random value, so that answers to a previous process match no request. */
    RequestTable(RandomGenerator random) {
        sendCounter = random.nextInt(1 << 30);
    }

    int getSize() {
        return usedLength - freeCount;
    }

    /** Returns whether the flow has only a small part of the requests. */
    boolean isSparseFlow(int flowId) {
        return requestCountsByFlowBucket[computeFlowBucket(flowId)] < getSize() / SPARSE_FLOW_DIVISOR;
    }

    static int computeFlowBucket(int flowId) {
        return (flowId * 0x9E3779B9) >>> (Integer.SIZE - FLOW_BUCKET_BITS);
    }

    void addRequest(RoutedRequest request) {
        requestCountsByFlowBucket[computeFlowBucket(request.flowId)]++;
        if (freeCount == 0 && usedLength == requests.length) {
            requests = Arrays.copyOf(requests, usedLength * 2);
            freeIndexes = new int[usedLength * 2];
        }
        request.tableIndex = freeCount > 0 ? freeIndexes[--freeCount] : usedLength++;
        requests[request.tableIndex] = request;
        // A request that is added again must not match the IDs of those that have had this index meanwhile.
        request.firstCallId = Long.MAX_VALUE;
    }

    void removeRequest(RoutedRequest request) {
        requestCountsByFlowBucket[computeFlowBucket(request.flowId)]--;
        requests[request.tableIndex] = null;
        freeIndexes[freeCount++] = request.tableIndex;
        if (freeCount == usedLength) {
            freeCount = 0;
            usedLength = 0;
        }
    }

    long assignCallId(RoutedRequest request) {
        request.lastCallId = (++sendCounter << INDEX_BITS) | request.tableIndex;
        request.firstCallId = Math.min(request.firstCallId, request.lastCallId);
        return request.lastCallId;
    }

    /** Returns the unanswered request that was sent with {@code callId} at any time. */
    @Nullable
    RoutedRequest findRequest(long callId) {
        int index = (int) callId & (MAX_CAPACITY - 1);
        RoutedRequest request = index < usedLength ? requests[index] : null;
        return request != null && callId >= request.firstCallId && callId <= request.lastCallId ? request : null;
    }

    /** Visits each request. The visitor may add and remove requests. */
    void visitRequests(Consumer<RoutedRequest> visitor) {
        for (int index = 0; index < usedLength; index++) {
            RoutedRequest request = requests[index];
            if (request != null) {
                visitor.accept(request);
            }
        }
    }
}
