package io.shardgate.coordinator.placement;

import io.shardgate.coordinator.metadata.GroupRecord.Downtime;
import io.shardgate.coordinator.placement.MemberOutages.Outage;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;

/** Adds up an excluded member's downtime in the metadata, so that repeated elections do not prevent its replacement. */
final class StoredDowntimes {
    /** Running nodes reach a new coordinator within this time, and look like a mass outage until then. */
    static final long NODE_DISCOVERY_MILLIS = 5_000;

    private static final long WRITE_INTERVAL_MILLIS = 5_000;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final MemberOutages outages;

    StoredDowntimes(CoordinatorContext context, ClusterState state, MemberOutages outages) {
        this.context = context;
        this.state = state;
        this.outages = outages;
    }

    /** Call it once after each update of the outages. */
    void updateDowntimes() {
        boolean isMassOutage = context.getMillis() >= NODE_DISCOVERY_MILLIS
                && !outages.getMassOutageReason().isEmpty();
        for (Group group : state.getGroups().values()) {
            Downtime downtime = group.getDowntime();
            if (downtime != null && (isMassOutage || hasEnded(group, downtime.nodeId()))) {
                group.updateRecord(stored -> stored.withDowntime(null));
            }
        }
        for (Outage outage : outages.listOutages()) {
            String nodeId = outage.member().nodeId();
            if (outage.downMillis() > 0
                    && outage.downMillis() % WRITE_INTERVAL_MILLIS == 0
                    && outage.group().isExcluded(nodeId)
                    && !isOverdue(outage)) {
                Downtime downtime = new Downtime(nodeId, getStoredMillis(outage) + WRITE_INTERVAL_MILLIS);
                outage.group().updateRecord(stored -> stored.withDowntime(downtime));
            }
        }
    }

    /** The limit is twice the delay, so that the member gets the whole delay again after a single election. */
    boolean isOverdue(Outage outage) {
        return getStoredMillis(outage) / 2 >= context.settings.placement().replaceAfterMillis();
    }

    private static boolean hasEnded(Group group, String nodeId) {
        return !group.getMembership().hasMember(nodeId) || (group.isServing() && !group.isExcluded(nodeId));
    }

    static long getStoredMillis(Outage outage) {
        Downtime downtime = outage.group().getDowntime();
        return downtime != null && downtime.nodeId().equals(outage.member().nodeId()) ? downtime.downMillis() : 0;
    }
}
