package io.shardgate.coordinator.zookeeper;

import static io.shardgate.coordinator.zookeeper.FencedSession.METADATA_PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.core.codec.RecordCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.Test;

class MetadataEpochTest extends EnsembleTestBase {
    @Test
    void epochContinuesThroughSuccessiveRestartsOfTheElectedMember() throws Exception {
        startEnsemble(null, null);
        for (int round = 0; round < 2; round++) {
            TestCandidate elected = awaitStoredWitnesses();
            stopCandidate(elected);

            assertThat(awaitElected(2).metadataEpoch).isEqualTo(elected.metadataEpoch);

            startCandidate(elected.settings);
        }
    }

    @Test
    void restartOfTwoMembersStartsAnEpoch() throws Exception {
        List<TestCandidate> restarted = startEnsemble(null, null).subList(0, 2);
        long formerEpoch = awaitStoredWitnesses().metadataEpoch;

        restarted.forEach(this::stopCandidate);
        createAwait().until(() -> listElected().isEmpty());
        restarted.forEach(member -> startCandidate(member.settings));

        assertThat(awaitElected(3).metadataEpoch).isNotEqualTo(formerEpoch);
    }

    @Test
    void restartOfOneMemberAfterTheLastWriteStartsAnEpoch() throws Exception {
        try (PartitionProxy quorumProxy = new PartitionProxy();
                PartitionProxy probeProxy = new PartitionProxy()) {
            for (int index = 0; index < 3; index++) {
                startBehindProxies(index, quorumProxy, probeProxy);
            }
            long formerEpoch = awaitStoredWitnesses().metadataEpoch;
            quorumProxy.beginPartition();
            createAwait().until(() -> listElected().isEmpty());
            TestCandidate stopped = running.getFirst();
            stopCandidate(stopped);
            TestCandidate restarted = startCandidate(stopped.settings);
            createAwait()
                    .until(() -> restarted.store.getSupervisor().listReports().size() > 1);

            quorumProxy.endPartition();

            assertThat(awaitElected(3).metadataEpoch).isNotEqualTo(formerEpoch);
        }
    }

    @Test
    void reportFromBeforeTheReadDoesNotContinueAnEpoch() throws Exception {
        MetadataEpoch stored = new MetadataEpoch(7, List.of(1L, 2L, 3L));
        Map<String, Long> recentIds = Map.of("first", 1L, "second", 2L);
        Map<String, Long> currentIds = new HashMap<>(recentIds);
        EpochWitnesses witnesses =
                new EpochWitnesses(() -> recentIds, (address, callback) -> callback.accept(currentIds.get(address)));
        assertThat(witnesses.selectEpochId(stored, 2)).isEqualTo(7);

        currentIds.put("second", 4L);

        assertThat(witnesses.selectEpochId(stored, 2)).isNotEqualTo(7);
        assertThat(EpochWitnesses.NONE.selectEpochId(stored, 1)).isNotEqualTo(7);
    }

    @Test
    void sessionCannotWriteToAStoreThatLacksItsLastWrite() throws Exception {
        ZooKeeperSettings settings = startMember(0, 1, null, null).settings;
        awaitElected(1);
        try (CuratorFramework client = ZooKeeperClients.createClient(settings)) {
            client.start();
            String electionPath = client.create().forPath("/candidate");
            Callable<FencedSession> sessionFactory = () -> new FencedSession(
                    client.getZookeeperClient().getZooKeeper(), ZooKeeperClients.getAcl(settings), electionPath);
            client.delete().forPath(METADATA_PATH);
            FencedSession session = sessionFactory.call();
            session.writeEntries(Map.of(), List.of());

            // This leaves the version that the parent node had before that write.
            client.delete().forPath(METADATA_PATH);
            client.create().forPath(METADATA_PATH, new byte[0]);
            client.setData().forPath(METADATA_PATH, new byte[0]);
            assertThatThrownBy(() -> session.writeEntries(Map.of(), List.of()))
                    .isInstanceOf(KeeperException.BadVersionException.class);

            // The fence of another session reaches the version that the first one expects.
            sessionFactory.call();
            assertThatThrownBy(() -> session.writeEntries(Map.of(), List.of()))
                    .isInstanceOf(KeeperException.NoNodeException.class);
        }
    }

    /** Returns the elected member once it has stored the current witness IDs of all three. */
    private TestCandidate awaitStoredWitnesses() throws Exception {
        try (CuratorFramework client = ZooKeeperClients.createClient(awaitElected(3).settings)) {
            client.start();
            createAwait()
                    .ignoreExceptions()
                    .during(Duration.ofMillis(500))
                    .untilAsserted(() -> assertThat(new RecordCodec<>(MetadataEpoch.class)
                                    .decodeRecord(client.getData().forPath(METADATA_PATH))
                                    .witnessIds())
                            .containsExactlyInAnyOrderElementsOf(running.stream()
                                    .map(member -> member.store
                                            .getSupervisor()
                                            .getRecentWitnessIds()
                                            .get(member.settings.advertisedAddress()))
                                    .toList()));
        }
        return awaitElected(3);
    }
}
