package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RepairMessage.StoreRelease;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.Member;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.LocalMember;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies one store at a time from whichever other member has it intact. Its owner polls it. */
public final class StoreFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreFetcher.class);
    private static final long REQUEST_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long MAX_RETRY_DELAY_NANOS = 2 * SECOND;
    private static final long MIN_REPLY_TIMEOUT_NANOS = 300 * MILLISECOND;
    /** Allows for a peer whose apply step lags by seconds. */
    private static final long MIN_CHECKPOINT_TIMEOUT_NANOS = 10 * SECOND;

    private static final int MAX_BACKOFF_FACTOR = 32;
    private static final long MIN_RETRY_PROGRESS_BYTES = 256 << 20;

    /** The store {@code storeId} at or after {@code minSequence}, in the history after the forced recovery of {@code recoveryTerm}. */
    public record Target(StoreId storeId, long minSequence, long recoveryTerm) {}

    /** The request to one peer. */
    private record Attempt(String peerId, Peer peer, StoreRequest request, long startNanos, long bytesPerSecond) {}

    private final NodeContext context;
    private final LocalMember member;
    private final Supplier<List<Member>> peerSupplier;
    private @Nullable Attempt attempt;
    private @Nullable CheckpointCopy copy;

    /** A failed copy, whose files the next attempt may keep. */
    private @Nullable CheckpointCopy failedCopy;

    private long maxFailedCopyBytes;
    private int peerIndex;
    /** Grows with each failed attempt, and lengthens the timeouts so that slow peers succeed in the end. */
    private int backoffFactor = 1;

    private long nextRequestNanos;
    private long lastMessageNanos;

    /** Asks the other follower first. A member that has just started has no reports that identify it. */
    public StoreFetcher(NodeContext context, LocalMember member, String primaryId) {
        this(
                context,
                member,
                () -> PeerReports.listPeers(member).stream()
                        .sorted(Comparator.comparing(peer -> peer.nodeId().equals(primaryId)))
                        .toList());
    }

    /** Copies from the nodes that {@code peerSupplier} names, which may be of any group. */
    public StoreFetcher(NodeContext context, LocalMember member, Supplier<List<Member>> peerSupplier) {
        this.peerSupplier = peerSupplier;
        this.context = context;
        this.member = member;
        this.nextRequestNanos = context.getNanoTime();
    }

    /**
     * Returns a verified copy, which the caller must install, or null while there is none. {@code target} may change only
     * after a copy was returned, or after {@link #cancelFetch}.
     */
    public @Nullable CheckpointCopy pollCopy(Target target, long bytesPerSecond) {
        long nowNanos = context.getNanoTime();
        if (copy != null) {
            copy.setBytesPerSecond(bytesPerSecond);
        }
        if (copy != null && copy.getState() == CheckpointCopy.State.COMPLETED) {
            CheckpointCopy completedCopy = copy;
            copy = null;
            backoffFactor = 1;
            cancelFetch();
            return completedCopy;
        } else if (hasAttemptFailed(nowNanos)) {
            handleFailedAttempt();
        } else if (nowNanos - nextRequestNanos >= 0) {
            if (attempt == null) {
                attempt = createAttempt(target, bytesPerSecond);
                lastMessageNanos = nowNanos;
            }
            nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
            attempt.peer().sendMessage(attempt.request());
        }
        return null;
    }

    /** Returns the progress of the running copy, or 0. */
    public long getCopiedBytes() {
        return copy == null ? 0 : copy.getCopiedBytes();
    }

    boolean isIdle() {
        return attempt == null;
    }

    boolean isCopying() {
        return copy != null;
    }

    /** Returns whether both peers have failed to supply the target. */
    boolean isFailing() {
        return backoffFactor > 2;
    }

    public void handleReply(StoreReply reply) {
        if (attempt == null || attempt.request().requestId() != reply.requestId() || copy != null) {
            return;
        }
        lastMessageNanos = context.getNanoTime();
        if (reply.isRefused()) {
            handleFailedAttempt();
        } else if (reply.checkpoint() != null) {
            LOGGER.info("Copying shardId={} from {}", attempt.request().shardId(), attempt.peerId());
            copy = context.space().startCopy(reply.checkpoint(), attempt.bytesPerSecond(), failedCopy);
            failedCopy = null;
        }
    }

    public void cancelFetch() {
        endAttempt();
        maxFailedCopyBytes = 0;
        if (failedCopy != null) {
            failedCopy.cancelCopy();
            failedCopy = null;
        }
    }

    private void endAttempt() {
        if (copy != null) {
            failedCopy = copy;
            copy = null;
        }
        if (attempt != null) {
            attempt.peer().sendMessage(new StoreRelease(attempt.request().requestId()));
            attempt = null;
        }
        nextRequestNanos = context.getNanoTime();
    }

    private boolean hasAttemptFailed(long nowNanos) {
        if (copy != null) {
            return copy.getState() == CheckpointCopy.State.FAILED;
        }
        return attempt != null
                && (nowNanos - lastMessageNanos > backoffFactor * MIN_REPLY_TIMEOUT_NANOS
                        || nowNanos - attempt.startNanos() > backoffFactor * MIN_CHECKPOINT_TIMEOUT_NANOS);
    }

    private void handleFailedAttempt() {
        long copiedBytes = getCopiedBytes();
        endAttempt();
        // The next checkpoint of the same peer has most of the received files, whereas another peer may have none.
        if (copiedBytes >= maxFailedCopyBytes + MIN_RETRY_PROGRESS_BYTES) {
            maxFailedCopyBytes = copiedBytes;
            return;
        }
        peerIndex++;
        nextRequestNanos += Math.min((backoffFactor - 1) * REQUEST_INTERVAL_NANOS, MAX_RETRY_DELAY_NANOS);
        backoffFactor = Math.min(backoffFactor + 1, MAX_BACKOFF_FACTOR);
    }

    private Attempt createAttempt(Target target, long bytesPerSecond) {
        List<Member> peers = peerSupplier.get();
        Member peer = peers.get(Math.floorMod(peerIndex, peers.size()));
        StoreRequest request = new StoreRequest(
                context.environment().getRandom().nextLong(),
                member.getNodeId(),
                member.getTerm(),
                target.recoveryTerm(),
                target.storeId().shardId(),
                target.storeId().moveId(),
                target.minSequence());
        return new Attempt(
                peer.nodeId(),
                context.environment().getPeer(peer.nodeId(), peer.address()),
                request,
                context.getNanoTime(),
                bytesPerSecond);
    }
}
