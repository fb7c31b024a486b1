package io.shardgate.acceptance.clients;

import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.client.TransactionResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The workload of {@link ConformanceLoad} on the Java client. */
record JavaParticipant(ShardgateClient client) {
    static final String NAME = "java";
    static final int INITIAL_GOLD = 100;

    /** One in each quarter of the slots. */
    private static final List<String> HASH_TAGS = List.of("a", "b", "c", "d");

    /** Takes the certificate file, the password, the routers, its name and the names of all participants, and prints its round count. */
    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        try (ShardgateClient client =
                connectClient(Path.of(arguments[0]), arguments[1], List.of(arguments[2].split(",", -1)))) {
            JavaParticipant participant = new JavaParticipant(client);
            Thread reader =
                    Thread.ofPlatform().start(() -> participant.runReader(List.of(arguments[4].split(",", -1))));
            long roundCount = participant.runWriter();
            reader.join();
            System.out.println(roundCount);
        }
    }

    static ShardgateClient connectClient(Path certificateFile, String password, List<String> routers)
            throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (InputStream input = Files.newInputStream(certificateFile)) {
            trustStore.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        SSLContext sslContext = SSLContext.getInstance("TLS");
        sslContext.init(null, trustManagers.getTrustManagers(), null);
        return ShardgateClient.connectToCluster(new ClientSettings(routers)
                .setSslContext(sslContext)
                .setPassword(password)
                .setCallTimeout(WAIT_TIMEOUT));
    }

    static List<String> listKeys(String name) {
        return HASH_TAGS.stream().map(hashTag -> "{" + hashTag + "}:" + name).toList();
    }

    long runWriter() {
        Session session = client.createSession();
        long roundCount = 0;
        while (isRunning()) {
            roundCount++;
            String countText = Long.toString(roundCount);
            Transaction transaction = new Transaction()
                    .requireField(chooseElement(listKeys(NAME)), "joint", Comparison.EQ, roundCount - 1);
            for (String key : listKeys(NAME)) {
                assertThat(session.executeCommand(Commands.incrementField(key, "single", 1)))
                        .isEqualTo(roundCount);
                assertThat(session.executeCommand(Commands.getField(key, "single")))
                        .contains(countText);
                transaction.addCommand(Commands.incrementField(key, "joint", 1));
            }
            assertThat(session.executeCommand(transaction.buildCommand()).isApplied())
                    .isTrue();
            session.executeCommand(Commands.setFields(
                    "progress:" + NAME, Map.of("roundCount", countText, "token", session.exportToken())));
            String payerKey = chooseElement(listKeys("account"));
            session.executeCommand(new Transaction()
                    .requireField(payerKey, "gold", Comparison.GE, 7)
                    .addCommand(Commands.incrementField(payerKey, "gold", -7))
                    .addCommand(Commands.incrementField(chooseElement(listKeys("account")), "gold", 7))
                    .buildCommand());
        }
        return roundCount;
    }

    void runReader(List<String> allNames) {
        Session session = client.createSession();
        Map<String, Long> lastCounts = new HashMap<>();
        while (isRunning()) {
            String writerName = chooseElement(allNames);
            lastCounts.put(
                    writerName, checkJointCounters(session, writerName, lastCounts.getOrDefault(writerName, 0L)));
            Progress progress = readProgress(writerName);
            Session resumedSession = client.resumeSession(progress.token());
            checkJointCounters(resumedSession, writerName, progress.roundCount());
            checkTotalGold(resumedSession);
        }
    }

    record Progress(long roundCount, String token) {}

    Progress readProgress(String writerName) {
        Map<String, String> fields =
                client.createSession().executeCommand(Commands.getAllFields("progress:" + writerName));
        return new Progress(
                Long.parseLong(fields.getOrDefault("roundCount", "0")), fields.getOrDefault("token", "NEW"));
    }

    static void checkTotalGold(Session session) {
        List<Command<Optional<String>>> reads = listKeys("account").stream()
                .map(key -> Commands.getField(key, "gold"))
                .toList();
        Transaction audit = new Transaction();
        reads.forEach(audit::addCommand);
        TransactionResult snapshot = session.executeCommand(audit.buildCommand());
        assertThat(reads.stream()
                        .mapToInt(read ->
                                Integer.parseInt(snapshot.getResult(read).orElseThrow()))
                        .sum())
                .isEqualTo(INITIAL_GOLD * HASH_TAGS.size());
    }

    private static long checkJointCounters(Session session, String writerName, long minCount) {
        long lastCount = minCount;
        for (String key : listKeys(writerName)) {
            long count = Long.parseLong(
                    session.executeCommand(Commands.getField(key, "joint")).orElse("0"));
            assertThat(count).as(key).isGreaterThanOrEqualTo(lastCount);
            lastCount = count;
        }
        return lastCount;
    }

    private boolean isRunning() {
        return client.createSession().executeCommand(Commands.getValue("stop")).isEmpty();
    }

    private static String chooseElement(List<String> elements) {
        return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
    }
}
