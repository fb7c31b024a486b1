package io.shardgate.storage.state;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Membership;
import io.shardgate.storage.NodeContext;
import org.jspecify.annotations.Nullable;

/** This process as a member of its group: the durable identity and term, and what this incarnation has established. */
public final class LocalMember {
    private static final String FILE_NAME = "member";
    private static final RecordCodec<Saved> CODEC = new RecordCodec<>(Saved.class);

    /** {@code fenceAttemptId} is the attempt answered in {@code term}, or 0. */
    private record Saved(
            @Tag(1) String nodeId,
            @Tag(2) long clusterId,
            @Tag(3) int groupId,
            @Tag(4) long term,
            @Tag(5) long fenceAttemptId,
            @Tag(6) @Nullable Membership membership,
            @Tag(7) boolean isBlank) {}

    private final NodeContext context;
    private final long incarnation;
    private long clusterId;
    private int groupId = -1;
    private long term;
    private long fenceAttemptId;
    private @Nullable Membership membership;
    private boolean isBlank = true;
    private boolean isChanged;
    private boolean hasJoined;
    private boolean isVerified;

    /** Reads the member file on the calling thread. */
    public LocalMember(NodeContext context) {
        this.context = context;
        this.incarnation = context.environment().getRandom().nextLong() | 1;
        byte[] content = context.disk().readStateFile(FILE_NAME);
        if (content != null) {
            Saved saved = CODEC.decodeRecord(content);
            if (!saved.nodeId().equals(getNodeId())) {
                throw new IllegalArgumentException(
                        "the data directory belongs to nodeId=" + saved.nodeId() + ", not to " + getNodeId());
            }
            clusterId = saved.clusterId();
            groupId = saved.groupId();
            term = saved.term();
            fenceAttemptId = saved.fenceAttemptId();
            membership = saved.membership();
            isBlank = saved.isBlank();
        }
    }

    public String getNodeId() {
        return context.settings().nodeId();
    }

    public long getIncarnation() {
        return incarnation;
    }

    public long getClusterId() {
        return clusterId;
    }

    public int getGroupId() {
        return groupId;
    }

    public long getTerm() {
        return term;
    }

    public long getFenceAttemptId() {
        return fenceAttemptId;
    }

    public @Nullable Membership getMembership() {
        return membership;
    }

    public boolean isBlank() {
        return isBlank;
    }

    /** Returns whether this incarnation has read the highest allocated term. */
    public boolean hasJoined() {
        return hasJoined;
    }

    /** Returns whether this incarnation is known to hold every entry that an earlier one acknowledged. */
    public boolean isVerified() {
        return isVerified;
    }

    public boolean isInGroup(long otherClusterId, int otherGroupId) {
        return clusterId == otherClusterId && groupId == otherGroupId;
    }

    public void joinGroup(JoinGrant grant) {
        isChanged |= clusterId == 0;
        clusterId = grant.clusterId();
        groupId = grant.groupId();
        raiseTerm(grant.allocatedTerm());
        updateMembership(grant.membership());
        hasJoined = true;
    }

    public void raiseTerm(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            fenceAttemptId = 0;
            isChanged = true;
        }
    }

    public void recordFenceAttempt(long attemptId) {
        isChanged |= fenceAttemptId != attemptId;
        fenceAttemptId = attemptId;
    }

    /** Adopts a newer member list, or the new addresses of the same one. */
    public void updateMembership(Membership offered) {
        if (membership == null || (offered.version() >= membership.version() && !offered.equals(membership))) {
            membership = offered;
            isChanged = true;
        }
    }

    /** Takes effect once it is saved, so that a crash cannot make a member blank again that was reported verified. */
    public void markVerified(Runnable callback) {
        isChanged |= isBlank;
        isBlank = false;
        saveMember(() -> {
            isVerified = true;
            callback.run();
        });
    }

    /** Saves any change. Log writes submitted later are durable only after it. */
    public void saveMember(Runnable callback) {
        byte[] content = isChanged
                ? CODEC.encodeRecord(
                        new Saved(getNodeId(), clusterId, groupId, term, fenceAttemptId, membership, isBlank))
                : null;
        isChanged = false;
        context.runBlocking(
                WorkerLane.LOG,
                () -> {
                    if (content != null) {
                        context.disk().writeStateFile(FILE_NAME, content);
                    }
                },
                callback);
    }
}
