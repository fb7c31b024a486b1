package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.FormatRecord;
import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.file.ContinuityDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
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
    void epochContinuesIfTheRunningCoordinatorsOnlyLoseTheirConnections() throws Exception {
        long formerEpoch = startTenants().metadataEpoch;

        TestCandidate server = running.getFirst();
        stopCandidate(server);
        createAwait().until(() -> tenants.stream().allMatch(tenant -> tenant.contentsAtElection == null));
        startCandidate(server.settings);

        assertThat(awaitWriter().metadataEpoch)
                .as("the metadata epoch after the reconnection")
                .isEqualTo(formerEpoch);
    }

    @Test
    void continuityRecordsCarryTheEpochThroughARestartOfTwoCoordinatorsWithoutTheThird() throws Exception {
        TestCandidate former = startTenants();

        closeTenants().subList(0, 2).forEach(restarted -> tenants.add(new TestCandidate(restarted)));

        TestCandidate writer = awaitWriter();
        assertThat(writer.metadataEpoch).isEqualTo(former.metadataEpoch);
        assertThat(writer.uptimeId).isNotEqualTo(former.uptimeId);
    }

    /** Otherwise the other two would continue their epoch, although the first has acted in between. */
    @Test
    void electionOnMetadataFromBeforeTheUpgradeWaitsForASecondCoordinator() throws Exception {
        startTenants();
        List<ZooKeeperSettings> settings = closeTenants();
        try (CuratorFramework client = ZooKeeperClients.createClient(settings.getFirst())) {
            client.start();
            int formatLevel = FormatLevels.WRITE_WITNESSES - 1;
            client.setData()
                    .forPath(
                            ZooKeeperMetadataStore.FORMAT_PATH,
                            StoredMetadata.encodeEntry(new FormatRecord(formatLevel), formatLevel));
            client.setData()
                    .forPath(FencedSession.METADATA_PATH, FencedSession.EPOCH_CODEC.encodeRecord(new MetadataEpoch(7)));

            TestCandidate alone = new TestCandidate(settings.getFirst());
            tenants.add(alone);

            MetadataEpoch stored = createAwait()
                    .until(
                            () -> FencedSession.EPOCH_CODEC.decodeRecord(
                                    client.getData().forPath(FencedSession.METADATA_PATH)),
                            epoch -> epoch.id() != 7);
            assertThat(stored.request()).as("the request to the witnesses").isNotNull();
            assertThat(alone.metadataEpoch).isZero();
        }
        tenants.add(new TestCandidate(settings.get(1)));
        assertThat(awaitWriter().metadataEpoch).isNotEqualTo(7);
    }

    private List<ZooKeeperSettings> closeTenants() {
        List<ZooKeeperSettings> settings =
                tenants.stream().map(tenant -> tenant.settings).toList();
        stopTenants();
        tenants.clear();
        return settings;
    }

    @Test
    void lostWriteStartsAnEpochAlthoughEveryCoordinatorKeepsRunning() throws Exception {
        TestCandidate former = startTenants();
        long formerEpoch = former.metadataEpoch;
        try (CuratorFramework client = ZooKeeperClients.createClient(former.settings)) {
            client.start();
            byte[] oldContent = client.getData().forPath(FencedSession.METADATA_PATH);
            awaitWriter();

            client.setData().forPath(FencedSession.METADATA_PATH, oldContent);
        }

        assertThat(awaitWriter().metadataEpoch).isNotEqualTo(formerEpoch);
    }

    /** Until the rebooted coordinator is listed, the loss of another one starts an epoch. */
    @Test
    void rebootedCoordinatorIsListedWhileTheSessionOfItsPredecessorLasts() throws Exception {
        TestCandidate writer = startTenants();
        List<Long> formerIds = awaitWriteWitnesses(writer.settings, List.of());
        TestCandidate rebooted =
                tenants.stream().filter(tenant -> tenant != writer).findFirst().orElseThrow();
        try (CuratorFramework client = ZooKeeperClients.createClient(writer.settings)) {
            client.start();
            Map<String, byte[]> answersByPath = new HashMap<>();
            for (String name : client.getChildren().forPath(WitnessChannel.WITNESSES_PATH)) {
                String path = WitnessChannel.WITNESSES_PATH + "/" + name;
                answersByPath.put(path, client.getData().forPath(path));
            }
            rebooted.close();
            tenants.remove(rebooted);
            // A power loss would have left the answer.
            for (Map.Entry<String, byte[]> answer : answersByPath.entrySet()) {
                if (client.checkExists().forPath(answer.getKey()) == null) {
                    client.create().withMode(CreateMode.EPHEMERAL).forPath(answer.getKey(), answer.getValue());
                }
            }
            tenants.add(new TestCandidate(createTenantSettings(
                    rebooted.settings,
                    rebooted.settings.coordinatorAddresses(),
                    rebooted.settings.externalConnectString(),
                    "rebooted")));

            assertThat(awaitWriteWitnesses(writer.settings, formerIds)).containsAnyElementsOf(formerIds);
        }
    }

    /** Returns the elected tenant once it has listed all of them as write witnesses. */
    private TestCandidate startTenants() throws Exception {
        String connectString = startExternalEnsemble();
        // The ports of index 0 are those of the external server.
        List<ZooKeeperSettings> settings = IntStream.rangeClosed(1, TENANT_COUNT)
                .mapToObj(index -> createSettings(index, TENANT_COUNT + 1, connectString, null, null))
                .toList();
        List<String> addresses =
                settings.stream().map(ZooKeeperSettings::advertisedAddress).toList();
        for (ZooKeeperSettings own : settings) {
            tenants.add(new TestCandidate(createTenantSettings(own, addresses, connectString, "first")));
        }
        createAwait().until(() -> awaitWriter().writeFormatLevel(FormatLevels.WRITE_WITNESSES));
        awaitWriteWitnesses(settings.getFirst(), List.of());
        return awaitWriter();
    }

    private static ZooKeeperSettings createTenantSettings(
            ZooKeeperSettings own, List<String> addresses, String connectString, String bootName) {
        return new ZooKeeperSettings(
                own.dataDirectory(),
                HOST,
                own.listenPort(),
                own.advertisedAddress(),
                addresses,
                connectString,
                null,
                null,
                new ContinuityDirectory(own.dataDirectory().resolveSibling(bootName)));
    }

    private TestCandidate awaitWriter() {
        return createAwait().until(this::findWriter, Optional::isPresent).orElseThrow();
    }

    private Optional<TestCandidate> findWriter() throws Exception {
        for (TestCandidate tenant : tenants) {
            if (tenant.writeEntries(Map.of())) {
                return Optional.of(tenant);
            }
        }
        return Optional.empty();
    }
}
