package io.shardgate.coordinator.zookeeper;

import static io.shardgate.coordinator.zookeeper.FencedSession.METADATA_PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.codec.FormatLevels;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MetadataEpochTest extends EnsembleTestBase {
    @Test
    void epochContinuesThroughSuccessiveRestartsOfTheElectedMember() throws Exception {
        ZooKeeperSettings settings = startEnsemble(null, null).getFirst().settings;
        runWrites(3, elected -> elected.writeFormatLevel(FormatLevels.WRITE_WITNESSES));
        awaitWriteWitnesses(settings, List.of());
        for (int round = 0; round < 2; round++) {
            TestCandidate elected = awaitElected(3);
            stopCandidate(elected);

            assertThat(awaitElected(2).metadataEpoch).isEqualTo(elected.metadataEpoch);

            startCandidate(elected.settings);
        }
    }

    @Test
    void eachElectionOfASingleCoordinatorStartsAnEpoch() throws Exception {
        startMember(0, 1, null, null);
        TestCandidate former = runWrites(1, elected -> elected.writeFormatLevel(FormatLevels.WRITE_WITNESSES));

        stopCandidate(former);
        startCandidate(former.settings);

        assertThat(awaitElected(1).metadataEpoch).isNotIn(0L, former.metadataEpoch);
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
