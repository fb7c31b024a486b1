package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.coordinator.zookeeper.ZooKeeperSettings.TlsKeys;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts and stops the members of an embedded ensemble. */
abstract class EnsembleTestBase {
    static final String HOST = "127.0.0.1";
    static final int PORTS_PER_MEMBER = 6;
    static final int MAX_WRITE_ATTEMPT_COUNT = 3;

    @TempDir
    Path directory;

    final List<TestCandidate> running = new ArrayList<>();
    final int basePort = Ports.reserveRange(6 * PORTS_PER_MEMBER);
    int directoryCount;

    @AfterEach
    void stopAll() {
        running.parallelStream().forEach(TestCandidate::close);
        Ports.releaseRange(basePort);
    }

    List<TestCandidate> startEnsemble(String secret, TlsKeys tls) {
        return IntStream.range(0, 3)
                .mapToObj(index -> startMember(index, 3, secret, tls))
                .toList();
    }

    String startExternalEnsemble() throws Exception {
        TestCandidate host = startMember(0, 1, null, null);
        awaitElected(1);
        try (CuratorFramework client = ZooKeeperClients.createClient(host.settings)) {
            client.start();
            client.create().forPath("/tenant");
        }
        return HOST + ":" + (basePort + 2) + "/tenant";
    }

    /** Starts a member with an empty data directory. */
    TestCandidate startMember(int index, int memberCount, String secret, TlsKeys tls) {
        return startCandidate(createSettings(index, memberCount, null, secret, tls));
    }

    ZooKeeperSettings createSettings(int index, int memberCount, String external, String secret, TlsKeys tls) {
        List<String> addresses = IntStream.range(0, memberCount)
                .mapToObj(i -> HOST + ":" + (basePort + i * PORTS_PER_MEMBER))
                .toList();
        Path dataDirectory = directory.resolve("data-" + directoryCount++);
        int port = basePort + index * PORTS_PER_MEMBER;
        return new ZooKeeperSettings(dataDirectory, HOST, port, addresses.get(index), addresses, external, secret, tls);
    }

    TestCandidate startCandidate(ZooKeeperSettings settings) {
        running.add(new TestCandidate(settings));
        return running.getLast();
    }

    /** Starts one of three members, which the others reach only through these proxies. */
    void startBehindProxies(int index, PartitionProxy quorumProxy, PartitionProxy probeProxy) throws IOException {
        ZooKeeperSettings direct = createSettings(index, 3, null, null, null);
        int listenPort = direct.listenPort() + 3 * PORTS_PER_MEMBER;
        for (int portOffset = 3; portOffset < PORTS_PER_MEMBER; portOffset++) {
            PartitionProxy proxy = portOffset == PORTS_PER_MEMBER - 1 ? probeProxy : quorumProxy;
            proxy.forwardPort(direct.listenPort() + portOffset, listenPort + portOffset);
        }
        startCandidate(new ZooKeeperSettings(
                direct.dataDirectory(),
                HOST,
                listenPort,
                direct.advertisedAddress(),
                direct.coordinatorAddresses(),
                null,
                null,
                null));
    }

    void stopCandidate(TestCandidate candidate) {
        candidate.close();
        running.remove(candidate);
    }

    /** Waits until one candidate has stayed elected, with every session connected, for longer than a reconnect. */
    TestCandidate awaitElected(int candidateCount) {
        createAwait().during(Duration.ofMillis(500)).untilAsserted(() -> {
            assertThat(running)
                    .allSatisfy(candidate -> assertThat(candidate.failure).isNull());
            assertThat(running).allMatch(candidate -> candidate.store.isConnected());
            assertThat(listElected()).hasSize(1);
            assertThat(listElected().getFirst().candidateIds).hasSize(candidateCount);
        });
        return listElected().getFirst();
    }

    void writeEntries(int candidateCount, Map<String, String> updates) throws Exception {
        runWrites(candidateCount, elected -> elected.writeEntries(updates));
    }

    interface WriteSequence {
        /** Returns false if {@code elected} was deposed before it had acknowledged every write. */
        boolean tryWrites(TestCandidate elected) throws Exception;
    }

    /** Returns the candidate that acknowledged all {@code writes}. A stall of the disk or the JVM can depose one. */
    TestCandidate runWrites(int candidateCount, WriteSequence writes) throws Exception {
        for (int attempt = 0; attempt < MAX_WRITE_ATTEMPT_COUNT; attempt++) {
            TestCandidate elected = awaitElected(candidateCount);
            if (writes.tryWrites(elected)) {
                return elected;
            }
        }
        throw new AssertionError("the writer was deposed in each of " + MAX_WRITE_ATTEMPT_COUNT + " attempts");
    }

    /** Reads from the database of one member, which ZooKeeper does without consulting the others. */
    static String readLocalEntry(ZooKeeperSettings settings, String key) throws Exception {
        try (CuratorFramework client = ZooKeeperClients.createClient(settings)) {
            client.start();
            return new String(client.getData().forPath("/shardgate/metadata/" + key), UTF_8);
        }
    }

    /** Waits until the store of {@code settings} lists three write witnesses that are not {@code formerIds}, and returns them. */
    static List<Long> awaitWriteWitnesses(ZooKeeperSettings settings, List<Long> formerIds) throws Exception {
        try (CuratorFramework client = ZooKeeperClients.createClient(settings)) {
            client.start();
            return createAwait()
                    .ignoreExceptions()
                    .until(
                            () -> FencedSession.EPOCH_CODEC
                                    .decodeRecord(client.getData().forPath(FencedSession.METADATA_PATH))
                                    .request(),
                            request -> request != null
                                    && request.formerWitnessIds().isEmpty()
                                    && request.witnessIds().stream()
                                                    .filter(id -> id != 0)
                                                    .count()
                                            == 3
                                    && !request.witnessIds().equals(formerIds))
                    .witnessIds();
        }
    }

    void assertNobodyIsElected() {
        createAwait().during(Duration.ofSeconds(3)).until(() -> listElected().isEmpty());
    }

    List<TestCandidate> listElected() {
        return running.stream()
                .filter(candidate -> candidate.contentsAtElection != null)
                .toList();
    }

    static ConditionFactory createAwait() {
        return await().atMost(Duration.ofSeconds(60)).dontCatchUncaughtExceptions();
    }

    TlsKeys createTlsKeys() throws Exception {
        return createTlsKeys("EC");
    }

    TlsKeys createTlsKeys(String keyAlgorithm) throws Exception {
        return createTlsKeys(keyAlgorithm, "ip:" + HOST);
    }

    TlsKeys createTlsKeys(String keyAlgorithm, String alternativeNames) throws Exception {
        Path keyStoreFile = directory.resolve("keys.p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                keyStoreFile.toString()));
        command.addAll(List.of(("-genkeypair -alias key -keyalg " + keyAlgorithm
                        + " -dname CN=test -storepass password -ext san=" + alternativeNames)
                .split(" ", -1)));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        char[] password = "password".toCharArray();
        KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password);
        Path certificate =
                writePem("CERTIFICATE", keyStore.getCertificate("key").getEncoded());
        Path key = writePem("PRIVATE KEY", keyStore.getKey("key", password).getEncoded());
        return new TlsKeys(Files.readString(certificate), Files.readString(key), Files.readString(certificate));
    }

    private Path writePem(String label, byte[] encoded) throws IOException {
        String body = Base64.getMimeEncoder().encodeToString(encoded);
        return Files.writeString(
                directory.resolve(label + ".pem"),
                "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
    }
}
