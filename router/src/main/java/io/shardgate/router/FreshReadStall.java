package io.shardgate.router;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects that one shard's fresh reads wait for a new primary. An unresponsive primary alone is no evidence, because the
 * followers may still reach it. The overdue reads stay in flight, so their answers end the stall or report a move.
 */
final class FreshReadStall {
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(50);
    /** Longer than the interval of the reviews that renew it. */
    private static final long EVIDENCE_LIFETIME_NANOS = MILLISECONDS.toNanos(50);

    private boolean hasAnswer;
    private long lastAnswerNanos;
    private boolean hasEvidence;
    private long lastEvidenceNanos;

    void recordAnswer(long nowNanos) {
        hasAnswer = true;
        lastAnswerNanos = nowNanos;
        hasEvidence = false;
    }

    /** Records a fresh read that has been sent and is unanswered. */
    void recordPendingRead(long startNanos, long nowNanos) {
        if (nowNanos - startNanos >= OVERDUE_NANOS && (!hasAnswer || nowNanos - lastAnswerNanos >= OVERDUE_NANOS)) {
            hasEvidence = true;
            lastEvidenceNanos = nowNanos;
        }
    }

    /** Returns whether {@code call} is a fresh read that was never sent, and that would only wait on a follower. */
    boolean isBlocking(Call call, Group group, long nowNanos) {
        return hasEvidence
                && call.sendCount == 0
                && call.isFreshRead
                && nowNanos - lastEvidenceNanos < EVIDENCE_LIFETIME_NANOS
                && group.getNode(Role.PRIMARY).health != Node.Health.RESPONSIVE;
    }
}
