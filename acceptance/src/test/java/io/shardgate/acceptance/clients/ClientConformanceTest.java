package io.shardgate.acceptance.clients;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The Java, Node, asyncio and blocking Python clients give the same guarantees through faults, with TLS and a password.
 *
 * <p>In each round, a participant's writer increments four {@code single} counters separately, increments four {@code joint} counters in
 * one transaction, publishes its token, and trades between shared accounts. Every increment must take effect exactly once. Its reader
 * checks that no writer's joint counter is below one that it has read before, resumes that writer's token, and checks the total gold.
 */
class ClientConformanceTest {
    private static final List<String> NAMES = List.of(JavaParticipant.NAME, "node", "asyncio", "blocking");
    private static final String PASSWORD = "conformance-password";
    private static final int ROUNDS_PER_PHASE = 10;

    @TempDir
    private Path directory;

    @Test
    void allClientsKeepTheirGuaranteesThroughMovesSplitsAndFailovers() throws Exception {
        List<String> nodeProgram = ClientPackages.installNodeProgram(directory.resolve("node"));
        List<String> pythonProgram = ClientPackages.installPythonProgram(directory.resolve("python"));
        try (ClusterFixture cluster = startSecureCluster();
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                ShardgateClient client = connectClient(cluster);
                RunningCommand node = startParticipant(cluster, nodeProgram, "node");
                RunningCommand asyncio = startParticipant(cluster, pythonProgram, "asyncio");
                RunningCommand blocking = startParticipant(cluster, pythonProgram, "blocking")) {
            JavaParticipant participant = new JavaParticipant(client);
            Future<?> reader = executor.submit(() -> participant.runReader(NAMES));
            Map<String, Future<Long>> roundCounts = Map.of(
                    JavaParticipant.NAME,
                    executor.submit(participant::runWriter),
                    "node",
                    executor.submit(() -> waitForRoundCount(node)),
                    "asyncio",
                    executor.submit(() -> waitForRoundCount(asyncio)),
                    "blocking",
                    executor.submit(() -> waitForRoundCount(blocking)));
            List<Future<?>> tasks = new ArrayList<>(roundCounts.values());
            tasks.add(reader);

            waitForRounds(participant, tasks);
            for (Runnable phase : listPhases(cluster)) {
                phase.run();
                waitForRounds(participant, tasks);
            }

            client.createSession().executeCommand(Commands.setValue("stop", "true"));
            reader.get();
            for (String name : NAMES) {
                String roundCount = roundCounts.get(name).get().toString();
                for (String key : JavaParticipant.listKeys(name)) {
                    assertThat(client.createSession().executeCommand(Commands.getAllFields(key)))
                            .as(key)
                            .isEqualTo(Map.of("single", roundCount, "joint", roundCount));
                }
            }
            JavaParticipant.checkTotalGold(client.createSession());
        }
    }

    private static List<Runnable> listPhases(ClusterFixture cluster) {
        int targetGroupId = cluster.locateKey("{a}").get("group").asInt();
        assertThat(cluster.locateKey("{b}").get("group").asInt()).isNotEqualTo(targetGroupId);
        return List.of(
                () -> cluster.runCommand("split", "--shard", 0).assertSuccess(),
                () -> cluster.moveShard(cluster.locateKey("{b}").get("shard").asInt(), targetGroupId),
                () -> cluster.runCommand("split", "--shard", 1).assertSuccess(),
                () -> cluster.killNode(cluster.getMemberId(targetGroupId, "primary")),
                () -> cluster.killNode("router-0"));
    }

    private static void waitForRounds(JavaParticipant participant, List<Future<?>> tasks) throws Exception {
        for (String name : NAMES) {
            long expectedCount = participant.readProgress(name).roundCount() + ROUNDS_PER_PHASE;
            await(name)
                    .atMost(WAIT_TIMEOUT)
                    .until(() -> tasks.stream().anyMatch(Future::isDone)
                            || participant.readProgress(name).roundCount() >= expectedCount);
        }
        for (Future<?> task : tasks) {
            if (task.isDone()) {
                throw new AssertionError("a participant ended early with result=" + task.get());
            }
        }
    }

    private static long waitForRoundCount(RunningCommand participant) {
        return Long.parseLong(participant.waitForExit().assertSuccess().stdout().strip());
    }

    private ClusterFixture startSecureCluster() throws Exception {
        String script = """
                "$0" req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=node -addext "subjectAltName=IP:$1" -keyout "$2" -out "$3"
                """;
        Path keyFile = directory.resolve("node.key");
        runProgram("bash", "-c", script, findProgram("openssl"), HOST, keyFile, getCertificateFile())
                .assertSuccess();
        return ClusterFixture.startCluster(
                2,
                2,
                2,
                "--tls-certificate=" + getCertificateFile(),
                "--tls-ca=" + getCertificateFile(),
                "--tls-key=" + keyFile,
                "--client-password-file=" + Files.writeString(directory.resolve("client.secret"), PASSWORD));
    }

    /** Also creates the shared accounts. */
    private ShardgateClient connectClient(ClusterFixture cluster) throws Exception {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (InputStream input = Files.newInputStream(getCertificateFile())) {
            trustStore.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        SSLContext sslContext = SSLContext.getInstance("TLS");
        sslContext.init(null, trustManagers.getTrustManagers(), null);
        ShardgateClient client = ShardgateClient.connectToCluster(new ClientSettings(listRouters(cluster))
                .setSslContext(sslContext)
                .setPassword(PASSWORD)
                .setCallTimeout(WAIT_TIMEOUT));
        Session session = client.createSession();
        for (String key : JavaParticipant.listKeys("account")) {
            session.executeCommand(Commands.incrementField(key, "gold", JavaParticipant.INITIAL_GOLD));
        }
        return client;
    }

    private RunningCommand startParticipant(ClusterFixture cluster, List<String> program, String name) {
        List<String> command = new ArrayList<>(program);
        command.addAll(List.of(
                getCertificateFile().toString(),
                PASSWORD,
                String.join(",", listRouters(cluster)),
                name,
                String.join(",", NAMES)));
        return new RunningCommand(command, Map.of());
    }

    private static List<String> listRouters(ClusterFixture cluster) {
        return List.of(HOST + ":" + cluster.getRouterPort(0), HOST + ":" + cluster.getRouterPort(1));
    }

    private Path getCertificateFile() {
        return directory.resolve("node.crt");
    }
}
