package io.shardgate.acceptance.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.transport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

class PeakMemoryTest {
    /** Fills the record cache, and stores replies of 32 MB. The total gives each storage node 1 GiB. */
    @Test
    void nodeStaysWithinItsMemoryUnderTheLargestWrites() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.createUnstarted(Ports.reserveRange(42))) {
            cluster.runCommand(
                            "cluster",
                            "up",
                            "--detach",
                            "--groups=1",
                            "--routers=1",
                            "--shards=8",
                            "--memory=4608MiB",
                            "--base-port=" + cluster.getBasePort())
                    .assertSuccess();
            Path statusFile = Path.of("/proc/" + cluster.getPid("storage-0-0") + "/status");
            Random random = new Random(1);
            byte[] value = new byte[8_000_000];
            for (int index = 0; index < 200; index++) {
                random.nextBytes(value);
                String key = "{" + index + "}save";
                try (Jedis jedis = cluster.connectJedis(0)) {
                    jedis.set(key.getBytes(US_ASCII), value);
                    jedis.sendCommand(
                            () -> "TXN".getBytes(US_ASCII),
                            ("3 SET " + key + ":read 1 5 MGET" + (" " + key).repeat(4)).split(" ", -1));
                } catch (JedisException error) {
                    assertThat(error).hasMessageFindingMatch("TRYAGAIN|TIMEOUT|timed out");
                }
                assertThat(Long.parseLong(Files.readString(statusFile).replaceAll("(?s).*VmHWM:\\s+(\\d+).*", "$1")))
                        .as("the peak resident memory in KiB at index=%d", index)
                        .isLessThanOrEqualTo(1 << 20);
            }
        }
    }
}
