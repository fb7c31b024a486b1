package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.topology.Membership;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import io.shardgate.storage.state.GroupState;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The followers that count for a primary's commits and fresh reads. Excluding an unreachable or blank follower records in the
 * other one's log that it holds every committed entry, so the coordinator can appoint it after the primary restarts.
 */
final class CommitSet {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitSet.class);
    private static final long EXCLUSION_SILENCE_NANOS = 2 * SECOND;

    /** Well above the lag of a busy follower, whose exclusion would delay commits if the other follower failed. */
    private static final long EXCLUSION_LAG_NANOS = 10 * SECOND;

    private static final long MAX_READMISSION_LAG_NANOS = SECOND;
    private static final long NEW_TERM_STALL_NANOS = SECOND;

    private final GroupState state;
    private final ToLongFunction<ControlEntry> entryAppender;

    /** The exclusion at the end of the log. */
    private int excludedPosition = Membership.NO_POSITION;
    /** The position that the last change excluded or readmitted. */
    private int changedPosition = Membership.NO_POSITION;

    private long changeIndex;

    /** {@code entryAppender} appends an entry to the primary's log, and returns its index. */
    CommitSet(GroupState state, ToLongFunction<ControlEntry> entryAppender) {
        this.state = state;
        this.entryAppender = entryAppender;
    }

    int getExcludedPosition() {
        return excludedPosition;
    }

    /** Returns the exclusion at {@code index} if no change follows that entry. Reporting none is always safe. */
    int getExcludedPositionAt(long index) {
        return index >= changeIndex ? excludedPosition : Membership.NO_POSITION;
    }

    boolean isCounted(FollowerLink link) {
        return !link.isBlank() && !isExcluded(link);
    }

    /** Excludes or readmits the follower of {@code link} if that is due. At most one change is uncommitted. */
    void updateFollower(FollowerLink link, FollowerLink other, boolean isCoordinatorReachable) {
        if (!isChangeCommitted()) {
            return;
        }
        String reason = findExclusionReason(link, other);
        if (link.getPosition() == excludedPosition) {
            if (link.isStreaming() && link.isVerified() && link.getLagNanos() < MAX_READMISSION_LAG_NANOS) {
                LOGGER.info(
                        "Readmitting {} to the commit set: it has caught up",
                        link.getMember().nodeId());
                appendChange(link, Membership.NO_POSITION);
            }
        } else if (excludedPosition == Membership.NO_POSITION
                && reason != null
                && other.isStreaming()
                && other.isVerified()
                // Without a coordinator, nothing could undo the exclusion if the other follower failed next.
                // A blank follower needs a coordinator in any case.
                && (isCoordinatorReachable || link.isBlank())) {
            excludeFollower(link, reason);
        }
    }

    void excludeFollower(FollowerLink link, String reason) {
        LOGGER.info("Excluding {} from the commit set: {}", link.getMember().nodeId(), reason);
        appendChange(link, link.getPosition());
    }

    /** Returns whether only the excluded follower of {@code link} can acknowledge, so that its readmission cannot commit. */
    boolean needsNewTerm(FollowerLink link, FollowerLink other, long commitStallNanos, boolean isServing) {
        return isExcluded(link)
                && link.isStreaming()
                && (isServing ? link.isVerified() : !link.isBlank())
                && (other.isUnreachable() || other.isBlank() || commitStallNanos >= NEW_TERM_STALL_NANOS);
    }

    private @Nullable String findExclusionReason(FollowerLink link, FollowerLink other) {
        if (link.getSilenceNanos() >= EXCLUSION_SILENCE_NANOS) {
            return "it is unreachable";
        } else if (link.needsRebuild()) {
            return "it is blank";
        }
        // A slow remaining follower would make the primary ask for a new term, which ends the exclusion again.
        return other.getLastBatchLagNanos() < NEW_TERM_STALL_NANOS / 2
                        && link.getDurableIndex() < state.getCommitIndex()
                        && link.hasUnacknowledgedBatch()
                        && link.getLagNanos() >= EXCLUSION_LAG_NANOS
                ? "it does not sync its log"
                : null;
    }

    /** A follower is excluded from the append of its exclusion until the commit of its readmission. */
    private boolean isExcluded(FollowerLink link) {
        return link.getPosition() == changedPosition && (excludedPosition == changedPosition || !isChangeCommitted());
    }

    private boolean isChangeCommitted() {
        return state.getCommitIndex() >= changeIndex;
    }

    private void appendChange(FollowerLink link, int newExcludedPosition) {
        changedPosition = link.getPosition();
        excludedPosition = newExcludedPosition;
        changeIndex = entryAppender.applyAsLong(new CommitSetChange(newExcludedPosition));
    }
}
