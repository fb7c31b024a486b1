package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.protocol.Slots;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the balancer on the load of clients, with 16 shards on three groups. */
@Tag("slow")
class BalancerLoadTest {
    private static final int SHARD_COUNT = 16;
    private static final int EXPORTED_KEY_COUNT = 6_000;

    private final Scenario scenario = new Scenario(3, SHARD_COUNT);

    /** The export takes about 90 s, and 6 s or 30 s for each shard. The higher base load makes the other shards worth a move. */
    @ParameterizedTest
    @CsvSource({"16, 160", "3, 160", "3, 480"})
    void scanExportMovesNothing(int filledShardCount, int baseReadsPerSecond) {
        listKeys(shardId -> shardId < filledShardCount, EXPORTED_KEY_COUNT)
                .forEach(key -> scenario.runCommand("SET", key, "value"));
        startReads(_ -> true, baseReadsPerSecond, 170);
        scenario.runForMillis(40_000);
        enableBalancer();

        int keyCount = 0;
        String cursor = "0";
        do {
            Reply page = scenario.runCommand("SCAN", cursor, "COUNT", "1000");
            cursor = page.getElement(0).getText();
            for (Reply key : page.getElement(1).getElements()) {
                for (String commandName : List.of("TYPE", "EXISTS", "GET")) {
                    assertThat(scenario.runCommand(commandName, key.getText()).isError())
                            .isFalse();
                }
                scenario.runForMillis(13);
                keyCount++;
            }
        } while (!cursor.equals("0"));
        scenario.runForMillis(30_000);

        assertThat(keyCount).isEqualTo(EXPORTED_KEY_COUNT);
        assertThat(listBalancerMoves()).isEmpty();
    }

    @Test
    void shortBurstMovesNothing() {
        startReads(_ -> true, 160, 100);
        scenario.runForMillis(40_000);
        enableBalancer();
        startReads(shardId -> shardId % 3 == 0, 1_000, 10);
        scenario.runForMillis(60_000);

        assertThat(listBalancerMoves()).isEmpty();
    }

    @Test
    void shardCountsBecomeEvenAtLowLoad() {
        IntStream.range(0, SHARD_COUNT)
                .filter(shardId -> shardId % 3 == 2)
                .forEach(shardId -> scenario.completeMove(shardId, 0));
        assertThat(listShardCounts()).containsExactly(11, 5, 0);
        startReads(_ -> true, 16, 120);
        enableBalancer();
        scenario.runForMillis(120_000);

        assertThat(listShardCounts()).containsExactly(6, 5, 5);
        assertThat(listBalancerMoves()).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {160, 480})
    void lastingShiftIsBalanced(int readsPerSecond) {
        startReads(_ -> true, readsPerSecond, 160);
        scenario.runForMillis(40_000);
        enableBalancer();
        startReads(shardId -> shardId % 3 == 0, readsPerSecond, 120);
        scenario.runForMillis(45_000);
        int moveCount = listBalancerMoves().size();
        scenario.runForMillis(70_000);

        assertThat(scenario.cluster.fetchStatus().balancer().imbalance()).isLessThan(1.25);
        assertThat(listBalancerMoves()).hasSize(moveCount).hasSizeBetween(2, 4);
    }

    private void enableBalancer() {
        scenario.cluster.runCommand(new SetBalancer(true), AdminResult.Balancer.class);
    }

    /** Sends each read to a random one of the selected shards. */
    private void startReads(IntPredicate shardFilter, int readsPerSecond, int durationSeconds) {
        List<String> keys = IntStream.range(0, SHARD_COUNT)
                .filter(shardFilter)
                .mapToObj(shardId -> listKeys(otherId -> otherId == shardId, 1).getFirst())
                .toList();
        RouterConnection connection = new RouterConnection(scenario.router);
        for (int index = 0; index < readsPerSecond * durationSeconds; index++) {
            List<String> command =
                    List.of("GET", keys.get(scenario.context.random().nextInt(keys.size())));
            scenario.context
                    .scheduler()
                    .scheduleAction(
                            SECONDS.toNanos(index) / readsPerSecond,
                            () -> connection.sendCommand(
                                    command,
                                    reply -> assertThat(reply.isError()).isFalse()));
        }
    }

    private static List<String> listKeys(IntPredicate shardFilter, int keyCount) {
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key:" + index)
                .filter(key -> shardFilter.test(Slots.getShardId(Slots.computeSlot(key.getBytes(UTF_8)), SHARD_COUNT)))
                .limit(keyCount)
                .toList();
    }

    private List<MoveStatus> listBalancerMoves() {
        return scenario.cluster.fetchStatus().moves().stream()
                .filter(move -> move.initiator() == MoveStatus.Initiator.BALANCER)
                .toList();
    }

    private List<Integer> listShardCounts() {
        return scenario.cluster.fetchStatus().groups().stream()
                .map(GroupStatus::shardCount)
                .toList();
    }
}
