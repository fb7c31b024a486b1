package io.shardgate.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.client.TransactionResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** The workload of {@link ClientConformanceTest} on the Java client. */
record JavaParticipant(ShardgateClient client) {
    static final String NAME = "java";
    static final int INITIAL_GOLD = 100;

    /** One in each quarter of the slots. */
    private static final List<String> HASH_TAGS = List.of("a", "b", "c", "d");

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
