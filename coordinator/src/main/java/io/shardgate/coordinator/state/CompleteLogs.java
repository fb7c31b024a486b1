package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.GroupRecord.CompleteLog;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The listed disks of one group that are known to hold every entry which their positions have acknowledged. Such a proof names one entry
 * of the member list, so any change of that entry voids it, unless this class is told of the change and finds it harmless.
 */
public final class CompleteLogs {
    private final Group group;
    private final long metadataEpoch;

    CompleteLogs(Group group, long metadataEpoch) {
        this.group = group;
        this.metadataEpoch = metadataEpoch;
    }

    /** Takes a heartbeat that the member list reflects. The sender's position had the entry {@code previous} before it. */
    public void handleHeartbeat(Member previous, Heartbeat heartbeat) {
        Member listed = group.getMembership().getMember(heartbeat.nodeId());
        CompleteLog proof = findProof(previous);
        if (group.isRecovering()) {
            group.updateRecord(stored -> stored.withCompleteLogs(List.of()));
        } else if (isListed(heartbeat) && isLogVerified(heartbeat)) {
            recordProof(listed, heartbeat.continuityId());
        } else if (proof != null && listed.diskId() == previous.diskId()) {
            // A blank process counts for no commit, so the listed disk stays complete without it.
            boolean isBlank = heartbeat.diskId() != listed.diskId();
            if (isBlank || (proof.continuityId() != 0 && holdsRecord(heartbeat, proof))) {
                recordProof(listed, proof.continuityId());
            }
        }
    }

    /** The position of {@code previous} has passed to the node of {@code replacement}, with the same listed disk. */
    public void handleReplacement(Member previous, Member replacement) {
        CompleteLog proof = findProof(previous);
        if (proof != null) {
            recordProof(replacement, proof.continuityId());
        }
    }

    /** Takes the log of the sender of {@code heartbeat} as complete, on an appointment or on an operator's assertion. */
    public void markComplete(Heartbeat heartbeat) {
        if (isListed(heartbeat) && heartbeat.missingLogEnd() == null) {
            recordProof(group.getMembership().getMember(heartbeat.nodeId()), heartbeat.continuityId());
        }
    }

    /** Returns whether the log that {@code reply} describes is complete. A heartbeat proves nothing about it once the log has grown since. */
    public boolean isComplete(FenceReply reply, Heartbeat heartbeat) {
        boolean hasGrown = heartbeat.term() >= reply.term()
                && new LogPosition(heartbeat.lastTerm(), heartbeat.lastIndex())
                                .compareTo(new LogPosition(reply.lastTerm(), reply.lastIndex()))
                        > 0;
        return reply.isVerified() || (!hasGrown && isComplete(heartbeat));
    }

    private boolean isComplete(Heartbeat heartbeat) {
        return isListed(heartbeat) && (isLogVerified(heartbeat) || continuesCompleteLog(heartbeat));
    }

    /** Returns whether the sender of {@code heartbeat}, which need not have joined, has the continuity ID of its position's proof. */
    boolean continuesCompleteLog(Heartbeat heartbeat) {
        CompleteLog proof = findProof(group.getMembership().getMember(heartbeat.nodeId()));
        return proof != null && proof.continuityId() == heartbeat.continuityId();
    }

    public int countActiveMembers() {
        return group.listNodes(node -> node.isActive() && isComplete(node.getHeartbeat()))
                .size();
    }

    static boolean isLogVerified(Heartbeat heartbeat) {
        return heartbeat.isVerified() || heartbeat.isLogVerified();
    }

    /** A process on an old disk replaces the record that it retains before it acknowledges an entry, so no later one can use the proof wrongly. */
    private boolean holdsRecord(Heartbeat heartbeat, CompleteLog proof) {
        return heartbeat.continuityId() == proof.continuityId()
                || heartbeat.retainedContinuityId() == proof.continuityId();
    }

    private boolean isListed(Heartbeat heartbeat) {
        Membership membership = group.getMembership();
        return membership.hasIncarnation(heartbeat.nodeId(), heartbeat.incarnation())
                && membership.hasDisk(heartbeat.nodeId(), heartbeat.diskId());
    }

    private @Nullable CompleteLog findProof(Member member) {
        for (CompleteLog proof : group.getRecord().completeLogs()) {
            if (proof.metadataEpoch() == metadataEpoch && proof.member().equals(member)) {
                return proof;
            }
        }
        return null;
    }

    private void recordProof(Member member, long continuityId) {
        CompleteLog proof = new CompleteLog(metadataEpoch, member, continuityId);
        if (!proof.equals(findProof(member))) {
            List<CompleteLog> proofs = group.getMembership().members().stream()
                    .flatMap(listed -> Stream.ofNullable(listed.equals(member) ? proof : findProof(listed)))
                    .toList();
            group.updateRecord(stored -> stored.withCompleteLogs(proofs));
        }
    }
}
