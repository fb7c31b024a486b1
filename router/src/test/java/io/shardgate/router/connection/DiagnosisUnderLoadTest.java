package io.shardgate.router.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.diagnosis.HotTags;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.router.memory.ManualOwner;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiagnosisUnderLoadTest {
    private static final int TAG_COUNT = 20;
    private static final int PIPELINE_LENGTH = 32;

    private final RouterFixture fixture = new RouterFixture();
    private int listingCount;
    private int replyCount;

    /** Each tag gets three pipelines in a second. */
    @Test
    void hotTagsIncludeEveryTagWhoseWritesArePipelined() {
        RecordingClient client = new RecordingClient(fixture.router);
        for (int round = 0; round < 90; round++) {
            for (int tagIndex = 0; tagIndex < TAG_COUNT; tagIndex++) {
                runPipeline(client, "SET {tag" + tagIndex + "}:position 1");
            }
            fixture.environment.advanceMillis(333);
        }

        HotTags.Report report =
                fixture.router.getDiagnostics().hotTags().createReport(fixture.environment.getNanoTime());

        assertThat(report.loads())
                .map(load -> load.writeCount() * TimeUnit.SECONDS.toNanos(1) / report.durationNanos())
                .as("the writes per second of each hot tag")
                .hasSize(TAG_COUNT)
                .allSatisfy(rate -> assertThat(rate).isBetween(48L, 192L));
    }

    /** A listing takes time in proportion to all connections, during which the event loop serves no other client. */
    @Test
    void concurrentClientListsDoNotEachBuildAListingAtOnce() {
        ClientChannel channel = new ClientChannel() {
            @Override
            public void writeBytes(byte[] bytes) {
                replyCount++;
            }

            @Override
            public void closeChannel() {}

            @Override
            public List<ClientInfo> listClients() {
                listingCount++;
                return List.of();
            }
        };

        for (int clientId = 1; clientId <= 1_000; clientId++) {
            new ClientConnection(fixture.router, channel, clientId)
                    .handleCommand(RouterFixture.splitArguments("CLIENT LIST"));
        }

        assertThat(listingCount)
                .as("the listings that were built in one iteration of the event loop")
                .isZero();
        for (int expectedCount = 1; expectedCount <= 1_000; expectedCount++) {
            fixture.environment.advanceMillis(1);
            assertThat(List.of(listingCount, replyCount)).containsOnly(expectedCount);
        }
    }

    @Test
    void clientListWithoutCreditIsBuiltOnlyOnceMore() {
        CreditPool pool = new CreditPool(16 << 20);
        CreditAccount holder = ManualOwner.exhaustPool(pool);
        RecordingClient client = new RecordingClient(fixture.router, pool);
        client.clients = Collections.nCopies(1_000, client.connection.getInfo());
        client.queueCommands("CLIENT LIST", "PING");
        for (int round = 0; round < 20; round++) {
            if (round == 10) {
                assertThat(client.takeOutput()).isEmpty();
                holder.closeAccount();
            }
            client.serviceConnection();
            fixture.environment.advanceMillis(1);
        }

        assertThat(client.takeOutput()).hasLineCount(1_003).endsWith("resp=2\n\r\n+PONG\r\n");
        assertThat(client.listingCount).isEqualTo(2);
        assertThat(pool.getGrantedBytes()).isZero();
    }

    private void runPipeline(RecordingClient client, String command) {
        client.queueCommands(Collections.nCopies(PIPELINE_LENGTH, command).toArray(String[]::new));
        client.parseQueuedCommands();
        for (var requests = fixture.takeRequests(); !requests.isEmpty(); requests = fixture.takeRequests()) {
            for (var request : requests) {
                DataCommand sent =
                        CommandTable.parseRouterCommand(request.message().arguments());
                int stepCount =
                        sent.type() == CommandType.SHARDEXEC ? sent.steps().size() : 0;
                fixture.sendReply(
                        request,
                        stepCount == 0 ? "+OK\r\n" : "*" + stepCount + "\r\n" + "+OK\r\n".repeat(stepCount),
                        1);
            }
            client.parseQueuedCommands();
        }
        assertThat(client.takeOutput()).isEqualTo("+OK\r\n".repeat(PIPELINE_LENGTH));
    }
}
