package io.shardgate.acceptance.operations;

import static io.shardgate.acceptance.fixture.ClusterFixture.HOST;
import static io.shardgate.acceptance.fixture.ClusterFixture.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import redis.clients.jedis.Jedis;

/** A Valkey process with a configuration file, and without persistence. */
final class ValkeyServer implements AutoCloseable {
    private final int port = Ports.reserveRange(1);
    private final Path configurationFile;
    private RunningCommand process;
    private Jedis client;

    ValkeyServer(Path parentDirectory) throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "valkey");
        configurationFile = Files.write(
                directory.resolve("valkey.conf"),
                List.of("bind " + HOST, "port " + port, "dir " + directory, "save \"\"", "repl-diskless-sync-delay 0"));
        startProcess();
    }

    int getPort() {
        return port;
    }

    Jedis getClient() {
        return client;
    }

    void restartProcess() {
        close();
        startProcess();
    }

    @Override
    public void close() {
        client.close();
        process.close();
    }

    private void startProcess() {
        process = new RunningCommand(
                List.of(RunningCommand.findProgram("valkey-server").toString(), configurationFile.toString()),
                Map.of());
        await().atMost(WAIT_TIMEOUT)
                .untilAsserted(() -> assertThat(process.readOutput()).contains("Ready to accept connections"));
        client = new Jedis(HOST, port, (int) WAIT_TIMEOUT.toMillis());
    }
}
