package io.shardgate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.admission.ReplySizeEstimator;
import io.shardgate.protocol.command.CommandTable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Large values must not make other calls of a client, or their own, fail needlessly. */
class JavaClientOverloadTest {
    private static final int LOGIN_BYTES = 300_000;

    @Test
    void smallFieldIsNotQueuedWithALargeFieldOfItsKey() {
        ReplySizeEstimator estimator = new ReplySizeEstimator();
        estimator.recordReply(getFieldShape(estimator, "saveGame"), LOGIN_BYTES);
        assertThat(estimator.estimateBytes(getFieldShape(estimator, "gold")))
                .as("estimate of the small read")
                .isLessThan(AdmissionLimits.BULK_BYTES);
    }

    @Test
    void unavailableGroupDoesNotDelayOtherLogins() {
        try (ClusterFixture cluster = ClusterFixture.startCluster(2, 1, 2);
                ShardgateClient client = ShardgateClient.connectToCluster(
                        createSettings(cluster.getRouterPort(0)).setCallTimeout(ClusterFixture.WAIT_TIMEOUT))) {
            Session session = client.createSession();
            for (String key : List.of("{a}:save", "{b}:save")) {
                session.executeCommand(Commands.setValue(key, "x".repeat(LOGIN_BYTES)));
                session.executeCommand(Commands.getValue(key));
            }
            cluster.listMemberIdsByRole(
                            cluster.locateKey("{a}:save").get("group").asInt())
                    .forEach(cluster::killNode);
            assertThat(IntStream.range(0, 20_000).mapToObj(_ -> session.submitCommand(Commands.getValue("{a}:save"))))
                    .doesNotContainNull();

            assertThat(session.submitCommand(Commands.getValue("{b}:save")))
                    .as("login on the healthy group")
                    .succeedsWithin(Duration.ofSeconds(5));
        }
    }

    @Test
    void uploadOnASlowLinkIsNotTakenForSilence() throws IOException {
        int routerPort = ClusterFixture.getSharedCluster().getRouterPort(0);
        try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> forwardSlowly(listener, routerPort));
            try (ShardgateClient client = ShardgateClient.connectToCluster(
                    createSettings(listener.getLocalPort()).setCallTimeout(Duration.ofSeconds(20)))) {
                assertThat(client.createSession()
                                .submitCommand(Commands.setValue("slow upload", "x".repeat(8_000_000))))
                        .as("upload")
                        .succeedsWithin(ClusterFixture.WAIT_TIMEOUT);
            }
        }
    }

    private static ClientSettings createSettings(int port) {
        return new ClientSettings(List.of(ClusterFixture.HOST + ":" + port));
    }

    private static int getFieldShape(ReplySizeEstimator estimator, String field) {
        return estimator.getShape(CommandTable.parseCommand(Stream.of("HGET", "{p1}:profile", field)
                .map(text -> text.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new)));
    }

    private static void forwardSlowly(ServerSocket listener, int routerPort) {
        try {
            while (true) {
                Socket client = listener.accept();
                Socket router = new Socket(InetAddress.getLoopbackAddress(), routerPort);
                Thread.startVirtualThread(() -> copySlowly(client, router));
                Thread.startVirtualThread(() -> copySlowly(router, client));
            }
        } catch (IOException _) {
            // The listener was closed.
        }
    }

    /** Copies at most 800 KB/s. */
    private static void copySlowly(Socket source, Socket destination) {
        byte[] buffer = new byte[8_000];
        try (source;
                destination) {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                destination.getOutputStream().write(buffer, 0, length);
                Thread.sleep(10);
            }
        } catch (IOException | InterruptedException _) {
            // One side has closed the connection.
        }
    }
}
