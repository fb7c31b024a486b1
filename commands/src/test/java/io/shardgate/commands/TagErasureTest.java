package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.RequestIds;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TagErasureTest {
    private static final String EMAIL = "a@example.test";
    private static final byte[][] PURCHASE =
            InMemoryShard.encodeArguments(InMemoryShard.createTxn("HINCRBY {p}:profile gold 1", "HGETALL {p}:profile"));

    private final InMemoryShard shard = new InMemoryShard().useLimits(256, 512);
    private final byte[] expiringId = RequestIds.generateUuidV7(shard.timeMillis, new SplittableRandom(-1));

    @Test
    void deletesEveryKeyOfTheTagAndNoOther() {
        shard.runTxn("HSET {p}:profile email " + EMAIL.repeat(100), "SET p 1 EX 100", "SET lock:{p} 1");
        shard.runLine("SET {q}:profile 1");

        assertThat(runWrite("erasure".getBytes(UTF_8), InMemoryShard.encodeArguments("ERASETAG", "p")))
                .isEqualTo(":3");
        assertThat(shard.countRows("@EHJ")).isEqualTo(1);
        shard.runLine("SET p 2");
        assertThat(runWrite("erasure".getBytes(UTF_8), InMemoryShard.encodeArguments("ERASETAG", "p")))
                .isEqualTo(":3");
        assertThat(shard.runLine("GET p")).isEqualTo("$1 2");
    }

    @Test
    void earlierRequestIdsLoseTheirRepliesAndNeverRunAgain() {
        shard.runLine("HSET {p}:profile email " + EMAIL);
        String otherUuid = new String(RequestIds.generateUuidV7(shard.timeMillis, new SplittableRandom(-2)), UTF_8);
        List<byte[]> requestIds = List.of(
                expiringId,
                "receipt-1".getBytes(UTF_8),
                new byte[] {-1, -1},
                ("permanent:" + otherUuid).getBytes(UTF_8));
        requestIds.forEach(
                requestId -> assertThat(runWrite(requestId, PURCHASE)).contains(EMAIL));

        shard.runLine("ERASETAG p");

        for (byte[] requestId : requestIds) {
            assertThat(runWrite(requestId, PURCHASE)).isEqualTo("-REQIDEXPIRED its hash tag was erased");
            assertThat(shard.runCommand("GETREPLY", "p", new String(requestId, ISO_8859_1)))
                    .isEqualTo("_");
        }
        assertThat(shard.countRows("H")).isZero();
        assertThat(runWrite("receipt-2".getBytes(UTF_8), PURCHASE))
                .startsWith("*2 :1")
                .isEqualTo(runWrite("receipt-2".getBytes(UTF_8), PURCHASE));
    }

    @Test
    void purgeIsRequestedAgainOnceNoRowHasTheData() {
        byte[] purgeKey = {RowTables.PURGE_REQUEST};
        shard.runLine("HSET {p}:profile email " + EMAIL);
        runWrite(expiringId, PURCHASE);
        runWrite("receipt-1".getBytes(UTF_8), PURCHASE);
        shard.runLine("ERASETAG p");
        byte[] firstRequest = shard.rows.get(purgeKey);

        expireAllRequestIds();
        byte[] secondRequest = shard.rows.get(purgeKey);
        shard.runLine("SET q 1");
        expireAllRequestIds();

        assertThat(shard.rows.values()).noneMatch(row -> new String(row, ISO_8859_1).contains(EMAIL));
        assertThat(secondRequest).isNotEqualTo(firstRequest).isEqualTo(shard.rows.get(purgeKey));
    }

    @Test
    void keyInPlaceOfATagAndErasureInATransactionAreRefused() {
        assertThatThrownBy(() -> shard.runLine("ERASETAG {p}:mail")).hasMessageContaining("without braces");
        assertThatThrownBy(() -> shard.runTxn("ERASETAG p")).hasMessageContaining("inside a transaction");
    }

    @Test
    void erasureHidesAReplyThatWasLoggedWhileItExecuted() {
        shard.runLine("SET p " + EMAIL);
        byte[][] login = InMemoryShard.encodeArguments("GETEX", "p");
        byte[][] erasure = InMemoryShard.encodeArguments("ERASETAG", "p");
        WriteResult speculated = shard.engine.executeWrite(shard, new byte[] {'e'}, erasure, shard.timeMillis);
        assertThat(runWrite(expiringId, login)).contains(EMAIL);

        shard.applyEntry(speculated.rebaseResult(shard.sequence + 1).changes());

        assertThat(runWrite(expiringId, login)).startsWith("-REQIDEXPIRED");
    }

    private void expireAllRequestIds() {
        shard.timeMillis += 2 * InMemoryShard.RETENTION_MILLIS;
        shard.expireRequestIds();
    }

    private String runWrite(byte[] requestId, byte[][] arguments) {
        return InMemoryShard.formatReply(shard.runWrite(requestId, arguments).reply());
    }
}
