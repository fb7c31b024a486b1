package io.shardgate.coordinator.state;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The listed disks of one group that are known to hold every entry which their positions have acknowledged. Such a proof names one entry
 * of the member list, so any change of that entry voids it, unless this class is told of the change and finds it harmless.
 */
public final class CompleteLogs {
    /** @param continuityId that of the last process on the disk of {@code member}, or 0 if no restart can continue it */
    private record Proof(Member member, long continuityId) {}

    private final Group group;
    private final Map<Integer, Proof> proofsByPosition = new HashMap<>();

    CompleteLogs(Group group) {
        this.group = group;
    }

    /** Takes a heartbeat that the member list reflects. The sender's position had the entry {@code previous} before it. */
    public void handleHeartbeat(Member previous, Heartbeat heartbeat) {
        Member listed = group.getMembership().getMember(heartbeat.nodeId());
        Proof proof = findProof(previous);
        if (group.isRecovering()) {
            proofsByPosition.clear();
        } else if (isListed(heartbeat) && isLogVerified(heartbeat)) {
            recordProof(listed, heartbeat.continuityId());
        } else if (proof != null && listed.diskId() == previous.diskId()) {
            // A blank process counts for no commit, so the listed disk stays complete without it.
            boolean isBlank = heartbeat.diskId() != listed.diskId();
            if (isBlank || (proof.continuityId() != 0 && heartbeat.continuityId() == proof.continuityId())) {
                recordProof(listed, proof.continuityId());
            }
        }
    }

    /** The position of {@code previous} has passed to the node of {@code replacement}, with the same listed disk. */
    public void handleReplacement(Member previous, Member replacement) {
        Proof proof = findProof(previous);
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

    boolean isComplete(Heartbeat heartbeat) {
        return isListed(heartbeat)
                && (isLogVerified(heartbeat) || findProof(group.getMembership().getMember(heartbeat.nodeId())) != null);
    }

    public int countActiveMembers() {
        return group.listNodes(node -> node.isActive() && isComplete(node.getHeartbeat()))
                .size();
    }

    static boolean isLogVerified(Heartbeat heartbeat) {
        return heartbeat.isVerified() || heartbeat.isLogVerified();
    }

    private boolean isListed(Heartbeat heartbeat) {
        Membership membership = group.getMembership();
        return membership.hasIncarnation(heartbeat.nodeId(), heartbeat.incarnation())
                && membership.hasDisk(heartbeat.nodeId(), heartbeat.diskId());
    }

    private @Nullable Proof findProof(Member member) {
        return proofsByPosition.values().stream()
                .filter(proof -> proof.member().equals(member))
                .findAny()
                .orElse(null);
    }

    private void recordProof(Member member, long continuityId) {
        proofsByPosition.put(group.getMembership().findPosition(member.nodeId()), new Proof(member, continuityId));
    }
}
