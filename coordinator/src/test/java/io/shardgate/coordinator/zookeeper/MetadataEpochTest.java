package io.shardgate.coordinator.zookeeper;

import static io.shardgate.coordinator.zookeeper.FencedSession.METADATA_PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    }

    @Test
    void answerOfASlowMemberContinuesTheEpoch() throws Exception {
        MetadataEpoch stored = new MetadataEpoch(7, List.of(1L, 2L, 3L));
        Map<String, Long> ids = Map.of("own", 1L, "slow", 2L);
        EpochWitnesses witnesses = new EpochWitnesses(
                () -> ids,
                (address, callback) -> CompletableFuture.delayedExecutor(
                                address.equals("slow") ? 1_500 : 0, TimeUnit.MILLISECONDS)
                        .execute(() -> callback.accept(ids.get(address))));

        assertThat(witnesses.selectEpochId(stored, 2)).isEqualTo(7);
    }

    @Test
    void connectedCandidateContinuesTheEpochOfAnExternalZooKeeperAndALaterOneDoesNot() throws Exception {
        String connectString = startExternalEnsemble();
        // A stall of this JVM ends the connection, and with it the epoch.
        createAwait().pollInSameThread().untilAsserted(() -> assertOnlyConnectedCandidateContinuesEpoch(connectString));
    }

    @Test
    void reconnectedSessionIsNoWitness() throws Exception {
        try (CuratorFramework client =
                ZooKeeperClients.createClient(createSettings(1, 3, startExternalEnsemble(), null, null))) {
            client.start();
            MetadataEpoch stored = new MetadataEpoch(7, List.of(ConnectionWitness.computeWitnessId("candidate")));
            ConnectionWitness witness = new ConnectionWitness();
            Callable<Long> election = () -> witness.createEpochWitnesses(
                            client.getZookeeperClient().getZooKeeper(), "/candidate", () -> Set.of("candidate"))
                    .selectEpochId(stored, 1);
            createAwait().until(() -> {
                witness.watchConnection(client.getZookeeperClient().getZooKeeper());
                return election.call() == 7;
            });

            client.getZookeeperClient().getZooKeeper().getTestable().closeSocket();

            assertThat(election.call()).isNotEqualTo(7);
            client.checkExists().forPath("/candidate");
            assertThat(election.call()).isNotEqualTo(7);
        }
    }

    private void assertOnlyConnectedCandidateContinuesEpoch(String connectString) throws Exception {
        long formerEpoch;
        try (TestCandidate first = new TestCandidate(createSettings(1, 3, connectString, null, null));
                TestCandidate second = new TestCandidate(createSettings(2, 3, connectString, null, null))) {
            createAwait().until(() -> first.candidateIds.size() == 2 || second.candidateIds.size() == 2);
            createAwait().until(() -> first.writeEntries(Map.of()) || second.writeEntries(Map.of()));
            TestCandidate elected = first.contentsAtElection != null ? first : second;
            TestCandidate successor = elected.equals(first) ? second : first;
            formerEpoch = elected.metadataEpoch;

            elected.close();

            createAwait().until(() -> successor.writeEntries(Map.of()));
            assertThat(successor.metadataEpoch).isEqualTo(formerEpoch);
        }

        try (TestCandidate later = new TestCandidate(createSettings(1, 3, connectString, null, null))) {
            createAwait().until(() -> later.writeEntries(Map.of()));
            assertThat(later.metadataEpoch).isNotEqualTo(formerEpoch);
        }
    }

    @Test
    void restartOfAnExternalZooKeeperStartsAnEpoch() throws Exception {
        try (TestCandidate tenant = new TestCandidate(createSettings(1, 3, startExternalEnsemble(), null, null))) {
            createAwait().until(() -> tenant.writeEntries(Map.of()));
            long formerEpoch = tenant.metadataEpoch;

            TestCandidate server = running.getFirst();
            stopCandidate(server);
            createAwait().until(() -> tenant.contentsAtElection == null);
            startCandidate(server.settings);

            createAwait().until(() -> tenant.writeEntries(Map.of()));
            assertThat(tenant.metadataEpoch).isNotEqualTo(formerEpoch);
        }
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
}
