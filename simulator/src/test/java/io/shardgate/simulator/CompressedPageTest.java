package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The pages exceed the cache, so it keeps them in their stored form. */
class CompressedPageTest {
    private static final int PLAYER_COUNT = 30;
    private static final int ITEM_COUNT = 40;
    private static final String ITEM = "x".repeat(150);

    private final Scenario scenario = new Scenario(1, createSettings());

    /** Each second guard must see the uncommitted write before it. */
    @Test
    void busyPrimaryLeavesTheDecodingToWorkerThreads() {
        for (int player = 0; player < PLAYER_COUNT; player++) {
            String fields = IntStream.range(0, ITEM_COUNT)
                    .mapToObj(item -> " i" + item + " " + ITEM)
                    .collect(Collectors.joining());
            scenario.runCommand(("HSET {a" + player + "}:items" + fields).split(" "));
        }
        replaceGuardedItems();
        long idleDecodedBytes = replaceGuardedItems();
        scenario.getPrimary(0).getProcess().setUtilization(0.6);

        long busyDecodedBytes = replaceGuardedItems();

        assertThat(busyDecodedBytes).isLessThan(idleDecodedBytes / 2);
    }

    /** Returns the bytes that the event loops have decoded meanwhile. */
    private long replaceGuardedItems() {
        long decodedBytes = scenario.context.coverage().getCount("shardgate_decoded_page_bytes_total");
        String newItem = "y".repeat(ITEM.length());
        for (int index = 0; index < 300; index++) {
            int player = scenario.context.random().nextInt(PLAYER_COUNT);
            int item = scenario.context.random().nextInt(ITEM_COUNT);
            Fault commitDelay = scenario.network.holdMessages(Scenario.hasType(Ack.class));
            List<Reply> replies = new ArrayList<>();
            for (String line : List.of(
                    formatGuardedWrite(player, item, ITEM, newItem), formatGuardedWrite(player, item, newItem, ITEM))) {
                RouterConnection.sendSingleCommand(scenario.router, List.of(line.split(" ")), replies::add);
                scenario.runForMillis(5);
            }
            commitDelay.endFault();
            scenario.runUntil(() -> replies.size() == 2);
            assertThat(replies).map(Reply::toString).containsOnly("[1, [OK, 0]]");
        }
        return scenario.context.coverage().getCount("shardgate_decoded_page_bytes_total") - decodedBytes;
    }

    private static String formatGuardedWrite(int player, int item, String expectedValue, String newValue) {
        return "TXN 5 REQUIRE {a%1$d}:items i%2$d EQ %3$s 4 HSET {a%1$d}:items i%2$d %4$s"
                .formatted(player, item, expectedValue, newValue);
    }

    /** This log cache gives pages of 2 KiB. */
    private static ClusterSettings createSettings() {
        ClusterSettings settings = ClusterSettings.createDefault(1, 1, 1);
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 24, 192 << 10, 128 << 10, 1 << 24, 1 << 26);
        return settings.withBehavior(settings.timing(), settings.disk(), limits);
    }
}
