package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * A coordinator's answer to a {@link HistoryProbe}. Release 0.4.0 also sends the tags 72 and 920.
 *
 * @param joinId random while the process has an empty directory and waits for a position; otherwise 0
 * @param diskDelayMillis see {@link DiskWatchdog#getDelayMillis}
 * @param decidedEnsemble the newest list that is known to have committed, which the server may not use yet
 * @param callerAddresses the coordinators that probe this one. A new one need not know the elected one's address
 */
record MemberReport(
        @Tag(1) String nodeId,
        @Tag(2) String address,
        @Tag(3) Ensemble ensemble,
        @Tag(4) MemberHistory history,
        @Tag(5) long joinId,
        @Tag(6) long diskDelayMillis,
        @Tag(7) Ensemble decidedEnsemble,
        @Tag(8) List<String> callerAddresses) {
    static final RecordCodec<MemberReport> CODEC = new RecordCodec<>(MemberReport.class);

    boolean isWaitingToJoin() {
        return joinId != 0;
    }

    Ensemble.Position getRequestedPosition() {
        return new Ensemble.Position(address, joinId);
    }
}
