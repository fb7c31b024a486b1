package io.shardgate.transport;

import static io.shardgate.transport.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.transport.security.SecuritySettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StallReporterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void reportsWhileTheObservedEventLoopIsBlockedAndNotAfterwards() throws Exception {
        try (TestNode coordinator = new TestNode(
                        TransportSettings.createDefault(SecuritySettings.NONE), "c0", Service.COORDINATOR);
                TestNode reporter = new TestNode();
                TestNode observed = new TestNode()) {
            String address =
                    coordinator.environment.startListener(TestNode.ANY_PORT).toString();
            CompletableFuture<Void> unblocked = new CompletableFuture<>();
            observed.environment.execute(unblocked::join);
            try {
                new StallReporter(reporter.environment, observed.environment, "a0", List.of(address)).startReports();
                assertThat(takeElement(coordinator.messages)).isInstanceOf(StallReport.class);
                await().atMost(TIMEOUT).until(() -> coordinator.messages.contains(new StallReport("a0", true, false)));
                coordinator.messages.clear();
            } finally {
                unblocked.complete(null);
            }

            await().atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(20))
                    .until(() -> observed.environment
                            .callAsync(() -> coordinator.messages.contains(new StallReport("a0", false, false)))
                            .join());
        }
    }
}
