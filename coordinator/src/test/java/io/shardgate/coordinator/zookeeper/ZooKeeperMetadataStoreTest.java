package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.coordinator.zookeeper.ZooKeeperSettings.TlsKeys;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ZooKeeperServerMain;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ZooKeeperMetadataStoreTest extends EnsembleTestBase {
    @Test
    void firstStartWaitsForEveryMemberAndFailoverKeepsWrites() throws Exception {
        startMember(0, 3, null, null);
        startMember(1, 3, null, null);
        assertNobodyIsElected();
        startMember(2, 3, null, null);
        // One election must acknowledge all writes, because a new one would reload the set of existing keys.
        TestCandidate writer = runWrites(
                3,
                elected -> elected.writeEntries(Map.of(), "a", "b")
                        && elected.writeEntries(Map.of("a", "1", "b", "2"))
                        && elected.writeEntries(Map.of("a", "3"), "b", "absent")
                        && elected.writeEntries(Map.of()));

        stopCandidate(writer);

        assertThat(awaitElected(2).contentsAtElection).isEqualTo(Map.of("a", "3"));
    }

    @Test
    void wipedMemberFormsNoQuorumWithAnOutdatedMember() throws Exception {
        List<TestCandidate> members = startEnsemble(null, null);
        writeEntries(3, Map.of("term", "1"));
        stopCandidate(members.get(0));
        writeEntries(2, Map.of("term", "2"));
        stopCandidate(members.get(1));
        stopCandidate(members.get(2));

        startCandidate(members.get(0).settings);
        TestCandidate wiped = startMember(1, 3, null, null);
        assertNobodyIsElected();
        TestCandidate current = startCandidate(members.get(2).settings);
        assertThat(awaitElected(3).contentsAtElection).isEqualTo(Map.of("term", "2"));

        stopCandidate(current);
        stopCandidate(wiped);
        startCandidate(wiped.settings);
        assertThat(awaitElected(2).contentsAtElection).isEqualTo(Map.of("term", "2"));
    }

    @Test
    void memberWithEmptySnapshotFilesIsRestoredByTheOthers() throws Exception {
        List<TestCandidate> members = startEnsemble(null, null);
        writeEntries(3, Map.of("term", "1"));
        TestCandidate damaged = members.get(0);
        stopCandidate(damaged);
        Path databaseDirectory = damaged.settings.dataDirectory().resolve("zookeeper/version-2");
        try (var snapshotFiles = Files.newDirectoryStream(databaseDirectory, "snapshot.*")) {
            for (Path snapshotFile : snapshotFiles) {
                Files.write(snapshotFile, new byte[0]);
            }
        }

        startCandidate(damaged.settings);
        awaitElected(3);
        stopCandidate(members.get(1));
        awaitElected(2);

        assertThat(readLocalEntry(damaged.settings, "term")).isEqualTo("1");
        // The writer may still be elected. After this restart, both candidates have started after the write.
        stopCandidate(members.get(2));
        startCandidate(members.get(2).settings);
        assertThat(awaitElected(2).contentsAtElection).isEqualTo(Map.of("term", "1"));
        assertThat(databaseDirectory.getParent()).isDirectoryContaining("glob:**/quarantine-*");
    }

    @Test
    void laterSessionFencesWritesAndReadsOfAnEarlierOne() throws Exception {
        ZooKeeperSettings settings = startMember(0, 1, null, null).settings;
        awaitElected(1);
        try (CuratorFramework client = ZooKeeperClients.createClient(settings)) {
            client.start();
            String electionPath = client.create().withMode(CreateMode.EPHEMERAL).forPath("/candidate");
            ZooKeeper handle = client.getZookeeperClient().getZooKeeper();
            FencedSession earlier = new FencedSession(handle, ZooKeeperClients.getAcl(settings), electionPath);
            FencedSession later = new FencedSession(handle, ZooKeeperClients.getAcl(settings), electionPath);

            assertThatThrownBy(() -> earlier.writeEntries(Map.of("a", new byte[1]), List.of()))
                    .isInstanceOf(KeeperException.BadVersionException.class);
            assertThatThrownBy(() -> earlier.writeEntries(Map.of(), List.of()))
                    .isInstanceOf(KeeperException.BadVersionException.class);
            assertThat(later.readAll()).isEmpty();
            client.delete().forPath(electionPath);
            assertThatThrownBy(() -> later.writeEntries(Map.of(), List.of()))
                    .isInstanceOf(KeeperException.NoNodeException.class);
        }
    }

    @Test
    void ensembleWorksWithSecretAndTlsAndRefusesClientWithoutSecret() throws Exception {
        TlsKeys tls = createTlsKeys();
        startEnsemble("the cluster secret", tls);
        writeEntries(3, Map.of("a", "1"));

        try (CuratorFramework client = ZooKeeperClients.createClient(createSettings(0, 3, null, null, tls))) {
            client.start();
            client.blockUntilConnected();
            assertThatThrownBy(() -> client.getZookeeperClient().getZooKeeper().getChildren("/shardgate", false))
                    .isInstanceOf(KeeperException.class);
        }
    }

    @Test
    void ensembleWorksWithEd25519Keys() throws Exception {
        TlsKeys tls = createTlsKeys("Ed25519");
        // Only the first key of a file counts. The chain is no single path, as with a cross-signed certificate.
        startEnsemble(
                "the cluster secret",
                new TlsKeys(
                        tls.certificateChain().repeat(2),
                        tls.privateKey() + "-----BEGIN PRIVATE KEY-----\nAA==\n-----END PRIVATE KEY-----\n".repeat(2),
                        tls.trustedCertificates()));
        writeEntries(3, Map.of("a", "1"));
    }

    @Test
    void reportsADiskThatCannotCreateAFile() throws Exception {
        TestCandidate member = startMember(0, 1, null, null);
        awaitElected(1);
        var checkFile =
                EnsembleFile.getDirectory(member.settings.dataDirectory()).resolve("disk-check");
        createAwait().ignoreExceptions().until(() -> {
            Files.deleteIfExists(checkFile);
            return Files.exists(Files.createDirectories(checkFile.resolve("obstacle")));
        });

        createAwait()
                .untilAsserted(() -> assertThat(member.store.listProblems())
                        .singleElement()
                        .asString()
                        .contains("cannot write a file"));
    }

    @Test
    void existingEnsembleSurvivesAChangeOfTheClusterSecret() throws Exception {
        TestCandidate host = startMember(0, 1, null, null);
        awaitElected(1);
        try (CuratorFramework client = ZooKeeperClients.createClient(host.settings)) {
            client.start();
            client.create().forPath("/tenant");
        }
        ZooKeeperSettings former = createSettings(1, 3, HOST + ":" + (basePort + 2) + "/tenant", "former secret", null);
        try (TestCandidate tenant = new TestCandidate(former)) {
            createAwait().until(() -> tenant.writeEntries(Map.of("a", "1")));
        }
        ZooKeeperSettings other = createSettings(2, 3, former.externalConnectString(), "former secret", null);
        try (TestCandidate tenant = new TestCandidate(other)) {
            createAwait().until(() -> tenant.contentsAtElection != null);
            try (TestCandidate _ = new TestCandidate(replaceSecret(former, "mistyped secret"))) {
                createAwait().during(Duration.ofSeconds(2)).until(() -> tenant.writeEntries(Map.of("b", "2")));
            }
        }
        try (TestCandidate lone = new TestCandidate(replaceSecret(former, "mistyped secret"))) {
            createAwait()
                    .alias("no election with a lone secret")
                    .atMost(Duration.ofSeconds(20))
                    .during(Duration.ofSeconds(5))
                    .until(() -> lone.contentsAtElection == null);
        }
        try (TestCandidate first = new TestCandidate(replaceSecret(former, "new secret"));
                TestCandidate second = new TestCandidate(replaceSecret(other, "new secret"));
                CuratorFramework formerClient = ZooKeeperClients.createClient(former)) {
            createAwait()
                    .alias("election with the new secret")
                    .atMost(Duration.ofSeconds(10))
                    .until(() -> first.contentsAtElection != null || second.contentsAtElection != null);
            assertThat((first.contentsAtElection != null ? first : second).contentsAtElection)
                    .containsKeys("a", "b");
            formerClient.start();
            assertThatThrownBy(() -> formerClient.getData().forPath(FencedSession.METADATA_PATH + "/a"))
                    .isInstanceOf(KeeperException.NoAuthException.class);
        }
    }

    @Test
    void firstCoordinatorOfANewClusterCorrectsItsSecretAlone() throws Exception {
        ZooKeeperSettings mistyped = createSettings(1, 3, startExternalEnsemble(), "mistyped secret", null);
        for (ZooKeeperSettings settings : List.of(mistyped, replaceSecret(mistyped, "correct secret"))) {
            try (TestCandidate tenant = new TestCandidate(settings)) {
                createAwait().until(() -> tenant.writeEntries(Map.of("coordinators", "1")));
                createAwait()
                        .untilAsserted(
                                () -> assertThat(tenant.contentsAtElection).isNotNull());
            }
        }
    }

    /** The algorithm is constant in a JVM, so the server runs in another process. */
    @Test
    void secretChangesOnAServerWithAnotherDigestAlgorithm() throws Exception {
        Process server = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-Dzookeeper.DigestAuthenticationProvider.digestAlg=SHA-256",
                        "-Dzookeeper.admin.enableServer=false",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ZooKeeperServerMain.class.getName(),
                        Files.writeString(
                                        directory.resolve("zoo.cfg"),
                                        "clientPortAddress=%s\nclientPort=%d\ndataDir=%s\n"
                                                .formatted(HOST, basePort, directory.resolve("server")))
                                .toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
        try {
            ZooKeeperSettings former = createSettings(0, 1, HOST + ":" + basePort, "former secret", null);
            for (ZooKeeperSettings settings : List.of(former, replaceSecret(former, "new secret"))) {
                try (TestCandidate tenant = new TestCandidate(settings)) {
                    createAwait()
                            .untilAsserted(() -> assertThat(tenant.writeEntries(Map.of("a", "1")))
                                    .isTrue());
                }
            }
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    /** The certificate names only the advertised host. The peers connect back to the member with the lowest ID. */
    @Test
    void restartedMemberRejoinsWithTlsAtItsAdvertisedAddress() throws Exception {
        TlsKeys tls = createTlsKeys();
        String listenHost = "127.0.0.2";
        ZooKeeperSettings direct = createSettings(0, 3, null, "secret", tls);
        int listenPort = basePort + 3 * PORTS_PER_MEMBER;
        ZooKeeperSettings proxied = new ZooKeeperSettings(
                direct.dataDirectory(),
                listenHost,
                listenPort,
                direct.advertisedAddress(),
                direct.coordinatorAddresses(),
                null,
                "secret",
                tls);
        try (PartitionProxy proxy = new PartitionProxy()) {
            for (int portOffset = 3; portOffset < PORTS_PER_MEMBER; portOffset++) {
                proxy.forwardPort(basePort + portOffset, listenHost, listenPort + portOffset);
            }
            TestCandidate first = startCandidate(proxied);
            startMember(1, 3, "secret", tls);
            startMember(2, 3, "secret", tls);
            awaitElected(3);
            stopCandidate(first);
            writeEntries(2, Map.of("a", "1"));

            startCandidate(proxied);

            awaitElected(3);
            assertThat(readLocalEntry(proxied, "a")).isEqualTo("1");
        }
    }

    @Test
    void secretChangesBesideAnEmptiedCoordinator() throws Exception {
        ZooKeeperSettings former = createSettings(1, 3, startExternalEnsemble(), "former secret", null);
        try (TestCandidate tenant = new TestCandidate(former)) {
            createAwait().until(() -> tenant.writeEntries(Map.of("a", "1")));
        }
        try (TestCandidate kept = new TestCandidate(replaceSecret(former, "new secret"));
                TestCandidate emptied =
                        new TestCandidate(createSettings(2, 3, former.externalConnectString(), "new secret", null))) {
            assertThatCode(() -> createAwait()
                            .atMost(Duration.ofSeconds(10))
                            .until(() -> kept.contentsAtElection != null || emptied.contentsAtElection != null))
                    .as("the election with the new secret")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void emptiedCoordinatorVotesOnlyForItsOwnSecret() throws Exception {
        ZooKeeperSettings former = createSettings(1, 3, startExternalEnsemble(), "former secret", null);
        try (TestCandidate tenant = new TestCandidate(former)) {
            createAwait().until(() -> tenant.writeEntries(Map.of("a", "1")));
        }
        try (TestCandidate kept = new TestCandidate(replaceSecret(former, "mistyped secret"));
                TestCandidate emptied =
                        new TestCandidate(createSettings(2, 3, former.externalConnectString(), "new secret", null))) {
            createAwait()
                    .during(Duration.ofSeconds(5))
                    .until(() -> kept.contentsAtElection == null && emptied.contentsAtElection == null);
            kept.store.close();
            try (TestCandidate corrected = new TestCandidate(replaceSecret(former, "new secret"))) {
                createAwait().until(() -> corrected.candidateIds.size() == 2 || emptied.candidateIds.size() == 2);
            }
            createAwait()
                    .untilAsserted(() -> assertThat(emptied.contentsAtElection).isEqualTo(Map.of("a", "1")));
        }
    }

    /** Returns its connect string. */
    private static ZooKeeperSettings replaceSecret(ZooKeeperSettings former, String clusterSecret) {
        return new ZooKeeperSettings(
                former.dataDirectory(),
                HOST,
                former.listenPort(),
                former.advertisedAddress(),
                former.coordinatorAddresses(),
                former.externalConnectString(),
                clusterSecret,
                null);
    }

    @Test
    void existingEnsembleHidesMetadataFromOtherClients() throws Exception {
        TestCandidate host = startMember(0, 1, null, null);
        awaitElected(1);
        try (CuratorFramework client = ZooKeeperClients.createClient(host.settings)) {
            client.start();
            client.create().forPath("/tenant");
            String connectString = HOST + ":" + (basePort + 2) + "/tenant";
            try (TestCandidate tenant = new TestCandidate(createSettings(1, 3, connectString, "secret", null))) {
                createAwait().until(() -> tenant.writeEntries(Map.of("a", "1")));

                assertThatThrownBy(() -> client.getData().forPath("/tenant/shardgate/metadata/a"))
                        .isInstanceOf(KeeperException.NoAuthException.class);
            }
        }
    }

    @Test
    void portInUseStopsTheStoreAndNamesThePort() throws Exception {
        try (ServerSocket occupied = new ServerSocket(basePort + 2, 1, InetAddress.getLoopbackAddress())) {
            TestCandidate candidate = startMember(0, 1, null, null);
            createAwait().until(() -> candidate.failure != null);
            assertThat(candidate.failure).hasMessageContaining(String.valueOf(occupied.getLocalPort()));
        }
    }
}
