package io.shardgate.simulator.workload;

import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.runtime.InvariantViolation;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A write with a request ID, which any session may send any number of times. */
public final class SessionWrite {
    final Write write;
    final String requestId;
    /** The wall clock time after which the request ID may be refused. */
    final long expiryMillis;
    /** The shard's writes that were confirmed before the first attempt, and therefore precede this one. */
    final Map<Player, BitSet> earlierWrites;

    private @Nullable Reply firstReply;

    SessionWrite(Write write, String requestId, long expiryMillis, Map<Player, BitSet> earlierWrites) {
        this.write = write;
        this.requestId = requestId;
        this.expiryMillis = expiryMillis;
        this.earlierWrites = earlierWrites;
    }

    boolean hasReply() {
        return firstReply != null;
    }

    void checkSameReply(Reply reply) {
        if (firstReply == null) {
            firstReply = reply;
        } else if (!firstReply.equals(reply)) {
            throw new InvariantViolation("RetryGetsFirstReply", write + " got " + firstReply + " and then " + reply);
        }
    }
}
