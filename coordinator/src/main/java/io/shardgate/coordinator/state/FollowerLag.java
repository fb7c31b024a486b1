package io.shardgate.coordinator.state;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far one process is behind its group's commits, and whether that is a problem. See journal/follower-lag.md. */
public final class FollowerLag {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerLag.class);

    /** A write that waits for such a follower twice, for the preceding batch and its own, exceeds the request timeout. */
    private static final long HIGH_LAG_MILLIS = 1_000;

    private static final long LOW_LAG_MILLIS = 500;
    private static final long CONFIRMATION_MILLIS = 1_500;
    private static final long RECOVERY_MILLIS = 3_000;

    private enum State {
        CURRENT,
        /** The process was behind before its verification. This needs no confirmation, and ends without a delay. */
        CATCHING_UP,
        LAGGING
    }

    private State state;
    private long lagMillis;
    private String slowestStep = "receiving";
    private boolean isLagLow = true;
    private long thresholdCrossedAtMillis;

    /** {@code wasLagging} is the verdict that the process last received, possibly from a former coordinator. */
    FollowerLag(boolean wasLagging, long nowMillis) {
        state = wasLagging ? State.LAGGING : State.CURRENT;
        thresholdCrossedAtMillis = nowMillis;
    }

    public void recordHeartbeat(Heartbeat heartbeat, CommitHistory commits, long nowMillis) {
        if (heartbeat.isServing()) {
            lagMillis = 0;
            setState(heartbeat.nodeId(), State.CURRENT);
            return;
        }
        measureLag(heartbeat, commits, nowMillis);
        if (isLagLow != (lagMillis < LOW_LAG_MILLIS)) {
            isLagLow = !isLagLow;
            thresholdCrossedAtMillis = nowMillis;
        }
        long durationMillis = nowMillis - thresholdCrossedAtMillis;
        if (isLagLow && (state == State.CATCHING_UP || durationMillis >= RECOVERY_MILLIS)) {
            setState(heartbeat.nodeId(), State.CURRENT);
        } else if (state == State.CURRENT && isLagHigh()) {
            if (!heartbeat.isVerified()) {
                setState(heartbeat.nodeId(), State.CATCHING_UP);
            } else if (durationMillis >= CONFIRMATION_MILLIS) {
                setState(heartbeat.nodeId(), State.LAGGING);
            }
        }
    }

    public long getLagMillis() {
        return lagMillis;
    }

    /** Returns the verdict with hysteresis. */
    boolean isLagging() {
        return state != State.CURRENT;
    }

    /** Returns the verdict of the last heartbeat alone. */
    public boolean isLagHigh() {
        return lagMillis >= HIGH_LAG_MILLIS;
    }

    public String describeLag(String nodeId) {
        return lagMillis < LOW_LAG_MILLIS
                ? nodeId + " was behind less than " + RECOVERY_MILLIS / 1_000 + " s ago"
                : nodeId + " is " + Math.round(lagMillis / 1000.0) + " s behind in " + slowestStep + " the log";
    }

    private void measureLag(Heartbeat heartbeat, CommitHistory commits, long nowMillis) {
        long receiveMillis = commits.getLagMillis(heartbeat.lastIndex(), nowMillis);
        long syncMillis = commits.getLagMillis(heartbeat.durableIndex(), nowMillis);
        long applyMillis = commits.getLagMillis(heartbeat.appliedIndex(), nowMillis);
        lagMillis = Math.max(syncMillis, applyMillis);
        if (2 * receiveMillis >= lagMillis) {
            slowestStep = "receiving";
        } else {
            slowestStep = syncMillis >= applyMillis ? "syncing" : "applying";
        }
    }

    private void setState(String nodeId, State next) {
        if (next != state) {
            LOGGER.info("{} changes from {} to {}: lagMillis={}", nodeId, state, next, lagMillis);
            state = next;
        }
    }
}
