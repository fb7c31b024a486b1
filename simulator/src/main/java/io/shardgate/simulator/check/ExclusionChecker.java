package io.shardgate.simulator.check;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.HeartbeatAck;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * Requires a primary that commits, and reaches a coordinator and a verified follower, to exclude its other follower in time if that is
 * blank or silent. Until then, one restart can stop the group.
 */
final class ExclusionChecker implements NetworkObserver {
    private static final long BLANK_TIMEOUT_NANOS = SECOND;
    private static final long SILENCE_TIMEOUT_NANOS = 3 * SECOND;
    private static final long MAX_GAP_NANOS = 7 * SECOND / 10;

    /** The latest sequence of events without a gap of {@link #MAX_GAP_NANOS}. */
    private final class EventSeries {
        private long firstNanos;
        private long lastNanos = -MAX_GAP_NANOS;

        void recordEvent() {
            if (hasEnded()) {
                firstNanos = scheduler.getNowNanos();
            }
            lastNanos = scheduler.getNowNanos();
        }

        long getDurationNanos() {
            return hasEnded() ? 0 : lastNanos - firstNanos;
        }

        private boolean hasEnded() {
            return scheduler.getNowNanos() - lastNanos >= MAX_GAP_NANOS;
        }
    }

    /** What a primary has received since it was last unable to commit, or had an exclusion. */
    private final class PrimaryHistory {
        long term;
        final EventSeries coordinatorAcks = new EventSeries();
        final EventSeries verifiedAcks = new EventSeries();
        final Map<Long, EventSeries> blankAcksBySessionId = new HashMap<>();
        final Map<String, Long> contactNanosByFollowerId = new HashMap<>();
    }

    private final Scheduler scheduler;
    private final Map<Host, PrimaryHistory> historiesByHost = new HashMap<>();
    private final Map<Host, Heartbeat> heartbeatsByHost = new HashMap<>();

    ExclusionChecker(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        PrimaryHistory history = historiesByHost.get(envelope.receiver());
        Heartbeat sender = heartbeatsByHost.get(envelope.sender());
        if (history == null) {
            return;
        }
        if (envelope.message() instanceof HeartbeatAck) {
            history.coordinatorAcks.recordEvent();
        } else if (envelope.message() instanceof ReplicationMessage message
                && sender != null
                && message.term() == history.term) {
            history.contactNanosByFollowerId.put(sender.nodeId(), scheduler.getNowNanos());
            // A follower reports that it is blank until it has stored the list that the primary may have already.
            boolean isBlank = sender.isBlank() && !isListedBy(envelope.receiver(), sender);
            if (message instanceof Ack ack && (isBlank || ack.isVerified())) {
                (isBlank
                                ? history.blankAcksBySessionId.computeIfAbsent(ack.sessionId(), _ -> new EventSeries())
                                : history.verifiedAcks)
                        .recordEvent();
            }
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (!(envelope.message() instanceof Heartbeat heartbeat)) {
            return;
        }
        heartbeatsByHost.put(envelope.sender(), heartbeat);
        if (!heartbeat.isServing()
                || heartbeat.excludedPosition() != Membership.NO_POSITION
                || heartbeat.commitStallMillis() > 100) {
            historiesByHost.remove(envelope.sender());
        } else {
            PrimaryHistory history = historiesByHost.computeIfAbsent(envelope.sender(), _ -> new PrimaryHistory());
            history.term = heartbeat.term();
            checkPrimary(envelope.sender(), history);
        }
    }

    private boolean isListedBy(Host primary, Heartbeat follower) {
        Membership membership = requireNonNull(heartbeatsByHost.get(primary)).membership();
        return membership != null && membership.hasDisk(follower.nodeId(), follower.diskId());
    }

    private void checkPrimary(Host primary, PrimaryHistory history) {
        long contactNanos =
                Math.min(history.coordinatorAcks.getDurationNanos(), history.verifiedAcks.getDurationNanos());
        history.contactNanosByFollowerId
                .values()
                .removeIf(nanos -> scheduler.getNowNanos() - nanos > SILENCE_TIMEOUT_NANOS);
        if (history.blankAcksBySessionId.values().stream()
                .anyMatch(acks -> Math.min(contactNanos, acks.getDurationNanos()) > BLANK_TIMEOUT_NANOS)) {
            throw new InvariantViolation("TimelyExclusion", primary + " has not excluded its blank follower");
        } else if (contactNanos > SILENCE_TIMEOUT_NANOS && history.contactNanosByFollowerId.size() < 2) {
            throw new InvariantViolation("TimelyExclusion", primary + " has not excluded its silent follower");
        }
    }
}
