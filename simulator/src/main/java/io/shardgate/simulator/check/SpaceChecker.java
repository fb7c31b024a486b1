package io.shardgate.simulator.check;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a member reports a lack of space only while its volume is limited, and refuses a write only then or while a peer's last
 * report shows such a lack.
 */
final class SpaceChecker implements NetworkObserver {
    /** Each damaged or repaired shard causes a report, so the reports within this interval count as one. */
    private static final long REPORT_INTERVAL_NANOS = 100_000_000;

    /** A member measures its volume at least every 300 ms. Unlike a duration, a count is not prolonged by a pause. */
    private static final int MAX_OUTDATED_REPORTS = 4;

    private static final class MemberSpace {
        final Set<String> lowSpacePeerIds = new HashSet<>();

        /** The number of volume limits after whose removal the member has measured and reported enough space. */
        int endedLimitCount;

        int observedLimitCount;
        int outdatedReportCount;
        long nextCountedNanos;
    }

    private final Map<Host, MemberSpace> spacesByHost = new HashMap<>();
    private final Scheduler scheduler;

    SpaceChecker(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        if (envelope.message() instanceof StoreReport report) {
            Set<String> peerIds = getSpace(envelope.receiver()).lowSpacePeerIds;
            if (report.spaceLevel() == SpaceLevel.NORMAL) {
                peerIds.remove(report.nodeId());
            } else {
                peerIds.add(report.nodeId());
            }
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (!(envelope.sender() instanceof StorageHost host)) {
            return;
        }
        boolean isJustified = switch (envelope.message()) {
            case StoreReport report -> recordReport(host, report);
            case DataRefusal refusal
            when refusal.reason() == RefusalReason.NO_SPACE ->
                mayLackSpace(host) || !getSpace(host).lowSpacePeerIds.isEmpty();
            default -> true;
        };
        if (!isJustified) {
            throw new InvariantViolation("NoSpaceOnlyOnFullVolumes", host + " sent " + envelope.message());
        }
    }

    /** Returns whether the volume of {@code host} justifies {@code report}. */
    private boolean recordReport(StorageHost host, StoreReport report) {
        MemberSpace space = getSpace(host);
        if (host.hasVolumeLimit()) {
            return true;
        } else if (report.spaceLevel() == SpaceLevel.NORMAL) {
            // A member can adopt a measurement after the limit's end, and after this report.
            if (!host.hasLimitedMeasurement()) {
                space.endedLimitCount = host.getVolumeLimitCount();
            }
            return true;
        } else if (space.observedLimitCount != host.getVolumeLimitCount()) {
            space.observedLimitCount = host.getVolumeLimitCount();
            space.outdatedReportCount = 0;
        }
        if (scheduler.getNowNanos() >= space.nextCountedNanos) {
            space.nextCountedNanos = scheduler.getNowNanos() + REPORT_INTERVAL_NANOS;
            space.outdatedReportCount++;
        }
        return mayLackSpace(host) && space.outdatedReportCount <= MAX_OUTDATED_REPORTS;
    }

    private boolean mayLackSpace(StorageHost host) {
        return host.getVolumeLimitCount() > getSpace(host).endedLimitCount;
    }

    private MemberSpace getSpace(Host host) {
        return spacesByHost.computeIfAbsent(host, _ -> new MemberSpace());
    }
}
