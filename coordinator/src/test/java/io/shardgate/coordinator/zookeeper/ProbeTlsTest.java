package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.shardgate.coordinator.zookeeper.ZooKeeperSettings.TlsKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class ProbeTlsTest extends EnsembleTestBase {
    private final Set<String> callerAddresses = ConcurrentHashMap.newKeySet();

    @Test
    void sendsPlainTextOnlyToAPeerThatHasSentIt() throws Exception {
        try (HistoryProbe current = startProbe(0, createTlsKeys());
                HistoryProbe former = startProbe(1, null)) {
            assertThatIOException().isThrownBy(() -> current.queryReport(getAddress(1)));
            assertThat(callerAddresses).isEmpty();

            createAwait()
                    .ignoreExceptions()
                    .until(() ->
                            former.queryReport(getAddress(0)) != null && current.queryReport(getAddress(1)) != null);
            assertThat(callerAddresses).containsOnly(getAddress(0), getAddress(1));
        }
    }

    @Test
    void refusesACertificateOfAnotherHost() throws Exception {
        String address = "127.0.0.2:" + basePort;
        try (HistoryProbe probe = startProbe(new ZooKeeperSettings(
                directory, "127.0.0.2", basePort, address, List.of(address), null, "secret", createTlsKeys()))) {
            createAwait()
                    .untilAsserted(() -> assertThatIOException()
                            .isThrownBy(() -> probe.queryReport(address))
                            .isInstanceOf(SSLHandshakeException.class));
            assertThat(callerAddresses).isEmpty();
        }
    }

    @Test
    void refusesAnAdvertisedHostWithAFinalDotThatZooKeeperCannotVerify() throws Exception {
        String address = "coordinator.test.:" + basePort;
        ZooKeeperSettings settings = new ZooKeeperSettings(
                directory,
                HOST,
                basePort,
                address,
                List.of(address),
                null,
                "secret",
                createTlsKeys("EC", "dns:coordinator.test"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ZooKeeperSecurity.configureTls(settings, settings.tls()))
                .withMessageContainingAll("host=coordinator.test.", "ends in a dot");
    }

    private HistoryProbe startProbe(int index, TlsKeys tls) throws IOException {
        return startProbe(createSettings(index, 3, null, "secret", tls));
    }

    private HistoryProbe startProbe(ZooKeeperSettings settings) throws IOException {
        if (settings.tls() != null) {
            Files.createDirectories(settings.dataDirectory());
            ZooKeeperSecurity.configureTls(settings, settings.tls());
        }
        Ensemble ensemble = Ensemble.createInitial(settings.coordinatorAddresses());
        MemberReport report = new MemberReport(
                "a",
                settings.advertisedAddress(),
                ensemble,
                new MemberHistory(true, 1, true),
                0,
                0,
                ensemble,
                List.of());
        return new HistoryProbe(settings, () -> report, callerAddresses::add);
    }

    private String getAddress(int index) {
        return HOST + ":" + (basePort + index * PORTS_PER_MEMBER);
    }
}
