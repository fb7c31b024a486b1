package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.transport.Ports;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryProbeTest {
    private static final String HOST = "127.0.0.1";

    @Test
    void releasesItsPortBeforeCloseReturns(@TempDir Path directory) throws IOException {
        int port = Ports.reserveRange(6);
        String address = HOST + ":" + port;
        ZooKeeperSettings settings =
                new ZooKeeperSettings(directory, HOST, port, address, List.of(address), null, null, null);

        for (int i = 0; i < 200; i++) {
            Ensemble ensemble = Ensemble.createInitial(List.of(address));
            MemberReport report = new MemberReport(
                    "a", address, ensemble, new MemberHistory(i % 2 == 0, i, true), 0, 0, ensemble, List.of());
            try (HistoryProbe probe = new HistoryProbe(settings, () -> report, _ -> {})) {
                // A query can time out on a loaded machine, and its caller then repeats it.
                MemberReport answer = await().pollInSameThread()
                        .pollDelay(Duration.ZERO)
                        .ignoreException(SocketTimeoutException.class)
                        .until(() -> probe.queryReport(address), _ -> true);
                assertThat(answer).isEqualTo(report);
            }
        }
    }
}
