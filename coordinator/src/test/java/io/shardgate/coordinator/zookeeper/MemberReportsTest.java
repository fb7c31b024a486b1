package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.RestartWitness;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A member that answers late or with a failure must still count as a witness of the epoch. */
class MemberReportsTest extends EnsembleTestBase {
    private static final long PEER_WITNESS_ID = 7;

    @Test
    void lastReportOfAPeerOutlastsFailedQueries() throws IOException {
        try (MemberReports reports = createReports(3)) {
            try (HistoryProbe _ = startPeer(() -> {})) {
                createAwait().until(() -> !reports.listLastReports().isEmpty());
            }

            createAwait().until(() -> reports.listReports(Long.MAX_VALUE).isEmpty());

            assertThat(reports.listLastReports())
                    .extracting(MemberReport::witnessId)
                    .containsExactly(PEER_WITNESS_ID);
        }
    }

    @Test
    void failedQueryOfAWitnessIdIsRepeated() throws IOException {
        AtomicBoolean hasFailed = new AtomicBoolean();
        Runnable firstFailure = () -> {
            if (!hasFailed.getAndSet(true)) {
                throw new IllegalStateException("injected failure of the first answer");
            }
        };
        // A member without peers in its list sends no periodic query that could take the failure.
        try (MemberReports reports = createReports(1);
                HistoryProbe _ = startPeer(firstFailure)) {
            CompletableFuture<Long> witnessId = new CompletableFuture<>();

            reports.queryWitnessId(createSettings(1).advertisedAddress(), MemberReport::witnessId, witnessId::complete);

            assertThat(witnessId.join()).isEqualTo(PEER_WITNESS_ID);
            assertThat(hasFailed).isTrue();
        }
    }

    private MemberReports createReports(int memberCount) throws IOException {
        ZooKeeperSettings settings = createSettings(0, memberCount, null, null, null);
        RestartWitness witness = new RestartWitness(() -> 1, RestartWitness.State.createInitial(() -> 1), _ -> {});
        return new MemberReports(settings, witness, () -> createReport(settings, 1));
    }

    private HistoryProbe startPeer(Runnable probeListener) throws IOException {
        ZooKeeperSettings settings = createSettings(1);
        return new HistoryProbe(
                settings, 1, () -> createReport(settings, PEER_WITNESS_ID), (_, _) -> probeListener.run());
    }

    private ZooKeeperSettings createSettings(int index) {
        return createSettings(index, 3, null, null, null);
    }

    private static MemberReport createReport(ZooKeeperSettings settings, long witnessId) {
        Ensemble ensemble = Ensemble.createInitial(settings.coordinatorAddresses());
        return new MemberReport(
                "node",
                settings.advertisedAddress(),
                ensemble,
                MemberHistory.EMPTY,
                0,
                0,
                ensemble,
                List.of(),
                witnessId,
                0);
    }
}
