package io.shardgate.acceptance.clients;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static io.shardgate.acceptance.fixture.RunningCommand.findProgram;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A cluster with TLS and a password, and one participant process each for the Java, Node, asyncio and blocking Python clients.
 *
 * <p>In each round, a participant's writer increments four {@code single} counters separately, increments four {@code joint} counters in
 * one transaction, publishes its token, and trades between shared accounts. Every increment must take effect exactly once. Its reader
 * checks that no writer's joint counter is below one that it has read before, resumes that writer's token, and checks the total gold.
 */
final class ConformanceLoad implements AutoCloseable {
    private static final List<String> NAMES = List.of(JavaParticipant.NAME, "node", "asyncio", "blocking");
    private static final String PASSWORD = "conformance-password";
    private static final int ROUNDS_PER_PHASE = 10;

    private final Path directory;
    private final Map<String, RunningCommand> participantsByName = new LinkedHashMap<>();
    private ClusterFixture cluster;
    private ShardgateClient client;

    ConformanceLoad(Path directory) {
        this.directory = directory;
    }

    /** The servers and the participants' libraries are those of {@code checkout}. */
    ClusterFixture startClusterAndClients(Path checkout) throws IOException, GeneralSecurityException {
        List<String> javaProgram = ClientPackages.installJavaProgram(checkout, directory.resolve("java"));
        List<String> nodeProgram = ClientPackages.installNodeProgram(checkout, directory.resolve("node"));
        List<String> pythonProgram = ClientPackages.installPythonProgram(checkout, directory.resolve("python"));
        cluster = startSecureCluster(checkout.resolve("bin/shardgate"));
        client = JavaParticipant.connectClient(getCertificateFile(), PASSWORD, listRouters());
        Session session = client.createSession();
        for (String key : JavaParticipant.listKeys("account")) {
            session.executeCommand(Commands.incrementField(key, "gold", JavaParticipant.INITIAL_GOLD));
        }
        startParticipant(javaProgram, JavaParticipant.NAME);
        startParticipant(nodeProgram, "node");
        startParticipant(pythonProgram, "asyncio");
        startParticipant(pythonProgram, "blocking");
        waitForRounds();
        return cluster;
    }

    void waitForRounds() {
        JavaParticipant observer = new JavaParticipant(client);
        for (String name : NAMES) {
            long expectedCount = observer.readProgress(name).roundCount() + ROUNDS_PER_PHASE;
            await(name)
                    .atMost(WAIT_TIMEOUT)
                    .until(() -> !participantsByName.values().stream().allMatch(RunningCommand::isRunning)
                            || observer.readProgress(name).roundCount() >= expectedCount);
        }
        participantsByName.forEach((name, participant) -> assertThat(participant.isRunning())
                .withFailMessage(() -> "participant=" + name + " ended early: " + participant.readOutput())
                .isTrue());
    }

    void stopAndVerify() {
        client.createSession().executeCommand(Commands.setValue("stop", "true"));
        participantsByName.forEach((name, participant) -> {
            String roundCount =
                    participant.waitForExit().assertSuccess().stdout().strip();
            for (String key : JavaParticipant.listKeys(name)) {
                assertThat(client.createSession().executeCommand(Commands.getAllFields(key)))
                        .as(key)
                        .isEqualTo(Map.of("single", roundCount, "joint", roundCount));
            }
        });
        JavaParticipant.checkTotalGold(client.createSession());
    }

    @Override
    public void close() {
        participantsByName.values().forEach(RunningCommand::close);
        if (client != null) {
            client.close();
        }
        if (cluster != null) {
            cluster.close();
        }
    }

    private ClusterFixture startSecureCluster(Path launcher) throws IOException {
        String script = """
                "$0" req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=node -addext "subjectAltName=IP:$1" -keyout "$2" -out "$3"
                """;
        Path keyFile = directory.resolve("node.key");
        runProgram("bash", "-c", script, findProgram("openssl"), HOST, keyFile, getCertificateFile())
                .assertSuccess();
        return ClusterFixture.startCluster(
                launcher,
                2,
                2,
                2,
                "--tls-certificate=" + getCertificateFile(),
                "--tls-ca=" + getCertificateFile(),
                "--tls-key=" + keyFile,
                "--client-password-file=" + Files.writeString(directory.resolve("client.secret"), PASSWORD));
    }

    private void startParticipant(List<String> program, String name) {
        List<String> command = new ArrayList<>(program);
        command.addAll(List.of(
                getCertificateFile().toString(),
                PASSWORD,
                String.join(",", listRouters()),
                name,
                String.join(",", NAMES)));
        participantsByName.put(name, new RunningCommand(command, Map.of()));
    }

    private List<String> listRouters() {
        return List.of(HOST + ":" + cluster.getRouterPort(0), HOST + ":" + cluster.getRouterPort(1));
    }

    private Path getCertificateFile() {
        return directory.resolve("node.crt");
    }
}
