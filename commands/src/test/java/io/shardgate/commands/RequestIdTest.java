package io.shardgate.commands;

import static io.shardgate.commands.InMemoryShard.RETENTION_MILLIS;
import static io.shardgate.commands.InMemoryShard.START_MILLIS;
import static io.shardgate.commands.InMemoryShard.encodeArguments;
import static io.shardgate.commands.InMemoryShard.formatReply;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.idempotency.RequestAdmission;
import io.shardgate.commands.idempotency.RequestKeys;
import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.commands.idempotency.RetentionState;
import io.shardgate.commands.idempotency.Uuid;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RequestIdTest {
    private static final String RANDOM_UUID = "9b2e4c1a-53f0-4d6e-8a11-0c7d2f5e6b34";
    private static final long DAY_MILLIS = 86_400_000;
    private static final long BATCH_MILLIS = RETENTION_MILLIS / 10;

    /** The digest of {@code INCR k}. */
    private static final long INCREMENT_DIGEST = 5472456844668591685L;

    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void retryGetsStoredReplyAndOriginalSequence() {
        assertThat(sendWrite("order-1", "INCR k")).isEqualTo(":1");
        shard.runLine("INCR k");
        WriteResult retry = shard.runWrite("order-1".getBytes(ISO_8859_1), encodeArguments("incr", "k"));
        assertThat(formatReply(retry.reply())).isEqualTo(":1");
        assertThat(retry.isDuplicate()).isTrue();
        assertThat(retry.sequence()).isEqualTo(1);
        assertThat(retry.changes()).isEmpty();
    }

    @Test
    void failedGuardAndErrorAreStored() {
        String purchase = "TXN 5 REQUIRE k gold GE 100 4 HINCRBY k gold -100";
        assertThat(sendWrite("purchase", purchase)).isEqualTo("*2 :0 :0");
        shard.runLine("HSET k gold 500");
        assertThat(sendWrite("purchase", purchase)).isEqualTo("*2 :0 :0");
        assertThat(sendWrite("increment", "INCR k")).startsWith("-WRONGTYPE");
        shard.runLine("DEL k");
        assertThat(sendWrite("increment", "INCR k")).startsWith("-WRONGTYPE");
    }

    @Test
    void differentCommandInTheSameScopeIsRefused() {
        sendWrite("id", "HSET {p}a bc d");
        for (String command : new String[] {"HSET {p}a b cd", "HMSET {p}a bc d", "HSET {p}b bc d", "INCR p"}) {
            assertThat(sendWrite("id", command)).startsWith("-REQIDREUSED ");
        }
        assertThat(shard.sequence).isEqualTo(1);
        assertThat(sendWrite("id", "INCR {q}a")).isEqualTo(":1");
    }

    @Test
    void checksRequestIdLength() {
        assertThat(sendWrite("", "INCR k")).startsWith("-ERR request ID of 0 bytes");
        assertThat(sendWrite("x".repeat(129), "INCR k")).startsWith("-ERR request ID of 129 bytes");
        assertThat(sendWrite("x".repeat(128), "INCR k")).isEqualTo(":1");
    }

    @Test
    void uuidTextIsCaseInsensitive() {
        String requestId = createUuid(START_MILLIS, 1);
        sendWrite(requestId, "INCR k");
        assertThat(sendWrite(requestId.toUpperCase(Locale.ROOT), "INCR k")).isEqualTo(":1");
    }

    @Test
    void otherIdsArePermanent() {
        String[] requestIds = {
            "order-1",
            "permanent:00000000-0000-4000-8000-000000000000",
            "00000000-0000-7000-0000-000000000000",
            "00000000000070008000000000000000"
        };
        for (int pass = 0; pass < 2; pass++) {
            for (int i = 0; i < requestIds.length; i++) {
                assertThat(sendWrite(requestIds[i], "INCR k")).isEqualTo(":" + (i + 1));
            }
            shard.runLine("INCR other");
            shard.timeMillis += 100 * RETENTION_MILLIS;
            assertThat(shard.expireRequestIds()).isNotEmpty();
        }
    }

    @Test
    void refusedIdStaysRefusedAfterTheClockStepsBack() {
        String requestId = createUuid(START_MILLIS - RETENTION_MILLIS - BATCH_MILLIS, 1);
        assertThat(sendWrite(requestId, "INCR k")).startsWith("-REQIDEXPIRED ");
        assertThat(shard.sequence).isEqualTo(1);
        shard.timeMillis -= RETENTION_MILLIS;
        assertThat(sendWrite(requestId, "INCR k")).startsWith("-REQIDEXPIRED ");
        assertThat(shard.sequence).isEqualTo(1);
        assertThat(sendWrite(createUuid(START_MILLIS - RETENTION_MILLIS, 1), "INCR k"))
                .isEqualTo(":1");
    }

    @Test
    void lastIdOfABatchExpiresOneMillisecondAfterItsRetention() {
        long idMillis = (START_MILLIS / BATCH_MILLIS + 1) * BATCH_MILLIS - 1;
        shard.timeMillis = idMillis + RETENTION_MILLIS;
        assertThat(sendWrite(createUuid(idMillis, 1), "INCR k")).isEqualTo(":1");

        shard.timeMillis++;

        assertThat(sendWrite(createUuid(idMillis, 2), "INCR k")).startsWith("-REQIDEXPIRED ");
        assertThat(sendWrite(createUuid(idMillis, 1), "DECR k")).startsWith("-REQIDEXPIRED ");
        assertThat(sendWrite(createUuid(idMillis + 1, 1), "INCR k")).isEqualTo(":2");
    }

    @Test
    void refusalThatAdvancesTheWatermarkCanBeRebased() {
        byte[] requestId = createUuid(START_MILLIS - DAY_MILLIS, 1).getBytes(ISO_8859_1);

        WriteResult rebased =
                shard.runWrite(requestId, encodeArguments("INCR", "k")).rebaseResult(7);

        assertThat(formatReply(rebased.reply())).startsWith("-REQIDEXPIRED ");
        assertThat(rebased.sequence()).isEqualTo(7);
    }

    @Test
    void retryIsNotReportedAsReuseAfterAnotherCommandWithItsIdExpired() {
        String requestId = createUuid(START_MILLIS, 1);
        assertThat(sendWrite(requestId, "INCR k")).isEqualTo(":1");
        shard.timeMillis += RETENTION_MILLIS + BATCH_MILLIS;
        assertThat(sendWrite(requestId, "DECR k")).startsWith("-REQIDEXPIRED ");
        shard.timeMillis = START_MILLIS;

        assertThat(sendWrite(requestId, "INCR k")).startsWith("-REQIDEXPIRED ");
        assertThat(sendWrite(requestId, "DECR k")).startsWith("-REQIDEXPIRED ");
    }

    /** Formats 2 and 3 store the refusal of an expired ID, with the digest of the refused command, in place of the ID's result. */
    @Test
    void storedRefusalAnswersEveryCommandWithItsId() {
        String requestId = createUuid(START_MILLIS, 1);
        String errorText = RequestIds.EXPIRED_ERROR_PREFIX + "not executed now";
        assertThat(sendWrite(requestId, "DECR k")).isEqualTo(":-1");
        replaceFirstExpiringRecord("k", new RequestRecord(INCREMENT_DIGEST, 2, RespWriter.encodeError(errorText)));

        assertThat(sendWrite(requestId, "DECR k")).isEqualTo("-" + errorText);
        assertThat(sendWrite(requestId, "INCR k")).isEqualTo("-" + errorText);
        assertThat(shard.sequence).isEqualTo(1);
    }

    @Test
    void newIdsAreAcceptedSoonAfterTheClockReturnsFromTheFuture() {
        assertThat(sendWrite(createUuid(START_MILLIS, 1), "INCR k")).isEqualTo(":1");
        shard.timeMillis = START_MILLIS + 1_000 * RETENTION_MILLIS;
        assertThat(shard.expireRequestIds()).isNotEmpty();
        long returnMillis = START_MILLIS + BATCH_MILLIS;
        String refusedId = createUuid(returnMillis, 2);
        assertThat(sendWrite(refusedId, "INCR k")).startsWith("-REQIDEXPIRED ");
        shard.timeMillis = returnMillis + BATCH_MILLIS;
        assertThat(sendWrite(createUuid(START_MILLIS, 1), "INCR k")).startsWith("-REQIDEXPIRED ");
        assertThat(sendWrite(refusedId, "INCR k")).startsWith("-REQIDEXPIRED ");
        assertThat(sendWrite(createUuid(shard.timeMillis, 3), "INCR k")).isEqualTo(":2");
    }

    @Test
    void steadyLoadKeepsRecordsBoundedWithFewRangeDeletions() {
        for (int second = 0; second < 600; second++) {
            shard.timeMillis += 1_000;
            shard.runLine("INCR k");
            assertThat(shard.rows.lowerKey(RowTables.createEndKey(RowTables.EXPIRING_REQUESTS)))
                    .startsWith(Arrays.copyOf(RequestKeys.createExpiringBound(shard.timeMillis), 7));
            shard.expireRequestIds();
            assertThat(shard.countRows("A")).isBetween(Math.min(second, 60L), 67L);
        }
        assertThat(shard.discardedRanges).hasSizeBetween(85, 95);
        assertThat(shard.scanCount).isZero();
    }

    @Test
    void idleShardStopsWritingEvenWithIdsFromTheFuture() {
        assertThat(shard.expireRequestIds()).isEmpty();
        for (int i = 0; i < 100; i++) {
            shard.timeMillis = Uuid.MAX_TIME_MILLIS - i * RETENTION_MILLIS;
            sendWrite(createUuid(shard.timeMillis, i), "INCR k");
        }
        shard.timeMillis = START_MILLIS;
        shard.runLine("INCR k");
        assertThat(RetentionState.loadState(shard).batchEndsMillis()).hasSize(RetentionState.MAX_BATCH_COUNT);
        for (int second = 0; second < 600; second++) {
            shard.timeMillis += 1_000;
            shard.expireRequestIds();
        }
        assertThat(shard.sequence).isEqualTo(102);
        assertThat(shard.countRows("A")).isEqualTo(100);
    }

    @Test
    void bareUuidOfAnotherVersionIsRefusedUnlessItIsRecorded() {
        assertThat(sendWrite(RANDOM_UUID, "INCR k")).startsWith("-ERR ").contains("UUIDv7", "permanent:");
        assertThat(shard.sequence).isZero();

        assertThat(sendWrite("permanent:" + RANDOM_UUID, "INCR k")).isEqualTo(":1");
        assertThat(sendWrite(RANDOM_UUID, "INCR k")).isEqualTo(":1");
    }

    @Test
    void prefixIsNotPartOfTheId() {
        assertThat(sendWrite("order-1", "INCR k")).isEqualTo(":1");
        assertThat(sendWrite("permanent:order-1", "INCR k")).isEqualTo(":1");
        assertThat(sendWrite("permanent:" + "x".repeat(128), "INCR k")).isEqualTo(":2");
        assertThat(sendWrite("permanent:" + "x".repeat(129), "INCR k")).startsWith("-ERR request ID of 129 bytes");
        assertThat(sendWrite("permanent:", "INCR k")).startsWith("-ERR request ID of 0 bytes");
    }

    @Test
    void repeatedPrefixIsNotPartOfTheId() {
        int writeCount = 0;
        for (int firstPrefixCount = 0; firstPrefixCount < 4; firstPrefixCount++) {
            for (String bareId : List.of("order-" + firstPrefixCount, createUuid(START_MILLIS, firstPrefixCount))) {
                String expectedReply = ":" + ++writeCount;
                for (int prefixCount : new int[] {firstPrefixCount, 0, 1, 2, 3, 1}) {
                    assertThat(sendWrite("permanent:".repeat(prefixCount) + bareId, "INCR k"))
                            .isEqualTo(expectedReply);
                }
            }
        }
    }

    @Test
    void repeatedPrefixMatchesTheRecordsOfAReleaseThatRemovesOnePrefix() {
        shard.storePermanentRecord("k", "permanent:permanent:order-1", INCREMENT_DIGEST, ":7");
        assertThat(sendWrite("permanent:permanent:permanent:order-1", "INCR k")).isEqualTo(":7");

        for (String bareId : List.of("order-2", createUuid(START_MILLIS, 1))) {
            sendWrite("permanent:permanent:" + bareId, "INCR k");
            assertThat(shard.rows)
                    .containsKey(RequestKeys.createPermanentKey(
                            new byte[] {'k'}, ("permanent:" + bareId).getBytes(ISO_8859_1)));
        }
    }

    @Test
    void idsOfFormat1GetTheirReplies() {
        shard.storePermanentRecord("k", RANDOM_UUID, INCREMENT_DIGEST, ":7");
        shard.storePermanentRecord("k", "permanent:order-1", INCREMENT_DIGEST, ":8");

        assertThat(sendWrite(RANDOM_UUID, "INCR k")).isEqualTo(":7");
        assertThat(sendWrite("permanent:" + RANDOM_UUID, "INCR k")).isEqualTo(":7");
        assertThat(sendWrite("permanent:order-1", "INCR k")).isEqualTo(":8");
    }

    @Test
    void uuidV7ExecutesOnceWithAndWithoutThePrefix() {
        String firstBareId = createUuid(START_MILLIS, 1);
        String firstPrefixedId = createUuid(START_MILLIS, 2);
        assertThat(sendWrite(firstBareId, "INCR k")).isEqualTo(":1");
        assertThat(sendWrite("permanent:" + firstBareId, "INCR k")).isEqualTo(":1");
        assertThat(sendWrite("permanent:" + firstPrefixedId, "INCR k")).isEqualTo(":2");
        assertThat(sendWrite(firstPrefixedId, "INCR k")).isEqualTo(":2");

        shard.timeMillis += DAY_MILLIS;
        shard.expireRequestIds();

        assertThat(sendWrite("permanent:" + firstBareId, "INCR k")).startsWith("-REQIDEXPIRED ");
        assertThat(sendWrite("permanent:" + firstPrefixedId.toUpperCase(Locale.ROOT), "INCR k"))
                .isEqualTo(":2");
    }

    @Test
    void idFarAheadIsRefusedUnlessItIsRecorded() {
        long limitMillis = START_MILLIS + RequestAdmission.MAX_AHEAD_MILLIS;
        for (long timeMillis : new long[] {limitMillis + 1, Uuid.MAX_TIME_MILLIS}) {
            assertThat(sendWrite(createUuid(timeMillis, 1), "INCR k"))
                    .startsWith("-ERR the request ID is too far in the future")
                    .endsWith("time=" + START_MILLIS);
        }
        assertThat(shard.sequence).isZero();

        assertThat(sendWrite(createUuid(limitMillis, 1), "INCR k")).isEqualTo(":1");
        shard.timeMillis -= DAY_MILLIS;
        assertThat(sendWrite(createUuid(limitMillis, 1), "INCR k")).isEqualTo(":1");
    }

    @Test
    void futureWatermarkOfFormat1BlocksNothingIfItsRecordsExist() {
        storeFormat1Retention(START_MILLIS + 30 * DAY_MILLIS, START_MILLIS - RETENTION_MILLIS);
        assertThat(sendWrite(createUuid(START_MILLIS, 1), "INCR k")).isEqualTo(":1");
    }

    @Test
    void shardThatDiscardedFutureRecordsSuggestsATimeThatItAccepts() {
        long watermarkMillis = START_MILLIS + 30 * DAY_MILLIS;
        storeFormat1Retention(watermarkMillis, watermarkMillis);

        assertThat(sendWrite(createUuid(START_MILLIS, 1), "INCR k"))
                .startsWith("-REQIDEXPIRED ")
                .endsWith("time=" + watermarkMillis);
        assertThat(sendWrite(createUuid(watermarkMillis, 1), "INCR k")).isEqualTo(":1");
    }

    @Property(tries = 200, seed = "1")
    void writeTakesEffectAtMostOnceWhileTheClockJumps(@ForAll long seed, @ForAll boolean isDiscardDelayed) {
        Random random = new Random(seed);
        InMemoryShard jumpingShard = new InMemoryShard(isDiscardDelayed, random);
        Map<Integer, String> firstReplies = new HashMap<>();
        Set<Integer> refusedIndexes = new HashSet<>();
        Set<Integer> recordedIndexes = new HashSet<>();
        long latestMillis = START_MILLIS;
        for (int step = 0; step < 400; step++) {
            jumpingShard.timeMillis += random.nextLong(-20_000, 22_000);
            latestMillis = Math.max(latestMillis, jumpingShard.timeMillis);
            if (random.nextBoolean()) {
                jumpingShard.expireRequestIds();
            }
            int index = random.nextInt(200);
            long idMillis = START_MILLIS + (index - 30) * 3_000L;
            String reply = formatReply(jumpingShard
                    .runWrite(createUuid(idMillis, index).getBytes(ISO_8859_1), encodeArguments("INCR", "k"))
                    .reply());
            if (!reply.contains("watermark")) {
                recordedIndexes.add(index);
            }
            if (reply.startsWith("-REQIDEXPIRED ")) {
                assertThat(idMillis).isLessThan(latestMillis - RETENTION_MILLIS);
                refusedIndexes.add(index);
            } else {
                assertThat(refusedIndexes).doesNotContain(index);
                firstReplies.putIfAbsent(index, ":" + (firstReplies.size() + 1));
                assertThat(reply).isEqualTo(firstReplies.get(index));
            }
        }
        jumpingShard.timeMillis = START_MILLIS + 1_000 * RETENTION_MILLIS;
        jumpingShard.expireRequestIds();
        assertThat(jumpingShard.countRows("A")).isEqualTo(isDiscardDelayed ? recordedIndexes.size() : 0);
    }

    private void replaceFirstExpiringRecord(String hashTag, RequestRecord record) {
        byte[] key = shard.rows.ceilingKey(RowTables.createStartKey(RowTables.EXPIRING_REQUESTS));
        shard.rows.put(key, record.encodeRow(key, hashTag.getBytes(ISO_8859_1)));
    }

    private void storeFormat1Retention(long watermarkMillis, long discardedMillis) {
        shard.rows.put(
                RowTables.createStartKey(RowTables.RETENTION),
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(watermarkMillis)
                        .putLong(discardedMillis)
                        .array());
    }

    private static String createUuid(long timeMillis, long seed) {
        return new String(RequestIds.generateUuidV7(timeMillis, new Random(seed)), ISO_8859_1);
    }

    private String sendWrite(String requestId, String commandLine) {
        return formatReply(shard.runWrite(requestId.getBytes(ISO_8859_1), encodeArguments(commandLine.split(" ")))
                .reply());
    }
}
