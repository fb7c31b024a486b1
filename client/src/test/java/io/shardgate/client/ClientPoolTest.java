package io.shardgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.FakeRouter.ReceivedCall;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.SessionToken;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClientPoolTest extends FakeRouterFixture {
    private static final Command<Long> POOL_WRITE = Commands.incrementField("{@eu:p1}:profile", "gold", 5);

    @Test
    void recordsTheSequenceOfAPoolThatIsAnnouncedDuringTheCall() throws Exception {
        FakeRouter router = startRouter();
        router.clusterId = ClusterIds.createClusterId(FakeRouter.SHARD_COUNT, true, 77);
        Session session = connectClient(createSettings(router)).createSession();

        CompletableFuture<Long> result = session.submitCommand(POOL_WRITE);
        ReceivedCall call = calls.take();
        call.announcePool("eu", 1);
        call.sendReply(10, ":1");

        assertThat(result.join()).isEqualTo(1);
        assertThat(SessionToken.parseToken(session.exportToken().getBytes(UTF_8)))
                .isEqualTo(SessionToken.createEmpty(router.clusterId).raiseEntry(FakeRouter.SHARD_COUNT, 10));
        assertThat(answerCall(session, POOL_WRITE, 11).getSequence()).isEqualTo(10);
    }

    @Test
    void refusedPoolLeavesTheTokenEmpty() throws Exception {
        FakeRouter router = startRouter();
        router.clusterId = ClusterIds.createClusterId(FakeRouter.SHARD_COUNT, true, 77);
        Session session = connectClient(createSettings(router)).createSession();

        assertThat(failCall(session, POOL_WRITE, "-ERR unknown pool 'eu'"))
                .isInstanceOf(NotAppliedException.class)
                .hasMessage("ERR unknown pool 'eu'");
        assertThat(session.exportToken())
                .isEqualTo(SessionToken.createEmpty(router.clusterId).toString());
    }
}
