package io.shardgate.storage.state;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinOffer;
import io.shardgate.core.message.ControlMessage.ListFence;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.Membership;
import io.shardgate.storage.log.ContinuityRecorder;
import io.shardgate.storage.runtime.NodeContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This process as a member of its group: the durable identity and term, and what this incarnation has established. */
public final class LocalMember {
    public static final String FILE_NAME = "member";
    static final RecordCodec<Saved> CODEC = new RecordCodec<>(Saved.class);
    private static final String DIRECTORY_FILE_NAME = "directory";
    private static final RecordCodec<SavedDirectory> DIRECTORY_CODEC = new RecordCodec<>(SavedDirectory.class);

    /**
     * The content of the member file.
     *
     * @param fenceAttemptId the attempt answered in {@code term}, or 0
     * @param diskId 0 in a migrated file
     * @param minListVersion see {@link ListFence}
     */
    record Saved(
            @Tag(1) String nodeId,
            @Tag(2) long clusterId,
            @Tag(3) int groupId,
            @Tag(4) long term,
            @Tag(5) long fenceAttemptId,
            @Tag(6) @Nullable Membership membership,
            @Tag(7) boolean isBlank,
            @Tag(8) long diskId, // Format 3 has a component with tag 9.
            @Tag(740) long minListVersion) {}

    /** Written at the first start. It is not the disk ID, or a copy from before the first join would pass for the listed disk. */
    private record SavedDirectory(@Tag(1) long emptyDirectoryId) {}

    private final NodeContext context;
    private final ContinuityRecorder continuity;
    private final long emptyDirectoryId;
    private long incarnation;
    private long diskId;
    private long clusterId;
    private int groupId = -1;
    private long term;
    private long fenceAttemptId;
    private @Nullable Membership membership;
    private boolean isBlank = true;

    /** The last state that was submitted to the disk, and the last that is durable. */
    private Saved submitted;

    private Saved stored;

    private long joinListVersion;
    private long minListVersion;
    private long confirmedMinListVersion;
    private boolean hasJoined;
    private boolean isLogVerified;
    private boolean areStoresVerified;
    private List<Integer> contestedShardIds = List.of();

