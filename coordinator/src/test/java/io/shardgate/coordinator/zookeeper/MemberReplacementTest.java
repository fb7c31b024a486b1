package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.admin.AdminResult;
import io.shardgate.transport.Ports;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.security.sasl.SaslException;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Replacements keep the metadata and one quorum, whichever processes stop, return or belong to a copy. */
@Tag("slow")
class MemberReplacementTest extends EnsembleTestBase {
    private static final Map<String, String> CONTENTS = Map.of("term", "1");
    private static final int ELECTION_PORT_OFFSET = 4;

    private List<TestCandidate> members;

    @BeforeEach
    void startMembers() throws Exception {
        members = startEnsemble(null, null);
        writeEntries(3, CONTENTS);
    }

    @Test
    void replacementThatOnlyCommittedIsCompletedAfterARestartOfAll() throws Exception {
        Ensemble successor = commitSuccessor();
        List.copyOf(running).forEach(this::stopCandidate);

        TestCandidate replaced = startCandidate(members.get(0).settings);
        startCandidate(members.get(1).settings);
        startCandidate(members.get(2).settings);

        awaitRefusal(replaced, "was replaced");
        TestCandidate elected = awaitElected(2);
        assertThat(elected.store.listCoordinatorAddresses()).isEqualTo(successor.listAddresses());
        // The new process has restarted too, so the list does not have its joinId.
        ZooKeeperSettings newMember = startCandidate(createMemberSettings("new", 3, 1, 2)).settings;
        assertThat(awaitElected(3).contentsAtElection).isEqualTo(CONTENTS);
        assertThat(readLocalEntry(newMember, "term")).isEqualTo("1");
    }

    @Test
    void replacementThatOneMemberStoredReachesTheOther() throws Exception {
        Ensemble successor = commitSuccessor();
        List.copyOf(running).forEach(this::stopCandidate);
        EnsembleFile.writeEnsemble(members.get(1).settings.dataDirectory(), successor);

        startCandidate(members.get(1).settings);
        TestCandidate outdated = startCandidate(members.get(2).settings);

        assertThat(awaitElected(2).contentsAtElection).isEqualTo(CONTENTS);
        assertThat(outdated.store.listCoordinatorAddresses()).isEqualTo(successor.listAddresses());
    }

    @Test
    void serversWithDifferentListsFormNoQuorum() throws Exception {
        Ensemble successor = commitSuccessor();
        List.copyOf(running).forEach(this::stopCandidate);

        try (EmbeddedZooKeeper replaced = startServer(0, EnsembleFile.readEnsemble(members.get(0).settings));
                EmbeddedZooKeeper current = startServer(1, successor)) {
            createAwait()
                    .during(Duration.ofSeconds(3))
                    .atMost(Duration.ofSeconds(15))
                    .until(() -> !current.readHistory().hasJoinedQuorum());
            try (EmbeddedZooKeeper _ = startServer(2, successor)) {
                createAwait().until(() -> current.readHistory().hasJoinedQuorum());
                // The replaced server needs time to find the new leader, which must refuse it too.
                createAwait()
                        .during(Duration.ofSeconds(3))
                        .atMost(Duration.ofSeconds(15))
                        .until(() -> !replaced.readHistory().hasJoinedQuorum());
            }
        }
    }

    @Test
    void electionPortAuthenticatesOnlyAPeerWithTheSameList() throws Exception {
        Ensemble current = EnsembleFile.readEnsemble(members.get(1).settings);
        Ensemble successor =
                current.replaceMember(getAddress(0), new Ensemble.Position(getAddress(3), 7), current.metadataId());
        List.copyOf(running).forEach(this::stopCandidate);

        try (EmbeddedZooKeeper _ = startServer(1, successor)) {
            authenticatePeer(1, successor);
            assertThatThrownBy(() -> authenticatePeer(1, current)).isInstanceOf(SaslException.class);
        }
    }

    @Test
    void formerDirectoryIsRefusedOnceAnEmptyOneHasTakenItsAddress() {
        stopCandidate(members.get(0));
        TestCandidate successor = startMember(0, 3, null, null);
        awaitElected(3);
        stopCandidate(successor);

        awaitRefusal(startCandidate(members.get(0).settings), "was replaced");
    }

