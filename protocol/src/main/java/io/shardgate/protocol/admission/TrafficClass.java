package io.shardgate.protocol.admission;

/**
 * The kinds of requests that must not wait for each other. A flow is one client's requests of one class, so that client's
 * purchases do not queue behind its own logins.
 */
public enum TrafficClass {
    INTERACTIVE(0),
    /** Part of an ordered pipeline. This separates a batch job from other clients that a router cannot tell from it. */
    PIPELINED(1),
    /** The request or its expected reply has at least {@link AdmissionLimits#BULK_BYTES}. */
    BULK(2),
    /** A scan of all keys. */
    SCAN(3);

    private static final int CODE_BITS = 2;

    /** Part of the wire format. */
    private final int code;

    TrafficClass(int code) {
        this.code = code;
    }

    /** Returns an ID that is not negative, which keeps its encoding short. */
    public int createFlowId(int clientHash) {
        return (clientHash << CODE_BITS | code) & Integer.MAX_VALUE;
    }

    public boolean includesFlow(int flowId) {
        return (flowId & ((1 << CODE_BITS) - 1)) == code;
    }
}