    /** Reads the member file on the calling thread. */
    public LocalMember(NodeContext context) {
        this.context = context;
        this.incarnation = createRandomId();
        byte[] content = context.disk().readStateFile(FILE_NAME);
        long savedDiskId = 0;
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
            savedDiskId = saved.diskId();
            minListVersion = saved.minListVersion();
        }
        diskId = savedDiskId != 0 ? savedDiskId : createRandomId();
        continuity = new ContinuityRecorder(context.disk(), diskId, clusterId, term, incarnation);
        emptyDirectoryId = content == null ? loadEmptyDirectoryId() : 0;
        confirmedMinListVersion = minListVersion;
        joinListVersion = Math.max(minListVersion, membership == null ? 0 : membership.version());
        submitted = createSaved();
        stored = submitted;
        if (content != null && savedDiskId == 0) {
            // The coordinator lists a migrated disk as soon as it is reported, so its ID must survive a crash before
            // then.
            context.disk().writeStateFile(FILE_NAME, CODEC.encodeRecord(stored));
        }
    }

    public String getNodeId() {
        return context.settings().nodeId();
    }

    public long getIncarnation() {
        return incarnation;
    }

    public ContinuityRecorder getContinuity() {
        return continuity;
    }

    public long getDiskId() {
        return stored.diskId();
    }

    /** Returns an ID that survives a restart, until the first join stores the disk ID; then 0. */
    public long getEmptyDirectoryId() {
        return stored.clusterId() == 0 ? emptyDirectoryId : 0;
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

    /** Returns the newest adopted member list, which may not be durable yet. */
    public @Nullable Membership getMembership() {
        return membership;
    }

    /** Returns the member list that a joined process may act on. */
    public Membership getStoredMembership() {
        return requireNonNull(stored.membership());
    }

    public long getJoinListVersion() {
        return joinListVersion;
    }

    public long getMinListVersion() {
        return minListVersion;
    }

    /** Returns the limit that later processes on this disk will have too, if it has joined a group. */
    public long getConfirmedMinListVersion() {
        return confirmedMinListVersion;
    }

    /** Returns whether the stored member list lacks this disk. */
    public boolean isBlank() {
        return stored.isBlank();
    }

    /** Returns whether this incarnation is listed, and has read the highest allocated term. */
    public boolean hasJoined() {
        return hasJoined;
    }

    /** Returns whether this incarnation is known to hold every entry that an earlier one acknowledged. */
    public boolean isLogVerified() {
        return isLogVerified;
    }

    /** Returns whether it has also had every store since it last deleted one or began to need one. Later damage is ignored. */
    public boolean isVerified() {
        return isLogVerified && areStoresVerified;
    }

    /** Returns whether the coordinator has reported that two groups claim the shard. */
    public boolean isShardContested(int shardId) {
        return !contestedShardIds.isEmpty() && contestedShardIds.contains(shardId);
    }

    public void setContestedShardIds(List<Integer> shardIds) {
        contestedShardIds = shardIds;
    }

    public boolean isInGroup(long otherClusterId, int otherGroupId) {
        return clusterId == otherClusterId && groupId == otherGroupId;
    }

    /** Names the offered list version in later join requests, and returns whether that is a change. */
    public boolean acceptJoinOffer(JoinOffer offer) {
        if (offer.incarnation() != incarnation || isListed() || offer.listVersion() <= joinListVersion) {
            return false;
        }
        joinListVersion = offer.listVersion();
        return true;
    }

    /** Runs {@code callback} once a higher limit is stored. A disk that has never joined gets no member file. */
    public void fenceLists(ListFence fence, Runnable callback) {
        if (fence.incarnation() == incarnation && fence.minListVersion() > minListVersion) {
            minListVersion = fence.minListVersion();
            joinListVersion = Math.max(joinListVersion, minListVersion);
            saveMember(() -> {
                confirmedMinListVersion = fence.minListVersion();
                callback.run();
            });
        }
    }

    /**
     * Joins, and runs {@code callback} once that is stored. A grant that precedes this process's last request is ignored,
     * because that request could list the incarnation again after another process has held its position.
     */
    public void joinGroup(JoinGrant grant, Runnable callback) {
        long version = grant.membership().version();
        if (isListed() || version <= joinListVersion || version < minListVersion) {
            return;
        }
        clusterId = grant.clusterId();
        groupId = grant.groupId();
        raiseTerm(grant.allocatedTerm());
        setMembership(grant.membership());
        saveMember(() -> {
            hasJoined = true;
            callback.run();
        });
    }

    /** Makes a cloned disk blank, also for later processes, unless this process has joined on it. Its data stays. */
    public void replaceDiskId() {
        if (!isListed() && !isBlank) {
            diskId = createRandomId();
            isBlank = true;
            saveMember(() -> {});
        }
    }

    public void raiseTerm(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            fenceAttemptId = 0;
        }
    }

    public void recordFenceAttempt(long attemptId) {
        fenceAttemptId = attemptId;
    }

    /**
     * Adopts {@code offered} on a joined process if it is a newer list of its group, and returns whether it did. If the list
     * returns a position to this node after a replacement, the process must join again.
     *
     * @throws SupersededException if that list names another process for this node ID
     */
    public boolean adoptMembership(Membership offered) {
        Membership own = requireNonNull(membership);
        if (!offered.isSameGroup(own)
                || !offered.hasMember(getNodeId())
                || !offered.isNewerThan(own)
                || offered.version() < minListVersion) {
            return false;
        }
        if (offered.hasIncarnation(getNodeId(), 0)) {
            beginIncarnation();
        } else if (!offered.hasIncarnation(getNodeId(), incarnation)) {
            throw new SupersededException(incarnation, offered.getMember(getNodeId()));
        }
        setMembership(offered);
        return true;
    }

    public void markLogVerified() {
        isLogVerified = true;
        continuity.handleLogVerification();
    }

    public void setStoresVerified(boolean areStoresVerified) {
        this.areStoresVerified = areStoresVerified;
    }

    /** Saves any change. Log writes submitted later are durable only after it. */
    public void saveMember(Runnable callback) {
        Saved saved = createSaved();
        byte[] content = saved.equals(submitted) ? null : CODEC.encodeRecord(saved);
        submitted = saved;
        Runnable recordWrite = continuity.prepareMemberWrite(diskId, clusterId, term);
        context.runBlocking(
                WorkerLane.LOG,
                () -> {
                    if (content != null) {
                        context.disk().writeStateFile(FILE_NAME, content);
                        recordWrite.run();
                    }
                },
                () -> {
                    stored = saved;
                    callback.run();
                });
    }

    /** Another node may have acknowledged entries in this position, so the process proves its log again, as after a restart. */
    private void beginIncarnation() {
        incarnation = createRandomId();
        hasJoined = false;
        isLogVerified = false;
        areStoresVerified = false;
    }

    private long loadEmptyDirectoryId() {
        byte[] content = context.disk().readStateFile(DIRECTORY_FILE_NAME);
        if (content != null) {
            return DIRECTORY_CODEC.decodeRecord(content).emptyDirectoryId();
        }
        context.disk().writeStateFile(DIRECTORY_FILE_NAME, DIRECTORY_CODEC.encodeRecord(new SavedDirectory(diskId)));
        return diskId;
    }

    private long createRandomId() {
        return context.environment().getRandom().nextLong() | 1;
    }

    private boolean isListed() {
        return membership != null && membership.hasIncarnation(getNodeId(), incarnation);
    }

    private void setMembership(Membership newMembership) {
        membership = newMembership;
        isBlank = !newMembership.hasDisk(getNodeId(), diskId);
    }

    private Saved createSaved() {
        return new Saved(
                getNodeId(),
                clusterId,
                groupId,
                term,
                fenceAttemptId,
                membership,
                isBlank,
                diskId,
                clusterId == 0 ? 0 : minListVersion);
    }
}
