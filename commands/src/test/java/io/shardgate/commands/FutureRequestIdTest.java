package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.RequestIds;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FutureRequestIdTest {
    private static final long CLOCK_OFFSET_MILLIS = 3 * 3_600_000;

    private final InMemoryShard shard = new InMemoryShard();

    /** A client whose attempt has an unknown outcome must keep its ID, so only a cancellation can resolve the write. */
    @Test
    void idFromAClockThatIsAheadCanBeCancelled() {
        long idMillis = shard.timeMillis + CLOCK_OFFSET_MILLIS;
        byte[] requestId = RequestIds.generateUuidV7(idMillis, new SplittableRandom(-1));

        assertThat(shard.runLine("CANCELREQUEST k " + new String(requestId, UTF_8)))
                .isEqualTo(":1");

        shard.timeMillis = idMillis;
        shard.expireRequestIds();
        shard.runWrite(requestId, InMemoryShard.encodeArguments("INCR", "k"));
        assertThat(shard.runLine("GET k")).isEqualTo("_");
    }
}
