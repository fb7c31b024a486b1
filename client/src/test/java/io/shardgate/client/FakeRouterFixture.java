package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.client.FakeRouter.ReceivedCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** The base of tests that answer the calls of a real client by hand. */
@Timeout(60)
abstract class FakeRouterFixture {
    static final Command<Long> WRITE = Commands.incrementField("{p1}:profile", "gold", 5);
    static final Command<Long> READ = Commands.countFields("{p1}:profile");

    final BlockingQueue<ReceivedCall> calls = new LinkedBlockingQueue<>();
    final List<AutoCloseable> resources = new ArrayList<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    ReceivedCall answerCall(Session session, Command<Long> command, long newSequence) throws Exception {
        CompletableFuture<Long> result = session.submitCommand(command);
        ReceivedCall call = calls.take();
        call.sendReply(newSequence, ":1");
        assertThat(result.join()).isEqualTo(1);
        return call;
    }

    ShardgateException failCall(Session session, Command<Long> command, String... replies) throws Exception {
        CompletableFuture<Long> result = session.submitCommand(command);
        for (String reply : replies) {
            calls.take().sendReply(-1, reply);
        }
        return getFailure(result);
    }

    static ShardgateException getFailure(CompletableFuture<?> result) {
        return (ShardgateException) result.handle((value, failure) -> failure).join();
    }

    FakeRouter startRouter() throws IOException {
        FakeRouter router = new FakeRouter(calls::add);
        resources.add(router);
        return router;
    }

    ShardgateClient connectClient(ClientSettings settings) {
        ShardgateClient client = ShardgateClient.connectToCluster(settings);
        resources.add(0, client);
        return client;
    }

    static ClientSettings createSettings(FakeRouter... routers) {
        return new ClientSettings(
                        Arrays.stream(routers).map(FakeRouter::getAddress).toList())
                .setCallTimeout(Duration.ofSeconds(30))
                .setRouterTimeout(Duration.ofSeconds(30));
    }
}
