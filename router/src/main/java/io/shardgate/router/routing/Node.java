package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.core.message.DataMessage.RoutingHints;
import io.shardgate.core.runtime.Peer;

/** What a router has observed about one storage node. All of it is a hint. */
public final class Node {
    public enum Health {
        RESPONSIVE,
        /** It has left a request unanswered and sent nothing else. */
        SILENT,
        DISCONNECTED
    }

    /** Further large writes would expire in the queue of a primary, and be transferred again. */
    public static final int MAX_BULK_WRITE_BYTES = 4 << 20;

    private static final RouteRequest ROUTE_REQUEST = new RouteRequest();

    /** The connection delivers the first request. It is repeated only because a member without a role does not answer. */
    private static final long UNANSWERED_REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    public final Peer peer;
    public final ConcurrencyLimit readLimit = new ConcurrencyLimit();
    public final ConcurrencyLimit writeLimit = new ConcurrencyLimit();

    public final ReadEjection readEjection;

    public Group group;
    public Role role;
    public Health health = Health.RESPONSIVE;
    public Distance distance = Distance.SAME_REGION;
    public int readCount;
    public int writeCount;

    /** The size of the large ordered writes in flight. */
    public long bulkWriteBytes;

    public int utilizationPercent;
    public long lastMessageNanos;

    /** The number of consecutive writes that it has answered slowly. */
    public int slowWriteCount;

    /** When the first write after the last message began to wait. Valid only if it is after {@link #lastMessageNanos}. */
    public long silenceStartNanos;

    /** The node gets no read before this time, after an {@code UNAVAILABLE} refusal. */
    public long unavailableUntilNanos;

    /** The node gets no read before this time, after an {@code OVERLOADED} refusal. */
    public long overloadedUntilNanos;

    /** Neither a message nor a disconnect has followed the last {@link RouteRequest}. */
    public boolean isRouteRequestUnanswered;

    // The last commit that the node has reported as a primary, and the map's stream at that time. See CommitReporter.
    long commitTerm;
    long commitIndex;
    long commitStreamId;

    // The parts of readCount and writeCount that belong to sparse flows.
    private int sparseReadCount;
    private int sparseWriteCount;

    private boolean hasRequestedRoute;
    private long lastRouteRequestNanos;

    public Node(Peer peer, Group group, Role role, long nowNanos) {
        this.peer = peer;
        this.group = group;
        this.role = role;
        readEjection = new ReadEjection(nowNanos);
        lastMessageNanos = nowNanos;
        silenceStartNanos = nowNanos;
        unavailableUntilNanos = nowNanos;
        overloadedUntilNanos = nowNanos;
    }

    public void recordUtilization(RoutingHints hints) {
        utilizationPercent = Math.clamp(hints.utilizationPercent(), 0, 100);
    }

    public boolean isAtWriteLimit(boolean isSparseFlow) {
        int limit = writeLimit.getLimit();
        return writeCount >= limit && (!isSparseFlow || sparseWriteCount >= ConcurrencyLimit.computeReserve(limit));
    }

    public boolean isAtReadLimit(int maxReadCount, boolean isSparseFlow) {
        int limit = Math.min(maxReadCount, readLimit.getLimit());
        return readCount >= limit && (!isSparseFlow || sparseReadCount >= ConcurrencyLimit.computeReserve(limit));
    }

    public void addPendingCount(boolean isWrite, boolean isSparseFlow, int delta) {
        if (isWrite) {
            writeCount += delta;
            sparseWriteCount += isSparseFlow ? delta : 0;
        } else {
            readCount += delta;
            sparseReadCount += isSparseFlow ? delta : 0;
        }
        if (readCount < 0 || writeCount < 0) {
            throw new IllegalStateException("a call ended twice: readCount=" + readCount + " writeCount=" + writeCount);
        }
    }

    public void recordOverload(boolean isWrite) {
        (isWrite ? writeLimit : readLimit).recordOverload(isWrite ? writeCount : readCount, utilizationPercent);
    }

    /** Records the answer to a small read, or the end of the wait for it. */
    public void recordSmallRead(long latencyNanos, long nowNanos) {
        if (role != Role.PRIMARY) {
            Node other = group.getNode(role == Role.SYNC_FOLLOWER ? Role.ASYNC_FOLLOWER : Role.SYNC_FOLLOWER);
            readEjection.recordRead(latencyNanos, other.readEjection, nowNanos);
        }
    }

    public void recordLatency(boolean isWrite, long latencyNanos, boolean isAnswered, long nowNanos) {
        (isWrite ? writeLimit : readLimit)
                .recordLatency(
                        latencyNanos, isAnswered, isWrite ? writeCount : readCount, utilizationPercent, nowNanos);
    }

    /**
     * Asks for the group's roles, at most once in {@code minIntervalNanos}. This also opens the connection, and the
     * answer shows that the node is responsive.
     */
    public void requestRoute(long nowNanos, long minIntervalNanos) {
        long intervalNanos = isRouteRequestUnanswered
                ? Math.max(minIntervalNanos, UNANSWERED_REQUEST_INTERVAL_NANOS)
                : minIntervalNanos;
        if ((!hasRequestedRoute || nowNanos - lastRouteRequestNanos >= intervalNanos) && peer.isWritable()) {
            isRouteRequestUnanswered = true;
            hasRequestedRoute = true;
            lastRouteRequestNanos = nowNanos;
            peer.sendMessage(ROUTE_REQUEST);
        }
    }
}
