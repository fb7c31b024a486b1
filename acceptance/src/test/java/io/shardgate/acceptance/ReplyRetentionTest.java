package io.shardgate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.Callback;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.ShardgateException;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A login that waits in a burst reaches the old generation. If it then keeps its reply from young collections, the replies of a burst fill
 * the heap. A second JVM with a known collector checks one reply.
 */
class ReplyRetentionTest {
    private static final Command<Map<String, String>> LOGIN = Commands.getAllFields("inventory");

    @Test
    void youngCollectionFreesTheReplyOfAPromotedCallback() throws IOException {
        assertThat(runGameServer("callback")).contains("isReplyFreed=true");
    }

    @Test
    @ExpectedFailure("isReplyFreed=false")
    void youngCollectionFreesTheReplyOfAPromotedFuture() throws IOException {
        assertThat(runGameServer("future")).contains("isReplyFreed=true");
    }

    private static String runGameServer(String callStyle) throws IOException {
        try (ClusterFixture cluster = ClusterFixture.startCluster(1, 1, 1)) {
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-XX:+UseSerialGC",
                            "-Xmx128m",
                            "-cp",
                            System.getProperty("java.class.path"),
                            ReplyRetentionTest.class.getName(),
                            ClusterFixture.HOST + ":" + cluster.getRouterPort(0),
                            callStyle)
                    .redirectErrorStream(true)
                    .start();
            return new String(process.getInputStream().readAllBytes(), UTF_8);
        }
    }

    /** The {@code arguments} are the router's address and the call style. */
    public static void main(String[] arguments) {
        try (ShardgateClient client = ShardgateClient.connectToCluster(new ClientSettings(List.of(arguments[0])))) {
            Session session = client.createSession();
            CompletableFuture<WeakReference<Object>> reply = new CompletableFuture<>();
            Consumer<Map<String, String>> replyHandler = fields -> reply.complete(new WeakReference<>(fields));
            // The I/O thread runs this callback, so the login is promoted before it is sent.
            session.submitCommand(Commands.setFields("inventory", Map.of("sword", "1")), createCallback(_ -> {
                if (arguments[1].equals("future")) {
                    var _ = session.submitCommand(LOGIN).thenAccept(replyHandler);
                } else {
                    session.submitCommand(LOGIN, createCallback(replyHandler));
                }
                System.gc();
            }));
            WeakReference<Object> replyReference = reply.join();
            // After a further call, no stack frame of the I/O thread refers to the reply.
            session.executeCommand(LOGIN);
            runYoungCollection();
            System.out.println("isReplyFreed=" + replyReference.refersTo(null));
        }
    }

    private static void runYoungCollection() {
        WeakReference<Object> sentinel = new WeakReference<>(new Object());
        byte[][] garbage = new byte[1][];
        while (!sentinel.refersTo(null)) {
            garbage[0] = new byte[100_000];
        }
    }

    private static <T> Callback<T> createCallback(Consumer<T> resultHandler) {
        return new Callback<>() {
            @Override
            public void handleResult(T result) {
                resultHandler.accept(result);
            }

            @Override
            public void handleFailure(ShardgateException failure) {
                System.out.println("failure=" + failure);
                Runtime.getRuntime().halt(1);
            }
        };
    }
}