    @Test
    void onlyTheMemberThatIsDownCanBeReplacedAndACopyMustAdopt() throws Exception {
        stopCandidate(members.get(0));
        ZooKeeperMetadataStore store = awaitElected(2).store;
        startCandidate(createMemberSettings("new", 3, 1, 2));
        createAwait()
                .untilAsserted(() -> assertThat(store.requestReplacement(getAddress(1), getAddress(3))
                                .toString())
                        .contains("no quorum without"));
        createAwait()
                .untilAsserted(() -> assertThat(store.requestReplacement(getAddress(0), getAddress(1)))
                        .isInstanceOf(AdminResult.Failed.class));

        createAwait().until(() -> {
            listElected().forEach(elected -> elected.store.requestReplacement(getAddress(0), getAddress(3)));
            return store.listCoordinatorAddresses().contains(getAddress(3));
        });
        assertThat(awaitElected(3).contentsAtElection).isEqualTo(CONTENTS);

        // The copy has the retired address.
        stopCandidate(running.getLast());
        ZooKeeperSettings copySettings = createMemberSettings("new", 0);
        awaitRefusal(startCandidate(copySettings), "--adopt-coordinators");
        EnsembleFile.deleteFile(copySettings.dataDirectory());
        try (TestCandidate copy = new TestCandidate(copySettings)) {
            createAwait().until(() -> copy.writeEntries(Map.of("term", "of the copy")));
            awaitElected(2);
            assertThat(readLocalEntry(members.get(1).settings, "term")).isEqualTo("1");
        }
    }

    /** Stores the decision to replace member 0, as an elected coordinator does that is killed directly afterwards. */
    private Ensemble commitSuccessor() throws Exception {
        try (CuratorFramework client = ZooKeeperClients.createClient(members.get(1).settings)) {
            client.start();
            long metadataId =
                    client.checkExists().forPath(FencedSession.METADATA_PATH).getCtime();
            Ensemble successor = EnsembleFile.readEnsemble(members.get(1).settings)
                    .replaceMember(getAddress(0), new Ensemble.Position(getAddress(3), 7), metadataId);
            client.create()
                    .forPath(
                            FencedSession.METADATA_PATH + "/" + MemberReplacer.ENTRY_KEY,
                            Ensemble.CODEC.encodeRecord(successor));
            // The elected candidate stops last, so that no other is elected and completes the replacement.
            running.sort(Comparator.comparing(candidate -> candidate.contentsAtElection != null));
            return successor;
        }
    }

    private EmbeddedZooKeeper startServer(int index, Ensemble ensemble) throws IOException {
        ZooKeeperSettings settings = members.get(index).settings;
        DatabaseRecovery recovery = new DatabaseRecovery(EnsembleFile.getDirectory(settings.dataDirectory()));
        return new EmbeddedZooKeeper(
                settings, ensemble, recovery.recoverDatabase().progress());
    }

    /** Connects to member {@code index} as the first server of {@code ensemble}. */
    private void authenticatePeer(int index, Ensemble ensemble) throws IOException {
        int port = members.get(index).settings.listenPort() + ELECTION_PORT_OFFSET;
        // ZooKeeper binds this port on another thread.
        createAwait().until(() -> Ports.isListening(port));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            new DataOutputStream(socket.getOutputStream()).writeLong(1);
            new SaslQuorumAuthLearner(
                            true,
                            QuorumAuth.QUORUM_KERBEROS_SERVICE_PRINCIPAL_DEFAULT_VALUE,
                            ZooKeeperSecurity.QUORUM_LEARNER_PREFIX + ensemble.formatIdentity())
                    .authenticate(socket, HOST);
        }
    }

    private void awaitRefusal(TestCandidate candidate, String expectedText) {
        createAwait().until(() -> candidate.failure != null);
        assertThat(candidate.failure).hasMessageContaining(expectedText);
        stopCandidate(candidate);
    }

    /** The first of {@code indexes} is the member's own. */
    private ZooKeeperSettings createMemberSettings(String directoryName, int... indexes) {
        return new ZooKeeperSettings(
                directory.resolve(directoryName),
                HOST,
                basePort + indexes[0] * PORTS_PER_MEMBER,
                getAddress(indexes[0]),
                IntStream.of(indexes).mapToObj(this::getAddress).toList(),
                null,
                null,
                null);
    }

    private String getAddress(int index) {
        return HOST + ":" + (basePort + index * PORTS_PER_MEMBER);
    }
}
