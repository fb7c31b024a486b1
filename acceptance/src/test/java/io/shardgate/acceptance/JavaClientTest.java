package io.shardgate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.NotAppliedException;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.Transaction;
import io.shardgate.client.Transaction.Comparison;
import io.shardgate.client.TransactionResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("quick")
class JavaClientTest {
    @Test
    void purchasesOnceAndResumesTheSessionOnAnotherClient() {
        ClusterFixture cluster = ClusterFixture.getSharedCluster();
        String profile = "{java-purchase}:profile";
        Command<Long> payment = Commands.incrementField(profile, "gold", -100);
        Command<TransactionResult> purchase = new Transaction()
                .requireField(profile, "gold", Comparison.GE, 100)
                .addCommand(payment)
                .addCommand(Commands.incrementField("{java-purchase}:inventory", "sword", 1))
                .buildCommand();
        try (ShardgateClient first = connectClient(cluster, 0);
                ShardgateClient second = connectClient(cluster, 1)) {
            Session session = first.createSession();
            session.executeCommand(Commands.setField(profile, "gold", "150"));
            assertThat(session.executeCommand(purchase.withRequestId("order-7")).getResult(payment))
                    .isEqualTo(50);
            Session resumed = second.resumeSession(session.exportToken());
            assertThat(resumed.executeCommand(Commands.getField(profile, "gold")))
                    .contains("50");
            assertThat(resumed.executeCommand(purchase.withRequestId("order-7")).getResult(payment))
                    .isEqualTo(50);
            assertThat(resumed.executeCommand(purchase).getFailedGuardIndex()).isZero();
            assertThatThrownBy(() -> resumed.executeCommand(payment.withRequestId("order-7")))
                    .isInstanceOf(NotAppliedException.class)
                    .hasMessageStartingWith("REQIDREUSED");
            assertThatThrownBy(() -> resumed.executeCommand(Commands.getValue(profile)))
                    .isInstanceOf(NotAppliedException.class)
                    .hasMessageStartingWith("WRONGTYPE");
        }
    }

    @Test
    void decodesEveryTypedCommand() {
        String hash = "{java-types}:hash";
        String text = "{java-types}:text";
        byte[] binaryValue = new byte[3 << 20];
        binaryValue[7] = -1;
        try (ShardgateClient client = connectClient(ClusterFixture.getSharedCluster(), 0)) {
            Session session = client.createSession();
            assertResult(session, Commands.setFields(hash, Map.of("a", "ü", "b", "2")), 2L);
            assertResult(session, Commands.setFieldIfMissing(hash, "a", "x"), false);
            assertResult(session, Commands.getAllFields(hash), Map.of("a", "ü", "b", "2"));
            assertResult(session, Commands.getFields(hash, "b", "c"), List.of(Optional.of("2"), Optional.empty()));
            assertResult(session, Commands.deleteFieldIfEqual(hash, "a", "ü"), true);
            assertResult(session, Commands.hasField(hash, "a"), false);
            assertResult(session, Commands.countFields(hash), 1L);
            assertResult(session, Commands.listFieldNames(hash), List.of("b"));
            assertResult(session, Commands.listFieldValues(hash), List.of("2"));
            assertResult(session, Commands.scanFields(hash, "0", 10), new Commands.ScanPage<>("0", Map.of("b", "2")));
            assertThat(session.executeCommand(Commands.scanKeys("{java-types}:*", "0"))
                            .elements())
                    .contains(hash);
            assertResult(session, Commands.setField(hash, "save", binaryValue), 1L);
            assertThat(session.executeCommand(Commands.getBinaryField(hash, "save")))
                    .contains(binaryValue);
            assertResult(session, Commands.deleteFields(hash, "save", "c"), 1L);
            assertResult(session, Commands.setValue(text, "4"), true);
            assertResult(session, Commands.setValueIfMissing(text, "5"), false);
            assertResult(session, Commands.incrementValue(text, 3), 7L);
            assertResult(session, Commands.getValues(text, hash), List.of(Optional.of("7"), Optional.empty()));
            assertThat(session.executeCommand(Commands.getBinaryValue(text))).contains(new byte[] {'7'});
            assertResult(session, Commands.getKeyType(text), "string");
            long version = session.executeCommand(Commands.getKeyVersion(text));
            Transaction deletion = new Transaction()
                    .requireVersion(text, version)
                    .requireFieldExists(hash, "b")
                    .requireFieldMissing(hash, "a")
                    .addCommand(Commands.deleteKeys(text, hash));
            assertThat(session.executeCommand(deletion.buildCommand()).isApplied())
                    .isTrue();
            assertResult(session, Commands.hasKey(text).withFreshRead(), false);
        }
    }

    @Test
    void appliesEachWriteOnceWhileRoutersAreKilledPausedAndDrained() throws Exception {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 4, 4);
                ShardgateClient client = connectClient(cluster, 0, 1, 2, 3);
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            AtomicBoolean isStopped = new AtomicBoolean();
            AtomicLong writeCount = new AtomicLong();
            List<Future<Long>> writers = IntStream.range(0, 16)
                    .mapToObj(index -> executor.submit(() -> {
                        Session session = client.createSession();
                        long expectedValue = 0;
                        while (!isStopped.get()) {
                            assertResult(session, Commands.incrementValue("counter" + index, 1), ++expectedValue);
                            writeCount.incrementAndGet();
                        }
                        return expectedValue;
                    }))
                    .toList();
            List<Consumer<String>> faults = List.of(cluster::killNode, cluster::pauseNode, cluster::terminateNode);
            try {
                for (int index = 0; index < faults.size(); index++) {
                    waitForWrites(writeCount);
                    faults.get(index).accept("router-" + index);
                }
                waitForWrites(writeCount);
            } finally {
                isStopped.set(true);
            }
            for (Future<Long> writer : writers) {
                assertThat(writer.get()).isPositive();
            }
            cluster.resumeNode("router-1");
            assertThat(client.getRetryCounts()).containsKey("DISCONNECTED");
        }
    }

    private static void waitForWrites(AtomicLong writeCount) {
        long expectedCount = writeCount.get() + 500;
        await().atMost(ClusterFixture.WAIT_TIMEOUT).until(() -> writeCount.get() >= expectedCount);
    }

    private static <T> void assertResult(Session session, Command<T> command, T expectedResult) {
        assertThat(session.executeCommand(command)).isEqualTo(expectedResult);
    }

    private static ShardgateClient connectClient(ClusterFixture cluster, int... routerIndexes) {
        List<String> addresses = IntStream.of(routerIndexes)
                .mapToObj(index -> ClusterFixture.HOST + ":" + cluster.getRouterPort(index))
                .toList();
        return ShardgateClient.connectToCluster(
                new ClientSettings(addresses).setConnectionsPerThread(4).setCallTimeout(Duration.ofSeconds(60)));
    }
}
