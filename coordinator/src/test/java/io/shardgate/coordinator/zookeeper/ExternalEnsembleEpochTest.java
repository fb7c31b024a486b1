package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ExternalEnsembleEpochTest extends EnsembleTestBase {
    private static final int TENANT_COUNT = 3;

    private final List<TestCandidate> tenants = new ArrayList<>();

    @AfterEach
    void stopTenants() {
        tenants.parallelStream().forEach(TestCandidate::close);
    }

    /**
     * The ensemble closes every connection, as at the loss of its leader, and loses no write. In a new epoch, a group that has lost its primary
     * too, or a follower during a rebuild, waits for an operator.
     */
    @Test
    @ExpectedFailure("the metadata epoch after the reconnection")
    void epochContinuesIfTheRunningCoordinatorsOnlyLoseTheirConnections() throws Exception {
        String connectString = startExternalEnsemble();
        // The ports of index 0 are those of the external server.
        for (int index = 1; index <= TENANT_COUNT; index++) {
            tenants.add(new TestCandidate(createSettings(index, TENANT_COUNT + 1, connectString, null, null)));
        }
        long formerEpoch = awaitWriter().metadataEpoch;

        TestCandidate server = running.getFirst();
        stopCandidate(server);
        createAwait().until(() -> tenants.stream().allMatch(tenant -> tenant.contentsAtElection == null));
        startCandidate(server.settings);

        assertThat(awaitWriter().metadataEpoch)
                .as("the metadata epoch after the reconnection")
                .isEqualTo(formerEpoch);
    }

    /** Returns the elected tenant once it has stored all candidates as witnesses. */
    private TestCandidate awaitWriter() {
        return createAwait().until(this::findWriter, Optional::isPresent).orElseThrow();
    }

    private Optional<TestCandidate> findWriter() throws Exception {
        for (TestCandidate tenant : tenants) {
            if (tenant.candidateIds.size() >= TENANT_COUNT && tenant.writeEntries(Map.of())) {
                return Optional.of(tenant);
            }
        }
        return Optional.empty();
    }
}
