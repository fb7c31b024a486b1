package io.shardgate.router.dispatch;

import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.router.Router;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a router. The limits apply to each {@link Router}, that is, to each event loop.
 *
 * @param orderedTimeoutMillis the time after which a command outside {@code CALL} gets {@code TIMEOUT}, or 0 if it waits
 * @param users the users of {@code AUTH} and {@code HELLO}, or null if clients need no password
 * @param arePlainIncrementsAllowed whether an increment may lack a request ID. Stock clients resend commands after a lost
 *     connection, so such an increment can be applied twice
 * @param maxRequestCount limit of unanswered requests. Reads may use half of it, and one group a quarter of each limit, so that a
 *     stalled group does not block the others
 * @param maxReadsPerNode limit of unanswered reads on one follower; a primary gets a quarter of it
 */
public record RouterSettings(
        List<String> coordinatorAddresses,
        long requestTimeoutMillis,
        long orderedTimeoutMillis,
        @Nullable ClientUsers users,
        boolean isFaultInjectionEnabled,
        boolean arePlainIncrementsAllowed,
        int maxRequestCount,
        int maxReadsPerNode,
        boolean arePrimaryReadsPreferred) {
    public static final long DEFAULT_REQUEST_TIMEOUT_MILLIS =
            TimeUnit.NANOSECONDS.toMillis(AdmissionLimits.REQUEST_TIMEOUT_NANOS);
    public static final int DEFAULT_MAX_REQUEST_COUNT = 4 * AdmissionLimits.MAX_QUEUE_LENGTH;
    public static final int DEFAULT_MAX_READS_PER_NODE = AdmissionLimits.MAX_QUEUE_LENGTH / 4;

    public RouterSettings {
        coordinatorAddresses = List.copyOf(coordinatorAddresses);
        if (coordinatorAddresses.isEmpty()) {
            throw new IllegalArgumentException("coordinatorAddresses must not be empty");
        }
        if (requestTimeoutMillis < 1) {
            throw new IllegalArgumentException("requestTimeoutMillis=" + requestTimeoutMillis + " must be positive");
        }
        if (maxRequestCount < 8 || maxRequestCount > RequestTable.MAX_CAPACITY / 2) {
            throw new IllegalArgumentException(
                    "maxRequestCount=" + maxRequestCount + " must be between 8 and " + RequestTable.MAX_CAPACITY / 2);
        }
        if (maxReadsPerNode < 4) {
            throw new IllegalArgumentException("maxReadsPerNode=" + maxReadsPerNode + " must be at least 4");
        }
    }

    /** Uses the default limits. */
    public RouterSettings(
            List<String> coordinatorAddresses,
            long requestTimeoutMillis,
            @Nullable String clientPassword,
            boolean isFaultInjectionEnabled,
            boolean arePlainIncrementsAllowed) {
        this(
                coordinatorAddresses,
                requestTimeoutMillis,
                0,
                clientPassword == null
                        ? null
                        : new ClientUsers(List.of(ClientUsers.Definition.createDefault(clientPassword))),
                isFaultInjectionEnabled,
                arePlainIncrementsAllowed,
                DEFAULT_MAX_REQUEST_COUNT,
                DEFAULT_MAX_READS_PER_NODE,
                false);
    }

    public static RouterSettings createDefault(List<String> coordinatorAddresses) {
        return new RouterSettings(coordinatorAddresses, DEFAULT_REQUEST_TIMEOUT_MILLIS, null, false, false);
    }

    public RouterSettings allowPlainIncrements() {
        return new RouterSettings(
                coordinatorAddresses,
                requestTimeoutMillis,
                orderedTimeoutMillis,
                users,
                isFaultInjectionEnabled,
                true,
                maxRequestCount,
                maxReadsPerNode,
                arePrimaryReadsPreferred);
    }

    /**
     * A timeout bounds the wait of a shared connection behind a group that is down. It is off by default, because a write can then run
     * although an earlier one on its slot has not. Set it if no client depends on that; see journal/ordered-commands-wait.md.
     */
    public RouterSettings withOrderedTimeout(long timeoutMillis) {
        return new RouterSettings(
                coordinatorAddresses,
                requestTimeoutMillis,
                timeoutMillis,
                users,
                isFaultInjectionEnabled,
                arePlainIncrementsAllowed,
                maxRequestCount,
                maxReadsPerNode,
                arePrimaryReadsPreferred);
    }

    /**
     * Reads on a primary share the wake-ups of its writes, which saves CPU time below saturation. It is off by default, because reads
     * then wait for a paused primary. Set it if CPU time or median latency matters more; see journal/third-copy-batching.md.
     */
    public RouterSettings withPrimaryReads(boolean arePreferred) {
        return new RouterSettings(
                coordinatorAddresses,
                requestTimeoutMillis,
                orderedTimeoutMillis,
                users,
                isFaultInjectionEnabled,
                arePlainIncrementsAllowed,
                maxRequestCount,
                maxReadsPerNode,
                arePreferred);
    }

    public RouterSettings withUsers(ClientUsers newUsers) {
        return new RouterSettings(
                coordinatorAddresses,
                requestTimeoutMillis,
                orderedTimeoutMillis,
                newUsers,
                isFaultInjectionEnabled,
                arePlainIncrementsAllowed,
                maxRequestCount,
                maxReadsPerNode,
                arePrimaryReadsPreferred);
    }

    public boolean hasOrderedTimeout() {
        return orderedTimeoutMillis > 0;
    }

    /** Without a timeout, returns 73 years, so that differences between deadlines do not overflow. */
    public long getOrderedTimeoutNanos() {
        return Math.min(
                Long.MAX_VALUE / 4,
                hasOrderedTimeout() ? TimeUnit.MILLISECONDS.toNanos(orderedTimeoutMillis) : Long.MAX_VALUE);
    }

    public long getRequestTimeoutNanos() {
        return TimeUnit.MILLISECONDS.toNanos(requestTimeoutMillis);
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return "RouterSettings[coordinatorAddresses=" + coordinatorAddresses + ", requestTimeoutMillis="
                + requestTimeoutMillis + "]";
    }
}
