package io.shardgate.commands.transaction;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.command.CommitDecision;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction on several slots of which a log entry applies one part.
 *
 * @param attemptId equal in all of its entries
 * @param otherKeys in the home's entry, a key of each participant; in a participant's entry, the home's key, and from format
 *     level 5 on one of each other participant
 */
public record LoggedTransaction(byte[] attemptId, boolean isHome, byte[] homeKey, List<byte[]> otherKeys) {
    /** A participant's entry changes no key if the transaction was aborted. */
    public static @Nullable LoggedTransaction findTransaction(List<RowChange> changes) {
        for (RowChange change : changes) {
            if (change.key()[0] == RowTables.TRANSACTIONS
                    && TransactionRows.mayMarkEffect(change)
                    && change.value().length > 0) {
                byte[] attemptId = TransactionRows.copyAttemptId(change.key());
                if (!TransactionRows.isDecision(change.key())) {
                    return new LoggedTransaction(
                            attemptId,
                            false,
                            change.value(),
                            Stream.concat(Stream.of(change.value()), Receipts.listPeerKeys(changes).stream())
                                    .toList());
                }
                CommitDecision decision = CommitDecision.decodeValue(change.value());
                return new LoggedTransaction(attemptId, true, decision.homeKey(), decision.listParticipantKeys());
            }
        }
        return null;
    }
}
