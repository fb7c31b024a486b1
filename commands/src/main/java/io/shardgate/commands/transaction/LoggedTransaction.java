package io.shardgate.commands.transaction;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.command.CommitDecision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transaction on several slots of which a log entry applies one part.
 *
 * @param attemptId equal in all of its entries
 * @param otherKeys in the home's entry, a key of each participant; in a participant's entry, the home's key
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
                    return new LoggedTransaction(attemptId, false, change.value(), List.of(change.value()));
                }
                CommitDecision decision = CommitDecision.decodeValue(change.value());
                return new LoggedTransaction(attemptId, true, decision.homeKey(), decision.listParticipantKeys());
            }
        }
        return null;
    }
}
