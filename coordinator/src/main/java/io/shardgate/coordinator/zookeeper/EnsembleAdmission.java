package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a starting member joins the others. ZooKeeper elects the highest epoch without asking whose data it is, and
 * an empty member could form a quorum with an outdated one.
 */
final class EnsembleAdmission {
    enum Decision {
        /** No member has ever been part of a quorum, so this one votes with an empty database. */
        CREATE_ENSEMBLE,
        /** A quorum holds this installation's metadata. */
        VOTE,
        /** The member does not vote until a quorum of the others has sent it their database. */
        AWAIT_RESTORE
    }

    private EnsembleAdmission() {}

    /**
     * Returns null while too few {@code members} have answered, or while {@code own} waits for a position. Throws if a quorum
     * holds the metadata of another installation.
     */
    static @Nullable Decision findDecision(Path dataDirectory, MemberReport own, List<MemberReport> members)
            throws IOException {
        Ensemble ensemble = own.ensemble();
        MemberHistory ownHistory = own.history();
        List<MemberHistory> histories = Stream.concat(Stream.of(own), members.stream())
                .map(MemberReport::history)
                .toList();
        if (!ownHistory.hasDatabase()) {
            if (histories.stream().anyMatch(MemberHistory::hasJoinedQuorum)) {
                // The former holder of this address may still run, so an empty directory needs a new version of the
                // list.
                return own.isWaitingToJoin() ? null : Decision.AWAIT_RESTORE;
            }
            long agreeingCount = 1
                    + members.stream()
                            .filter(member -> member.ensemble().equals(ensemble))
                            .count();
            return agreeingCount == ensemble.positions().size() ? Decision.CREATE_ENSEMBLE : null;
        }
        for (MemberHistory candidate : histories) {
            if (histories.stream().filter(candidate::isSameInstallation).count() < ensemble.getQuorumSize()) {
                continue;
            }
            if (candidate.isSameInstallation(ownHistory)) {
                return Decision.VOTE;
            } else if (candidate.hasEntries() && ownHistory.hasEntries()) {
                throw new IOException("dataDirectory=" + dataDirectory
                        + " holds the metadata of another cluster, or of"
                        + " coordinators that were rebuilt since: it was created at "
                        + Instant.ofEpochMilli(ownHistory.metadataId())
                        + ", and that of the other coordinators at " + Instant.ofEpochMilli(candidate.metadataId())
                        + ". Start this coordinator with its own directory, or with a new empty one");
            } else if (candidate.hasEntries()) {
                return Decision.AWAIT_RESTORE;
            }
        }
        return null;
    }

    /** Returns whether {@code own} must continue with the list that {@code other} reports. */
    static boolean mustAdoptEnsemble(MemberReport own, MemberReport other) {
        Ensemble reported = other.decidedEnsemble();
        if (own.isWaitingToJoin()) {
            return reported.positions().contains(own.getRequestedPosition());
        }
        boolean isSameInstallation =
                !own.history().hasEntries() || own.history().metadataId() == reported.metadataId();
        return isSameInstallation
                && reported.isLaterVersionOf(own.ensemble())
                && own.ensemble().findPosition(other.address()) != null;
    }
}
