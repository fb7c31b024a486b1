package io.shardgate.coordinator.health;

import io.shardgate.coordinator.health.SlownessCause.Sample;
import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.MapPublisher;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.SurveyMessage.SlowMemberNotice;
import io.shardgate.core.message.TimingMessage.TimingReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Changes a primary that stays slower than both of its followers, and keeps that role and the reads off a slow member. */
public final class SlowPrimaryMonitor {
    /** A verdict needs evidence of weight 1 for this long, or stronger evidence for a proportionally shorter time. */
    private static final double VERDICT_MILLIS = 2_000;

    /** A report counts for at most this long, so that a pause of its sender or of the coordinator adds little evidence. */
    private static final long MAX_REPORT_MILLIS = 150;

    private static final long REPORT_VALIDITY_MILLIS = 1_500;
    private static final long UNFIT_MILLIS = 600_000;
    private static final long NOTICE_INTERVAL_MILLIS = 5_000;
    private static final long EJECTION_MILLIS = 4 * NOTICE_INTERVAL_MILLIS;

    /** A switchover has helped if the next primary is not slow within this time. */
    private static final long PROBATION_MILLIS = 5_000;

    private static final long MAX_BACKOFF_MILLIS = 600_000;

    private static final List<SlownessCause> CAUSES = List.of(SlownessCause.values());

    private static final class MemberHistory {
        private final double[] evidenceMillis = new double[CAUSES.size()];
        private Sample sample;
        private long announcedAtMillis = CoordinatorContext.NEVER;

        MemberHistory(Sample sample) {
            this.sample = sample;
        }

        /** Returns the cause whose evidence suffices, if any. */
        @Nullable
        SlownessCause addEvidence(Sample first, Sample second, long elapsedMillis) {
            SlownessCause verdict = null;
            for (int index = 0; index < evidenceMillis.length; index++) {
                SlownessCause cause = CAUSES.get(index);
                double weight = cause.weighEvidence(sample, first, second);
                double sumMillis = evidenceMillis[index] + weight * elapsedMillis;
                evidenceMillis[index] = Math.clamp(sumMillis, 0, VERDICT_MILLIS);
                verdict = verdict == null && weight > 0 && sumMillis >= VERDICT_MILLIS ? cause : verdict;
            }
            return verdict;
        }
    }

    private static final class GroupHistory {
        private final Map<String, MemberHistory> membersByNodeId = new HashMap<>();
        private long evaluatedAtMillis = CoordinatorContext.NEVER;
        private long switchedAtMillis = CoordinatorContext.NEVER;
        private long backoffMillis;
        private boolean hasSwitchoverHelped = true;
    }

    private final CoordinatorContext context;
    private final ClusterState state;
    private final GroupSupervisors supervisors;
    private final MapPublisher publisher;
    private final Map<Integer, GroupHistory> historiesByGroupId = new HashMap<>();

    public SlowPrimaryMonitor(
            CoordinatorContext context, ClusterState state, GroupSupervisors supervisors, MapPublisher publisher) {
        this.context = context;
        this.state = state;
        this.supervisors = supervisors;
        this.publisher = publisher;
    }

    public void handleReport(Node node, TimingReport report) {
        Group group = state.findGroupOf(node.getId());
        if (group == null) {
            return;
        }
        long nowMillis = context.getMillis();
        GroupHistory history = historiesByGroupId.computeIfAbsent(group.id, _ -> new GroupHistory());
        MemberHistory member = findMember(history, node);
        if (member == null) {
            history.membersByNodeId.keySet().retainAll(group.listMemberIds());
            history.membersByNodeId.put(
                    node.getId(),
                    new MemberHistory(
                            new Sample(node, report, report.syncMicros(), nowMillis, CoordinatorContext.NEVER)));
        } else {

            member.sample = member.sample.createNext(report, nowMillis);
        }
        compareMembers(group, history, Math.min(MAX_REPORT_MILLIS, nowMillis - history.evaluatedAtMillis));
        history.evaluatedAtMillis = nowMillis;
    }

    /** Returns whether a recent report shows that load does not explain slow answers of {@code primary}. */
    boolean hasSpareCapacity(Group group, Node primary) {
        GroupHistory history = historiesByGroupId.get(group.id);
        MemberHistory member = history == null ? null : findMember(history, primary);
        return member != null && !member.sample.wasRecentlyBusy();
    }

    private @Nullable MemberHistory findMember(GroupHistory history, Node node) {
        MemberHistory member = history.membersByNodeId.get(node.getId());
        return member != null
                        && member.sample.node().equals(node)
                        && context.getMillis() - member.sample.receivedAtMillis() <= REPORT_VALIDITY_MILLIS
                ? member
                : null;
    }

    private void compareMembers(Group group, GroupHistory history, long elapsedMillis) {
        List<MemberHistory> members = new ArrayList<>(3);
        for (Node node : group.listNodes(Node::isVerified)) {
            MemberHistory member = findMember(history, node);
            if (member != null) {
                members.add(member);
            }
        }
        // Without a third member, every commit needs the slow one in either role.
        if (members.size() < 3) {
            return;
        }
        for (int index = 0; index < 3; index++) {
            MemberHistory member = members.get(index);
            SlownessCause cause = member.addEvidence(
                    members.get((index + 1) % 3).sample, members.get((index + 2) % 3).sample, elapsedMillis);
            if (cause != null) {
                Node node = member.sample.node();
                state.unfitNodes.markUnfit(node.getId(), UNFIT_MILLIS, "it " + cause.description);
                if (context.getMillis() - member.announcedAtMillis >= NOTICE_INTERVAL_MILLIS) {
                    member.announcedAtMillis = context.getMillis();
                    publisher.sendToSubscribers(new SlowMemberNotice(group.id, node.getId(), EJECTION_MILLIS));
                }
                if (node.equals(group.findServingPrimary())) {
                    replacePrimary(group, history, node.getId() + " " + cause.description);
                }
            }
        }
    }

    private void replacePrimary(Group group, GroupHistory history, String reason) {
        long sinceSwitchoverMillis = context.getMillis() - history.switchedAtMillis;
        history.hasSwitchoverHelped &= sinceSwitchoverMillis > PROBATION_MILLIS;
        long backoffMillis = history.hasSwitchoverHelped
                ? 0
                : Math.clamp(4 * history.backoffMillis, 2 * PROBATION_MILLIS, MAX_BACKOFF_MILLIS);
        if (sinceSwitchoverMillis >= backoffMillis
                && supervisors.getSupervisor(group).replaceSlowPrimary(reason)) {
            history.switchedAtMillis = context.getMillis();
            history.backoffMillis = backoffMillis;
            history.hasSwitchoverHelped = true;
        }
    }
}
