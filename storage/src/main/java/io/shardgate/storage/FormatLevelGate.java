package io.shardgate.storage;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.storage.state.MemberData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from becoming a primary below {@link FormatLevels#MIN_RUNNING}, at which only a coordinator of release
 * 0.4.0 runs a cluster. A waiting node reports that it supports no level. Every coordinator ignores such a heartbeat,
 * and answers it with the cluster's level.
 */
final class FormatLevelGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(FormatLevelGate.class);

    private final MemberData data;
    private boolean isWaiting;
    private int loggedLevel;

    FormatLevelGate(MemberData data) {
        this.data = data;
        isWaiting = !data.member().isBlank() && data.state().getFormatLevel() < FormatLevels.MIN_RUNNING;
    }

    boolean isWaiting() {
        return isWaiting;
    }

    /** Returns whether the node may accept {@code appoint}. */
    boolean admitAppointment(Appoint appoint) {
        recordClusterLevel(appoint.formatLevel());
        return !isWaiting;
    }

    /** Returns whether {@code clusterLevel} has ended the wait. */
    boolean recordClusterLevel(int clusterLevel) {
        boolean wasWaiting = isWaiting;
        isWaiting = Math.max(clusterLevel, data.state().getFormatLevel()) < FormatLevels.MIN_RUNNING;
        if (isWaiting && clusterLevel != loggedLevel) {
            loggedLevel = clusterLevel;
            LOGGER.warn(
                    "Waiting: the cluster has formatLevel={}, and this release needs {}. Restart the coordinators with this"
                            + " release; or return this node to release 0.4.0, and run 'cluster upgrade' first",
                    clusterLevel,
                    FormatLevels.MIN_RUNNING);
        }
        return wasWaiting && !isWaiting;
    }
}
