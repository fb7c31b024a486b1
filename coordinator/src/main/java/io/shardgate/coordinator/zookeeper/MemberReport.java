package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * A coordinator's answer to a {@link HistoryProbe}.
 *
 * @param joinId random while the process has an empty directory and waits for a position; otherwise 0
 * @param diskDelayMillis see {@link DiskWatchdog#getDelayMillis}
 * @param decidedEnsemble the newest list that is known to have committed, which the server may not use yet
 * @param callerAddresses the coordinators that probe this one. A new one need not know the elected one's address
 * @param witnessId see {@link io.shardgate.coordinator.metadata.RestartWitness}; 0 from release 0.2.0
 * @param processWitnessId the same for {@link io.shardgate.coordinator.metadata.QuorumUptime}; 0 from an earlier release
 */
record MemberReport(
        @Tag(1) String nodeId,
        @Tag(2) String address,
        @Tag(3) Ensemble ensemble,
        @Tag(4) MemberHistory history,
        @Tag(5) long joinId,
        @Tag(6) long diskDelayMillis,
        @Tag(7) Ensemble decidedEnsemble,
        @Tag(8) List<String> callerAddresses,
        @Tag(72) long witnessId,
        @Tag(920) long processWitnessId) {
    static final RecordCodec<MemberReport> CODEC = new RecordCodec<>(MemberReport.class);

    boolean isWaitingToJoin() {
        return joinId != 0;
    }

    Ensemble.Position getRequestedPosition() {
        return new Ensemble.Position(address, joinId);
    }
}
