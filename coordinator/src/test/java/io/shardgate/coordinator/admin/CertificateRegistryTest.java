package io.shardgate.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.MapMessage.CertificateReport;
import org.junit.jupiter.api.Test;

class CertificateRegistryTest {
    private long nowMillis;
    private final CertificateRegistry registry = new CertificateRegistry(() -> nowMillis);

    @Test
    void listsACertificateWhileItsProcessReportsIt() {
        registry.recordReport(new CertificateReport("storage-0-1", "CN=node", 60_000));

        nowMillis = 9_999;
        assertThat(registry.listProblems(59_000))
                .singleElement()
                .asString()
                .contains("CN=node of storage-0-1 expires at 1970-01-01T00:01:00Z");
        assertThat(registry.listProblems(61_000)).singleElement().asString().contains("expired at");

        nowMillis = 10_000;
        assertThat(registry.listProblems(61_000)).isEmpty();
    }
}
