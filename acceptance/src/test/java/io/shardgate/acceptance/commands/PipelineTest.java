package io.shardgate.acceptance.commands;

import static io.shardgate.acceptance.commands.RespConnection.splitLines;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands of one connection take effect in order for each hash tag. */
@Tag("quick")
class PipelineTest {
    private static final int ROUND_COUNT = 100;

    private final int port = ClusterFixture.getSharedCluster().getRouterPort(0);
    private final String tag = "{" + UUID.randomUUID() + "}";

    @Test
    void appliesALargeWriteBeforeALaterSmallOne() throws IOException {
        try (RespConnection connection = new RespConnection(port)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                connection.sendLines("HSET " + tag + "save r " + "x".repeat(40_000), "SET " + tag + "revision 7");
                assertThat(connection.sendLines("KEYVERSION " + tag + "save", "KEYVERSION " + tag + "revision"))
                        .map(reply -> Long.parseLong(reply.substring(1)))
                        .isSorted();
            }
        }
    }

    @Test
    void losesNoUpdateWithAPipelinedWatch() throws Exception {
        int clientCount = 4;
        try (RespConnection connection = new RespConnection(port);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            connection.sendLines("HSET " + tag + "profile gold 0", "SET " + tag + "revision 0");
            int commitCount = 0;
            for (Future<Integer> result :
                    executor.invokeAll(Collections.<Callable<Integer>>nCopies(clientCount, this::addGold))) {
                commitCount += result.get();
            }
            assertThat(commitCount).isPositive();
            assertThat(connection.sendLines("HGET " + tag + "profile gold")).containsExactly("$" + commitCount);
        }
    }

    /** The first reply resets the closed connection. The longer pipeline takes several reads. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void runsEveryWriteThatPrecedesAClose(int valueBytes) throws IOException {
        List<List<String>> commands = new ArrayList<>();
        for (int index = 1; index <= 100; index++) {
            commands.addAll(splitLines(
                    "HSET %s %d %s last %d".formatted(tag, index, "x".repeat(valueBytes), index), "HLEN " + tag));
        }
        try (RespConnection connection = new RespConnection(port)) {
            connection.writeCommands(commands);
        }
        try (RespConnection observer = new RespConnection(port)) {
            await().atMost(WAIT_TIMEOUT)
                    .untilAsserted(() -> assertThat(observer.sendLines("HLEN " + tag, "HGET " + tag + " last"))
                            .containsExactly(":101", "$100"));
        }
    }

    /** Returns the number of committed transactions. */
    private int addGold() throws IOException {
        int commitCount = 0;
        try (RespConnection connection = new RespConnection(port)) {
            for (int round = 0; round < 5 * ROUND_COUNT; round++) {
                String reply = connection
                        .sendLines("WATCH " + tag + "revision", "HGET " + tag + "profile gold")
                        .getLast();
                long gold = Long.parseLong(reply.substring(1)) + 1;
                List<String> replies = connection.sendLines(
                        "MULTI", "HSET " + tag + "profile gold " + gold, "SET " + tag + "revision " + gold, "EXEC");
                commitCount += replies.getLast().equals("*2") ? 1 : 0;
            }
        }
        return commitCount;
    }
}
