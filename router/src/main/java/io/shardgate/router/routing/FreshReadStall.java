package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects that one shard's fresh reads wait for a new primary. An unresponsive primary alone is no evidence, because the
 * followers may still reach it. The overdue reads stay in flight, so their answers end the stall or report a move.
 */
public final class FreshReadStall {
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(50);
    /** Longer than the interval of the timeout checks that renew it. */
    private static final long EVIDENCE_LIFETIME_NANOS = MILLISECONDS.toNanos(50);

    private boolean hasAnswer;
    private long lastAnswerNanos;
    private boolean hasEvidence;
    private long lastEvidenceNanos;

    public void recordAnswer(long nowNanos) {
        hasAnswer = true;
        lastAnswerNanos = nowNanos;
        hasEvidence = false;
    }

    /** Records a fresh read that has been sent and is unanswered. */
    public void recordPendingRead(long startNanos, long nowNanos) {
        if (nowNanos - startNanos >= OVERDUE_NANOS && (!hasAnswer || nowNanos - lastAnswerNanos >= OVERDUE_NANOS)) {
            hasEvidence = true;
            lastEvidenceNanos = nowNanos;
        }
    }

    /** Returns whether a new fresh read would only wait on a follower. */
    public boolean isBlocking(Group group, long nowNanos) {
        return hasEvidence
                && nowNanos - lastEvidenceNanos < EVIDENCE_LIFETIME_NANOS
                && group.getNode(Role.PRIMARY).health != Node.Health.RESPONSIVE;
    }
}
