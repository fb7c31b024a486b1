package io.shardgate.storage.request.queue;

/** Finds a flow that has nearly all requests but not all of them, as a batch job beside players has, by a majority vote. */
public final class DominantFlow {
    static final int PERIOD_REQUEST_COUNT = 8_192;

    /** Each request of another flow cancels one vote, so this means about seven requests in eight. */
    private static final int MIN_VOTE_COUNT = PERIOD_REQUEST_COUNT * 3 / 4;

    private static final int NO_FLOW_ID = -1;

    private int dominantFlowId = NO_FLOW_ID;
    private int candidateFlowId;
    private int voteCount;
    private int requestCount;

    /** Returns whether {@code flowId} dominated the last complete period. */
    public boolean isDominant(int flowId) {
        return flowId == dominantFlowId;
    }

    public void recordRequest(int flowId) {
        candidateFlowId = voteCount == 0 ? flowId : candidateFlowId;
        voteCount += flowId == candidateFlowId ? 1 : -1;
        if (++requestCount == PERIOD_REQUEST_COUNT) {
            dominantFlowId = voteCount >= MIN_VOTE_COUNT && voteCount < requestCount ? candidateFlowId : NO_FLOW_ID;
            voteCount = 0;
            requestCount = 0;
        }
    }
}
