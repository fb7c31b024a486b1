package io.shardgate.core.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.core.admin.AdminCommand.CheckTransactions;
import io.shardgate.core.admin.AdminResult.LostParts;
import io.shardgate.core.topology.ReceiptCursor;
import io.shardgate.core.topology.TransactionPart;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The result of {@link CheckTransactions} for all shards.
 *
 * @param lostParts in the order of their attempts' times
 * @param uncertainParts those that may be lost, in the same order
 * @param uncheckedShardIds unless this is empty, {@code lostParts} may be incomplete
 * @param watermarkMillis the attempts before this time were not checked
 * @param lacksEarlyReceipts whether trades from before the format level of receipts may follow the watermark
 */
public record TransactionCheck(
        List<TransactionPart> lostParts,
        List<TransactionPart> uncertainParts,
        List<Integer> uncheckedShardIds,
        long watermarkMillis,
        boolean lacksEarlyReceipts) {
    public static TransactionCheck checkAllShards(Function<CheckTransactions, LostParts> executor) {
        Map<String, TransactionPart> partsByName = new TreeMap<>();
        Set<Integer> uncheckedShardIds = new TreeSet<>();
        long watermarkMillis = 0;
        boolean lacksEarlyReceipts = false;
        Deque<ReceiptCursor> cursors =
                new ArrayDeque<>(executor.apply(new CheckTransactions(null)).nextCursors());
        while (!cursors.isEmpty()) {
            LostParts page = executor.apply(new CheckTransactions(cursors.removeFirst()));
            for (TransactionPart part : page.parts()) {
                partsByName.merge(
                        new String(part.attemptId(), ISO_8859_1) + new String(part.key(), ISO_8859_1),
                        part,
                        (first, second) -> first.isUncertain() ? second : first);
            }
            cursors.addAll(page.nextCursors());
            uncheckedShardIds.addAll(page.uncheckedShardIds());
            watermarkMillis = Math.max(watermarkMillis, page.watermarkMillis());
            lacksEarlyReceipts |= page.lacksEarlyReceipts();
        }
        return new TransactionCheck(
                partsByName.values().stream()
                        .filter(part -> !part.isUncertain())
                        .toList(),
                partsByName.values().stream()
                        .filter(TransactionPart::isUncertain)
                        .toList(),
                List.copyOf(uncheckedShardIds),
                watermarkMillis,
                lacksEarlyReceipts);
    }
}
