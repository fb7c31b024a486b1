package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.ReceiptCursor;
import io.shardgate.core.topology.TransactionPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages with which the coordinator finds half-done transactions. A primary answers only for an intact shard that it owns. */
public sealed interface ReceiptMessage extends Message {
    /** Asks for the parts in other slots that the next receipts and decisions of a shard name. */
    @Tag(560)
    record ReceiptScan(@Tag(1) long queryId, @Tag(2) ReceiptCursor cursor) implements ReceiptMessage {}

    /** Asks which of {@code parts}, all of {@code shardId}, a forced recovery has lost. */
    @Tag(561)
    record ReceiptLookup(
            @Tag(1) long queryId,
            @Tag(2) int shardId,
            @Tag(3) List<TransactionPart> parts) implements ReceiptMessage {}

    /**
     * Answers a scan or a lookup.
     *
     * @param nextKey where a scan continues; null at its end, and after a lookup
     * @param watermarkMillis the shard has discarded the receipts of earlier attempts
     * @param lacksEarlyReceipts whether trades from before the format level of receipts may follow the watermark
     */
    @Tag(562)
    record ReceiptReply(
            @Tag(1) long queryId,
            @Tag(2) int shardId,
            @Tag(3) List<TransactionPart> parts,
            @Tag(4) byte @Nullable [] nextKey,
            @Tag(5) long watermarkMillis,
            @Tag(620) boolean lacksEarlyReceipts)
            implements ReceiptMessage {}

    /** Tells a primary that every member of every group was current {@code ageMillis} ago, so no forced recovery needs older receipts. */
    @Tag(563)
    record ReceiptExpiry(@Tag(1) long ageMillis) implements ReceiptMessage {}
}
