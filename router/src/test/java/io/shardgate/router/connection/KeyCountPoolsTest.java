package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.router.RouterFixture;
import io.shardgate.router.dispatch.RouterSettings;
import io.shardgate.testing.FakeEnvironment.SentMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code DBSIZE} on a router that knows only the default pool. That has one shard, so a {@code CALL} may count it. */
class KeyCountPoolsTest {
    private static final PoolDefinition LATE_POOL = new PoolDefinition("late", 1, 1, 1, List.of(0), "", 0, 0);
    private static final PoolCatalog WITH_POOL = new PoolCatalog(List.of(LATE_POOL), null);
    private static final PoolCatalog WITH_PROPOSAL = new PoolCatalog(List.of(), LATE_POOL);
    private static final String CALL = "CALL 1 -1 0  DBSIZE";

    private final RouterFixture fixture = RouterFixture.createWithShardCount(
            1,
            ClusterIds.createClusterId(1, true, 77),
            RouterSettings.createDefault(RouterFixture.COORDINATORS).withOrderedTimeout(1_000));
    private final RecordingClient client = new RecordingClient(fixture.router);

    @Test
    void orderedCountIncludesAPoolThatOnlyAGroupKnows() {
        client.sendCommands("DBSIZE");

        assertThat(answerRequests(WITH_POOL)).isEqualTo(":14\r\n");
    }

    @Test
    void orderedCountTimesOutWhileAProposalIsOpen() {
        client.sendCommands("DBSIZE");

        assertThat(answerRequests(WITH_PROPOSAL)).startsWith("-TIMEOUT the router cannot confirm");
    }

    @Test
    void callCountsTheOnlyShard() {
        client.sendCommands("MULTIPLEX POOLS", CALL);

        assertThat(answerRequests(PoolCatalog.EMPTY)).endsWith(":7\r\n");
    }

    @Test
    void callSpansShardsWithAPoolThatOnlyAGroupKnows() {
        client.sendCommands("MULTIPLEX POOLS", CALL);

        assertThat(answerRequests(WITH_POOL)).contains("-CROSSSLOT");
    }

    @Test
    void callIsRetryableWhileAProposalIsOpen() {
        client.sendCommands("MULTIPLEX POOLS", CALL);

        assertThat(answerRequests(WITH_PROPOSAL)).contains("-TRYAGAIN the router cannot confirm");
    }

    /** Answers for 2 s like a group that has {@code catalog}, and 7 keys in each shard. Returns the client's output. */
    private String answerRequests(PoolCatalog catalog) {
        for (int elapsedMillis = 0; elapsedMillis < 2_000; elapsedMillis += 10) {
            for (SentMessage<DataRequest> request : fixture.takeRequests()) {
                boolean isPoolRead = RouterFixture.formatCommand(request).equals("SHARDPOOLS");
                fixture.sendReply(request, isPoolRead ? new String(catalog.encodeReply(), ISO_8859_1) : ":7\r\n", 5);
            }
            fixture.environment.advanceMillis(10);
        }
        return client.takeOutput();
    }
}
