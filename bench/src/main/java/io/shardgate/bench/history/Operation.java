package io.shardgate.bench.history;

import io.shardgate.bench.driver.ContentSummary;
import io.shardgate.bench.driver.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One finished request. Times are comparable only within one generator.
 *
 * @param shardId relative to the pool; the smallest shard of the player that the generator knew at the end
 * @param sessionId unique within the generator
 * @param startNanos taken before the request read its session's token
 * @param endNanos taken after the reply updated the session's token
 * @param purchaseId unique within the generator, and the same for a resend; 0 for a read
 * @param purchaseCount with {@code gold} and {@code itemTotal}, the state shown if the outcome is {@code OK}
 * @param itemTotal -1 if the reply does not include the inventory
 * @param content present if the operation created the player, or read all of it or one item
 * @param itemId the item of a real player that the operation wrote or read; otherwise 0
 */
public record Operation(
        int generatorIndex,
        Kind kind,
        Outcome outcome,
        int shardId,
        int playerId,
        long sessionId,
        long startNanos,
        long endNanos,
        long purchaseId,
        long price,
        long purchaseCount,
        long gold,
        long itemTotal,
        @Nullable ContentSummary content,
        long itemId) {

    /** A new constant needs a code in HistoryFormat. */
    public enum Kind {
        /** A read with the session's token. */
        SESSION_READ,
        FRESH_READ,
        PURCHASE,
        /** A purchase sent again with the same request ID. */
        RESEND,
        /** The creation of a player before the load, or a fresh read of one that an earlier run created. */
        INITIAL_READ,
        /** A fresh read after the load. */
        FINAL_READ,
        /** A read of one item with the session's token. Its purchase count is the highest that the session had seen. */
        ITEM_READ;

        public boolean isWrite() {
            return this == PURCHASE || this == RESEND;
        }
    }

    public boolean hasState() {
        return outcome == Outcome.OK && kind != Kind.ITEM_READ;
    }

    /** Describes the operation in a violation. */
    public String formatSummary() {
        return kind + (kind.isWrite() ? " id=" + purchaseId + " price=" + price : "") + " (generator=" + generatorIndex
                + " session=" + sessionId + " startNanos=" + startNanos + " endNanos=" + endNanos + ") returned "
                + (hasState() ? "purchases=" + purchaseCount + " gold=" + gold : outcome);
    }
}
