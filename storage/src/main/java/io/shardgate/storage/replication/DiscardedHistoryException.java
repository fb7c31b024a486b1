package io.shardgate.storage.replication;

import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.RecoveryPoint;
import java.util.List;

/** The member holds log entries that a forced recovery did not keep. The process stops, and leaves its files as they are. */
public final class DiscardedHistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private DiscardedHistoryException(RecoveryPoint recovery, LogPosition logEnd) {
        super("the forced recovery of term=" + recovery.term() + " kept the log up to " + recovery.keptEnd()
                + ", but this member's log ends at " + logEnd
                + ". Its data directory may hold the only copy of acknowledged writes, so it is left as it is. Move it to a safe location, "
                + "and start the node with an empty data directory");
    }

    /** Throws if the first of {@code recoveries} that the log has missed kept a less advanced log. */
    static void checkLogIsKept(List<RecoveryPoint> recoveries, LogPosition logEnd) {
        RecoveryPoint missed = recoveries.stream()
                .filter(recovery -> recovery.term() > logEnd.term())
                .findFirst()
                .orElse(null);
        if (missed != null && logEnd.compareTo(missed.keptEnd()) > 0) {
            throw new DiscardedHistoryException(missed, logEnd);
        }
    }
}
