package io.shardgate.coordinator.health;

import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.SurveyMessage.MemberLatency;
import io.shardgate.core.message.TimingMessage.TimingReport;

/**
 * A way in which one member can be slower than both others. Each cause compares a measurement that does not depend on the role, so
 * neither overload nor a problem of the whole group counts as evidence. Random delays give as much evidence against as for it.
 */
enum SlownessCause {
    LOG("syncs its log slowly") {
        @Override
        double weighEvidence(Sample subject, Sample first, Sample second) {
            // A compaction, a copy or the reads of the role would delay another member's syncs as much.
            long excessRate = subject.report.diskBytesPerSecond()
                    - Math.max(first.report.diskBytesPerSecond(), second.report.diskBytesPerSecond());
            double weight = compareDurations(
                    subject.report.syncMicros(), first.lastSyncMicros, second.lastSyncMicros, MIN_SYNC_EXCESS_MICROS);
            return excessRate >= MIN_EXCESS_DISK_BYTES_PER_SECOND ? Math.min(weight, NORMAL_WEIGHT) : weight;
        }
    },
    STORES("waits for its table files") {
        @Override
        double weighEvidence(Sample subject, Sample first, Sample second) {
            return compareDurations(
                    subject.report.workerWaitMicros(),
                    first.report.workerWaitMicros(),
                    second.report.workerWaitMicros(),
                    MIN_WORKER_EXCESS_MICROS);
        }
    },
    CPU("does not get enough CPU time") {
        @Override
        double weighEvidence(Sample subject, Sample first, Sample second) {
            int lostPercent = subject.report.lostCpuPercent();
            int otherPercent = Math.max(first.report.lostCpuPercent(), second.report.lostCpuPercent());
            return subject.isBusy() && lostPercent >= Math.max(MIN_LOST_CPU_PERCENT, MIN_RATIO * otherPercent)
                    ? 1
                    : NORMAL_WEIGHT;
        }
    },
    NETWORK("answers its peers slowly") {
        @Override
        double weighEvidence(Sample subject, Sample first, Sample second) {
            boolean isDistant = subject.node
                    .toMember()
                    .getLocation()
                    .isInOtherRegion(first.node.toMember().getLocation());
            if (isDistant || subject.wasRecentlyBusy()) {
                return -MAX_WEIGHT;
            }
            return compareDurations(
                    Math.min(first.getRoundTripMicros(subject), second.getRoundTripMicros(subject)),
                    first.getRoundTripMicros(second),
                    second.getRoundTripMicros(first),
                    MIN_ROUND_TRIP_EXCESS_MICROS);
        }
    };

    private static final int MIN_RATIO = 3;
    private static final long MIN_SYNC_EXCESS_MICROS = 8_000;
    private static final long MIN_EXCESS_DISK_BYTES_PER_SECOND = 16 << 20;
    private static final long MIN_WORKER_EXCESS_MICROS = 400_000;
    private static final long MIN_ROUND_TRIP_EXCESS_MICROS = 20_000;
    private static final int MIN_LOST_CPU_PERCENT = 20;
    private static final int BUSY_PERCENT = 80;
    private static final long STALL_PERIOD_MILLIS = 4_000;
    private static final double MAX_WEIGHT = 3;
    private static final double NORMAL_WEIGHT = -0.75;

    /** A member's latest report. {@code lastSyncMicros} is from its latest report that had a sync, or -1. */
    record Sample(Node node, TimingReport report, long lastSyncMicros, long receivedAtMillis, long busyAtMillis) {
        Sample createNext(TimingReport next, long nowMillis) {
            return new Sample(
                    node,
                    next,
                    next.syncMicros() >= 0 ? next.syncMicros() : lastSyncMicros,
                    nowMillis,
                    isBusy() ? receivedAtMillis : busyAtMillis);
        }

        /** Returns whether load explains slow answers, including the queues that it has left. */
        boolean wasRecentlyBusy() {
            return isBusy()
                    || receivedAtMillis - busyAtMillis < STALL_PERIOD_MILLIS
                    || node.hasStalledWithin(STALL_PERIOD_MILLIS);
        }

        boolean isBusy() {
            return report.utilizationPercent() >= BUSY_PERCENT;
        }

        private long getRoundTripMicros(Sample peer) {
            for (MemberLatency latency : report.peers()) {
                if (latency.nodeId().equals(peer.node.getId())) {
                    return latency.roundTripMicros();
                }
            }
            return -1;
        }
    }

    final String description;

    SlownessCause(String description) {
        this.description = description;
    }

    /** Returns at least 1 if {@code subject} is clearly the slowest member, 0 without a measurement, and otherwise less than 0. */
    abstract double weighEvidence(Sample subject, Sample first, Sample second);

    private static double compareDurations(
            long subjectMicros, long firstMicros, long secondMicros, long minExcessMicros) {
        if (subjectMicros < 0 || firstMicros < 0 || secondMicros < 0) {
            return 0;
        }
        long otherMicros = Math.max(firstMicros, secondMicros);
        double excess =
                (double) (Math.max(subjectMicros, otherMicros) - MIN_RATIO * Math.min(subjectMicros, otherMicros))
                        / minExcessMicros;
        return excess < 1
                ? NORMAL_WEIGHT
                : Math.copySign(Math.min(excess, MAX_WEIGHT), (double) (subjectMicros - otherMicros));
    }
}
