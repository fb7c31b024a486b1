package io.shardgate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.CommandResult;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Commands;
import io.shardgate.client.RetryPolicy;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("quick")
class ThrottledMoveTest {
    private static final int WRITES_PER_SECOND = 500;

    /** The players write about 1 MB/s whatever the latency is, and the target imports a twentieth of that. */
    @Test
    void moveThatCannotConvergeAbortsBeforeAWriteFails() throws InterruptedException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 1);
                ShardgateClient client = ShardgateClient.connectToCluster(
                        new ClientSettings(List.of(ClusterFixture.HOST + ":" + cluster.getRouterPort(0))))) {
            Session session = client.createSession();
            session.executeCommand(Commands.setValue("save", "first"));
            int targetGroupId = 1 - cluster.locateKey("save").get("group").asInt();
            CompletableFuture<CommandResult> move = CompletableFuture.supplyAsync(
                    () -> cluster.runCommand(
                            "move",
                            "--shard",
                            0,
                            "--to-group",
                            targetGroupId,
                            "--copy-rate",
                            "100KB",
                            "--catch-up-rate",
                            "50KB"),
                    Thread::startVirtualThread);

            List<CompletableFuture<?>> writes = new ArrayList<>();
            for (long startNanos = System.nanoTime(); !move.isDone(); Thread.sleep(2)) {
                long dueCount = (System.nanoTime() - startNanos) * WRITES_PER_SECOND / TimeUnit.SECONDS.toNanos(1);
                while (writes.size() < dueCount) {
                    writes.add(session.submitCommand(
                            Commands.setValue("save:" + writes.size() % 50, writes.size() + "x".repeat(2_000))));
                }
            }

            assertThat(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)))
                    .succeedsWithin(ClusterFixture.WAIT_TIMEOUT);
            assertThat(client.getRetryCounts().get(RetryPolicy.TRYAGAIN)).isPositive();
            assertThat(move.join().toString()).contains("a longer throttle would make them fail");
        }
    }
}
