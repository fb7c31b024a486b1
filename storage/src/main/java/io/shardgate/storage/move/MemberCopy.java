package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyState;
import io.shardgate.core.topology.CheckpointLocation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the target primary knows of one member's copy, and of the speed of that member's sender. */
final class MemberCopy {
    private static final long RELAY_TIMEOUT_NANOS = 500 * MILLISECOND;
    private static final long MIN_BYPASS_NANOS = 2 * SECOND;

    /** Longer than TCP's slow start on a distant link. */
    private static final long SAMPLE_NANOS = 5 * SECOND;

    private static final double SLOW_SENDER_WAIT_FRACTION = 0.75;

    /** A sender has limited the copy to less than half of the expected rate for {@code durationNanos}. */
    record Slowness(long bytesPerSecond, long durationNanos) {}

    private @Nullable CopyReply reply;
    private @Nullable CheckpointLocation linkRequest;
    private @Nullable CheckpointLocation failedLink;
    private long copiedBytes;
    private long lastReplyNanos;
    private @Nullable CopyReply sampleStart;
    private long sampleStartNanos;
    private long slowNanos;
    private @Nullable CopyReply firstFailure;
    private long firstFailureNanos;

    /** The number of preferred senders that the member skips until {@link #bypassEndNanos}. */
    private int bypassCount;

    private long bypassEndNanos;
    private long bypassNanos = MIN_BYPASS_NANOS;

    MemberCopy(long nowNanos) {
        lastReplyNanos = nowNanos;
    }

    /** Returns whether the copy's state has changed. */
    boolean recordReply(CopyReply newReply, long nowNanos) {
        boolean isChanged = !hasState(newReply.state());
        if (newReply.state() == CopyState.FAILED && newReply.checkpoint().equals(linkRequest)) {
            failedLink = linkRequest;
        }
        reply = newReply;
        copiedBytes = newReply.copiedBytes();
        lastReplyNanos = nowNanos;
        return isChanged;
    }

    /** Makes the member count as receiving again if its uninstalled copy ends before {@code minSequence}. */
    void forgetEarlierCopy(long minSequence) {
        if (reply != null && !isInstalled() && reply.checkpoint().sequence() < minSequence) {
            reply = null;
        }
    }

    void recordLinkRequest(CheckpointLocation checkpoint) {
        linkRequest = checkpoint;
    }

    boolean hasFailedToLink(CheckpointLocation checkpoint) {
        return checkpoint.equals(failedLink);
    }

    /** Returns whether the member has reported no copy of the current round. */
    boolean isUnstarted() {
        return reply == null;
    }

    /** A member that gets no request is not silent. */
    void postponeRequest(long nowNanos) {
        lastReplyNanos = nowNanos;
    }

    boolean isInstalled() {
        return hasState(CopyState.INSTALLED);
    }

    boolean isVerified() {
        return hasState(CopyState.VERIFIED);
    }

    long getSequence() {
        return reply == null ? -1 : reply.sequence();
    }

    long getCopiedBytes() {
        return copiedBytes;
    }

    long getSilenceNanos(long nowNanos) {
        return nowNanos - lastReplyNanos;
    }

    boolean needsSender(long nowNanos) {
        return isResponsive(nowNanos) && !hasState(CopyState.VERIFIED) && !hasState(CopyState.INSTALLED);
    }

    /** A member that is still receiving changes to {@code checkpoint} with its next request. */
    boolean canRelay(CheckpointLocation checkpoint, long nowNanos) {
        return isResponsive(nowNanos)
                && (reply == null
                        || hasState(CopyState.RECEIVING)
                        || (hasState(CopyState.VERIFIED)
                                && reply.checkpoint().checkpointId().equals(checkpoint.checkpointId())));
    }

    /** {@code senders} are in the order of preference. */
    CheckpointLocation selectSender(List<CheckpointLocation> senders, long nowNanos) {
        if (nowNanos - bypassEndNanos >= 0) {
            bypassCount = 0;
        }
        return senders.get(bypassCount % senders.size());
    }

    /** Records the last reply as a failure. Returns whether its checkpoint's copy has failed for a whole sample without advancing. */
    boolean recordFailure(long nowNanos) {
        CopyReply failure = requireNonNull(reply);
        if (firstFailure == null
                || !firstFailure
                        .checkpoint()
                        .checkpointId()
                        .equals(failure.checkpoint().checkpointId())
                || failure.copiedBytes() > firstFailure.copiedBytes()) {
            firstFailure = failure;
            firstFailureNanos = nowNanos;
        }
        return nowNanos - firstFailureNanos >= SAMPLE_NANOS;
    }

    /** Changes to the next sender, for four times as long each time. */
    void bypassSender(long nowNanos) {
        bypassCount++;
        bypassEndNanos = nowNanos + bypassNanos;
        bypassNanos = Math.min(4 * bypassNanos, 3_600 * SECOND);
    }

    /** Returns a result only at the end of a sample in which the sender was slow. */
    @Nullable
    Slowness sampleSender(long expectedBytesPerSecond, long nowNanos) {
        CopyReply start = sampleStart;
        CopyReply end = requireNonNull(reply);
        long elapsedNanos = nowNanos - sampleStartNanos;
        boolean isSameSender = start != null && start.checkpoint().equals(end.checkpoint());
        if (isSameSender && elapsedNanos < SAMPLE_NANOS) {
            return null;
        }
        sampleStart = end;
        sampleStartNanos = nowNanos;
        if (start != null && isSameSender) {
            long bytesPerSecond =
                    (long) ((double) Math.max(0, end.copiedBytes() - start.copiedBytes()) * SECOND / elapsedNanos);
            if (bytesPerSecond < expectedBytesPerSecond / 2
                    && end.senderWaitNanos() - start.senderWaitNanos() > SLOW_SENDER_WAIT_FRACTION * elapsedNanos) {
                slowNanos += elapsedNanos;
                return new Slowness(bytesPerSecond, slowNanos);
            }
        }
        slowNanos = 0;
        return null;
    }

    private boolean isResponsive(long nowNanos) {
        return getSilenceNanos(nowNanos) < RELAY_TIMEOUT_NANOS;
    }

    private boolean hasState(CopyState state) {
        return reply != null && reply.state() == state;
    }
}
