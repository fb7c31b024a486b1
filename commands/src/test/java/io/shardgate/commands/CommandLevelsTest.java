package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.protocol.RequestIds;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandLevelsTest {
    private final InMemoryShard shard = new InMemoryShard();
    private final byte[] requestId = "receipt".getBytes(US_ASCII);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET k v EX 1",
                "SET k v KEEPTTL",
                "SET k v IFEQ w",
                "MSET k v",
                "GETDEL k",
                "PERSIST k",
                "ERASETAG k",
                "TXN 2 INCR k 5 SET {k}boost 1 EX 9",
                "TXN 4 REQUIRELEN {k}bag LT 9 2 INCR k",
                "TXN 2 STRLEN k 2 INCR k",
                "SHARDEXEC 2 INCR k 2 UNLINK k"
            })
    void refusalBelowTheFormatLevelLeavesTheRequestIdUnused(String line) {
        byte[] expiringId = RequestIds.generateUuidV7(shard.timeMillis, new SplittableRandom(1));

        assertThat(runAtLevel3(expiringId, line)).startsWith("-ERR the upgrade is unfinished");
        assertThat(runAtLevel3(requestId, line)).startsWith("-ERR the upgrade is unfinished");

        assertThat(shard.sequence).isZero();
        assertThat(runAtLevel4(line)).doesNotStartWith("-");
    }

    @Test
    void retryGetsTheStoredReplyBelowTheFormatLevel() {
        // Release 0.3.0 executed this command at level 3.
        String reply = runAtLevel4("INCRBYFLOAT k 1.5");

        assertThat(runAtLevel3(requestId, "INCRBYFLOAT k 1.5")).isEqualTo(reply);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET k v NX GET", "TXN 4 REQUIRE k f MISSING 4 HSET k f 1", "SHARDEXEC 4 SET k v BAD"})
    void commandOfLevel3Runs(String line) {
        assertThat(runAtLevel3(requestId, line)).doesNotStartWith("-");
    }

    private String runAtLevel4(String line) {
        return InMemoryShard.formatReply(shard.runWrite(requestId, InMemoryShard.encodeArguments(line.split(" ")))
                .reply());
    }

    private String runAtLevel3(byte[] id, String line) {
        long timeMillis = shard.timeMillis;
        WriteResult result = shard.engine.executeWrite(
                shard,
                new WriteRequest(id, InMemoryShard.encodeArguments(line.split(" "))),
                new TimeBounds(timeMillis, timeMillis, timeMillis, true, 0, 0, true));
        shard.applyEntry(result.changes());
        return InMemoryShard.formatReply(result.reply());
    }
}
