package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how a starting member joins the others. ZooKeeper elects the highest epoch without asking whose data it is, and
 * an empty member could form a quorum with an outdated one.
 */
final class EnsembleAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(EnsembleAdmission.class);
    private static final int PROBE_INTERVAL_MILLIS = 100;
    private static final int PROBES_PER_WARNING = 100;

    enum Decision {
        /** No member has ever been part of a quorum, so this one votes with an empty database. */
        CREATE_ENSEMBLE,
        /** A quorum holds this installation's metadata. */
        VOTE,
        /** The member does not vote until a quorum of the others has sent it their database. */
        AWAIT_RESTORE
    }

    private final ZooKeeperSettings settings;
    private final HistoryProbe probe;

    EnsembleAdmission(ZooKeeperSettings settings, HistoryProbe probe) {
        this.settings = settings;
        this.probe = probe;
    }

    /** Blocks until enough members have answered. Throws if a quorum holds other metadata than {@code own}. */
    Decision awaitDecision(MemberHistory own) throws IOException, InterruptedException {
        EnsembleMember self = EnsembleMember.getAdvertisedMember(settings);
        for (int round = 1; ; round++) {
            List<MemberHistory> histories = new ArrayList<>();
            List<String> answers = new ArrayList<>();
            for (EnsembleMember member : EnsembleMember.listMembers(settings)) {
                try {
                    histories.add(member.equals(self) ? own : probe.queryHistory(member));
                    answers.add(member.getProbeAddress() + ": " + histories.getLast());
                } catch (IOException e) {
                    answers.add(member.getProbeAddress() + ": " + e.getMessage());
                }
            }
            Decision decision = findDecision(own, histories);
            if (decision != null) {
                LOGGER.info("Joining the coordinators with decision={}: {}", decision, answers);
                return decision;
            } else if (round % PROBES_PER_WARNING == 0) {
                LOGGER.warn(
                        "Waiting for a quorum with the same metadataId, or at a first start for every coordinator: {}",
                        answers);
            }
            Thread.sleep(PROBE_INTERVAL_MILLIS);
        }
    }

    private @Nullable Decision findDecision(MemberHistory own, List<MemberHistory> histories) throws IOException {
        int memberCount = settings.coordinatorAddresses().size();
        if (own.metadataId() == MemberHistory.NO_DATABASE) {
            if (histories.stream().anyMatch(MemberHistory::hasJoinedQuorum)) {
                return Decision.AWAIT_RESTORE;
            }
            return histories.size() == memberCount ? Decision.CREATE_ENSEMBLE : null;
        }
        for (MemberHistory candidate : histories) {
            long agreeingCount = histories.stream()
                    .filter(other -> other.metadataId() == candidate.metadataId())
                    .count();
            if (agreeingCount <= memberCount / 2) {
                continue;
            }
            if (candidate.metadataId() == own.metadataId()) {
                return Decision.VOTE;
            } else if (candidate.hasEntries() && own.hasEntries()) {
                throw new IOException("dataDirectory=" + settings.dataDirectory()
                        + " holds the metadata of another cluster, or of"
                        + " coordinators that were rebuilt since: it was created at "
                        + Instant.ofEpochMilli(own.metadataId())
                        + ", and that of the other coordinators at " + Instant.ofEpochMilli(candidate.metadataId())
                        + ". Start this coordinator with its own directory, or with a new empty one");
            } else if (candidate.hasEntries()) {
                return Decision.AWAIT_RESTORE;
            }
        }
        return null;
    }
}
