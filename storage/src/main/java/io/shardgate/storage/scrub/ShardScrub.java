package io.shardgate.storage.scrub;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.commands.ShardDigest;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.message.RepairMessage.CopyOrigin;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.ShardDispute.StoreContent;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreHandle;
import io.shardgate.storage.shard.StoreLineage.ScrubbedContent;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One member's part of a scrub. It computes the digest of a snapshot of the store, and then verifies the store's files, in
 * short, paced steps on a worker thread.
 */
final class ShardScrub {
    private static final int STEPS_PER_SECOND = 16;

    private enum Phase {
        DIGESTING,
        VERIFYING,
        COMPLETED,
        ABANDONED
    }

    private final NodeContext context;
    private final ReplicaSet replicas;
    private final ShardReplica replica;
    private final StoreHandle handle;
    private final ShardDigest digester = new ShardDigest();
    private final long stepBytes;
    private final long sequence;
    private Phase phase = Phase.DIGESTING;
    private long digest;
    private long unverifiedBytes;

    /** Starts at the sequence that {@code replica} has committed now. */
    ShardScrub(NodeContext context, ReplicaSet replicas, ShardReplica replica) {
        this.context = context;
        this.replicas = replicas;
        this.replica = replica;
        this.handle = replica.getHandle();
        this.sequence = replica.getCommittedSequence();
        this.stepBytes = Math.ceilDiv(context.settings().scrub().bytesPerSecond(), STEPS_PER_SECOND);
        handle.retainStore();
        replica.openSnapshot(opened -> opened.ifPresentOrElse(this::digestRows, handle::releaseStore));
    }

    /** Returns 0 until both the digest and the verification are complete. */
    long getDigest() {
        return phase == Phase.COMPLETED ? digest : 0;
    }

    /** Returns whether the scrub was stopped, or its store was damaged, replaced or deleted. */
    boolean isAbandoned() {
        return phase == Phase.ABANDONED || !replica.equals(replicas.findReplica(replica.getStoreId()));
    }

    void abandonScrub() {
        phase = Phase.ABANDONED;
    }

    @Nullable
    CopyOrigin findOrigin() {
        return replicas.getLineage().findOrigin(replica.getStoreId());
    }

    boolean isOfCopy() {
        return replicas.getLineage().isCopy(replica.getStoreId());
    }

    /** Runs after {@code end} has taken effect on {@code shard} at {@code logIndex}. */
    void applyResult(ScrubEnd end, long logIndex, ShardState shard) {
        if (isAbandoned()) {
            return;
        }
        if (shard.isDisputed()) {
            StoreContent content = new StoreContent(sequence, digest, digester.getRowCount());
            replicas.getLineage()
                    .recordDispute(
                            replica.getStoreId(), getDigest() == 0 ? null : new ScrubbedContent(logIndex, content));
        } else if (end.digests().stream().allMatch(other -> other == digest)) {
            replicas.getLineage().forgetStore(replica.getStoreId());
        } else {
            compareDigests(end.digests());
        }
    }

    /** Takes the store out of use if both peers have the same digest, and this member has another. */
    private void compareDigests(List<Long> digests) {
        List<Long> otherDigests =
                digests.stream().filter(other -> other != digest).toList();
        if (getDigest() != 0
                && otherDigests.size() == 2
                && otherDigests.getFirst().equals(otherDigests.getLast())) {
            handle.reportDamage(Quarantine.DIFFERENT_CONTENT + ": digest=" + Long.toHexString(digest)
                    + ", and both peers have " + Long.toHexString(otherDigests.getFirst()));
        }
    }

    private void digestRows(StoreSnapshot snapshot) {
        if (isAbandoned() || phase != Phase.DIGESTING) {
            context.runBlocking(WorkerLane.READ, snapshot::closeSnapshot, handle::releaseStore);
            verifyFiles();
            return;
        }
        handle.runTask(WorkerLane.READ, _ -> Optional.of(digester.addNextRows(snapshot, stepBytes)), isComplete -> {
            if (isComplete.orElse(false) && phase == Phase.DIGESTING) {
                digest = digester.finishDigest();
                phase = Phase.VERIFYING;
            }
            scheduleStep(stepBytes, () -> digestRows(snapshot));
        });
    }

    private void verifyFiles() {
        if (isAbandoned()) {
            return;
        }
        handle.runTask(
                WorkerLane.READ,
                store -> Optional.of(store.verifyNextFiles(stepBytes)),
                result -> result.ifPresent(this::continueVerification));
    }

    /** A file without a checksum of its own is verified in one step, so a step may exceed its size. */
    private void continueVerification(long remainingBytes) {
        if (remainingBytes > 0) {
            scheduleStep(Math.max(stepBytes, unverifiedBytes - remainingBytes), this::verifyFiles);
            unverifiedBytes = remainingBytes;
        } else if (phase == Phase.VERIFYING) {
            phase = Phase.COMPLETED;
        }
    }

    private void scheduleStep(long readBytes, Runnable step) {
        context.environment().scheduleTask(readBytes / stepBytes * (SECOND / STEPS_PER_SECOND), step);
    }
}
