package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** The TLS library keeps an incomplete record where the router cannot measure it, so each connection counts the largest one. */
class TlsMemoryTest {
    private static final int MAX_RECORD_BYTES = 16_384 + 2_048 + 5;

    @Test
    void countsARecordForEachConnection() throws IOException {
        try (ServerFixture fixture =
                new ServerFixture(RespServerSettings.createForMemory(512 << 20, 1024 << 20, true), null, 1_500)) {
            Socket client = fixture.connectClient();
            client.getOutputStream().write("PING\r\n".getBytes(US_ASCII));

            assertThat(client.getInputStream().read()).isEqualTo('+');
            assertThat(fixture.server.getUsedBytes()).isGreaterThanOrEqualTo(MAX_RECORD_BYTES);
        }
    }

    @Test
    void acceptsOnlyTheConnectionsWhoseBuffersFit() {
        assertThat(RespServerSettings.createForMemory(512 << 20, 1024 << 20, true)
                        .maxConnectionCount())
                .isEqualTo(10_000);
        assertThat(RespServerSettings.createForMemory(100 << 20, 200 << 20, false)
                        .maxConnectionCount())
                .isEqualTo(10_000);
        assertThat(RespServerSettings.createForMemory(100 << 20, 200 << 20, true)
                        .maxConnectionCount())
                .isLessThan((100 << 20) / MAX_RECORD_BYTES);
    }
}
