package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowTables;
import org.junit.jupiter.api.Test;

class SuccessiveErasuresTest {
    private static final String EMAIL = "a@example.test";
    private static final byte[] PURGE_KEY = {RowTables.PURGE_REQUEST};

    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void laterErasureDoesNotDelayThePurgeOfAnEarlierOnesReplies() {
        shard.runLine("SET p " + EMAIL);
        assertThat(shard.runLine("GETSET p other")).contains(EMAIL);
        shard.runLine("ERASETAG p");
        shard.timeMillis += InMemoryShard.RETENTION_MILLIS * 5 / 6;
        shard.runLine("SET q 1");
        shard.runLine("ERASETAG q");
        byte[] formerRequest = shard.rows.get(PURGE_KEY);
        assertThat(hasEmail()).isTrue();

        shard.timeMillis += InMemoryShard.RETENTION_MILLIS / 2;
        shard.expireRequestIds();

        assertThat(hasEmail()).isFalse();
        assertThat(shard.rows.get(PURGE_KEY))
                .as("the purge request after the stored reply has expired")
                .isNotEqualTo(formerRequest);

        formerRequest = shard.rows.get(PURGE_KEY);
        shard.timeMillis += InMemoryShard.RETENTION_MILLIS;
        shard.expireRequestIds();

        assertThat(shard.rows.get(PURGE_KEY))
                .as("the purge request after the records of the later erasure have expired")
                .isNotEqualTo(formerRequest);
    }

    private boolean hasEmail() {
        return shard.rows.values().stream().anyMatch(row -> new String(row, UTF_8).contains(EMAIL));
    }
}
