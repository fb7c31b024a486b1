package io.shardgate.protocol;

import static io.shardgate.protocol.FoldedSequences.foldExactly;
import static io.shardgate.protocol.FoldedSequences.foldSequence;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SessionTokenTest {
    private static final long CLUSTER_ID = -42;
    private static final SessionToken EMPTY_TOKEN = SessionToken.createEmpty(CLUSTER_ID);

    private final SplittableRandom random = new SplittableRandom(Long.getLong("shardgate.fuzzSeed", 1));

    @Test
    void entryIsMissingOrAtItsHighestSequenceAndTextStaysBounded() {
        SessionToken token = EMPTY_TOKEN;
        for (int i = 0; i < 5_000; i++) {
            int shardId = random.nextInt(200);
            long sequence = random.nextLong(Long.MAX_VALUE) >>> random.nextInt(63);
            Map<Integer, Long> expected = readEntries(token);
            expected.merge(shardId, sequence, Math::max);
            token = SessionToken.parseToken(token.raiseEntry(shardId, sequence).encodeText(), CLUSTER_ID);
            assertThat(token.getSequence(shardId)).isEqualTo(expected.get(shardId));
            assertThat(expected).containsAllEntriesOf(readEntries(token));
            assertThat(token.toString()).matches("[A-Za-z0-9_-]{1,512}");
        }
    }

    @Test
    void fullTokenDropsOldestEntriesAndKeepsThoseInUse() {
        SessionToken token = EMPTY_TOKEN;
        for (int shardId = 1; shardId < 1_000; shardId++) {
            token = token.raiseEntry(0, shardId == 1 ? 7 : 0).raiseEntry(shardId, 1_000_000);
        }
        assertThat(readEntries(token))
                .containsEntry(0, 7L)
                .containsKeys(945, 999)
                .doesNotContainKeys(1, 900);
    }

    @Test
    void summaryStandsForAnEvictedEntryThroughFoldsAndMerges() {
        SessionToken earlier = EMPTY_TOKEN.withSummary(400).raiseEntry(0, 7);
        SessionToken token = EMPTY_TOKEN.withSummary(500);
        for (int shardId = 0; shardId < 200; shardId++) {
            token = token.raiseEntry(shardId, 9);
        }

        assertThat(earlier.getInheritedSequence(1)).isEqualTo(SessionToken.NO_SEQUENCE);
        assertThat(List.of(
                        token,
                        SessionToken.parseToken(token.encodeText()),
                        token.foldOtherEntries(199),
                        token.mergeWith(EMPTY_TOKEN)))
                .map(each -> each.getInheritedSequence(0))
                .containsOnly(SessionSummaries.markEviction(500));
        assertThat(earlier.mergeWith(token).getInheritedSequence(0)).isEqualTo(SessionSummaries.markEviction(400));
    }

    @Test
    void raisingTheOldestEntryOfAFullTokenKeepsIt() {
        SessionToken token = EMPTY_TOKEN;
        for (int shardId = 0; shardId < 119; shardId++) {
            token = token.raiseEntry(shardId, 1);
        }
        assertThat(token.getSequence(0)).isEqualTo(1);
        SessionToken raised = token.raiseEntry(0, Long.MAX_VALUE);
        assertThat(raised.getSequence(0)).isEqualTo(Long.MAX_VALUE);
        assertThat(raised.encodeText()).hasSizeLessThanOrEqualTo(SessionToken.MAX_TEXT_LENGTH);
    }

    @Test
    void mergeKeepsCommonShardsAtTheLargerSequenceAndFoldsTheOthers() {
        SessionToken first = EMPTY_TOKEN.raiseEntry(1, 5).raiseEntry(2, 9).raiseEntry(3, 1);
        SessionToken second = EMPTY_TOKEN.raiseEntry(2, 4).raiseEntry(1, 6).raiseEntry(4, 1);
        assertThat(readEntries(first.mergeWith(second)))
                .isEqualTo(Map.of(1, 6L, 2, 9L, 3, foldExactly(1), 4, foldExactly(1)));
        assertThat(readEntries(first.mergeWith(SessionToken.parseToken("NEW".getBytes(US_ASCII), CLUSTER_ID))))
                .isEqualTo(Map.of(1, foldExactly(5), 2, foldExactly(9), 3, foldExactly(1)));
    }

    @Test
    void mergeWithAFoldedEntryKeepsTheLowerSequence() {
        SessionToken first = EMPTY_TOKEN.raiseEntry(1, 5).raiseEntry(2, foldSequence(5));
        SessionToken second = EMPTY_TOKEN.raiseEntry(1, foldSequence(9)).raiseEntry(2, foldSequence(9));
        assertThat(readEntries(first.mergeWith(second))).isEqualTo(Map.of(1, foldSequence(5), 2, foldSequence(5)));
    }

    @Test
    void mergeOfSequencesThatMaySpanARecoveryIsOpenEndedFromTheLower() {
        SessionToken first = EMPTY_TOKEN.raiseEntry(1, 5).raiseEntry(2, foldExactly(5));
        SessionToken second = EMPTY_TOKEN
                .raiseEntry(1, 5 + FoldedSequences.MIN_RECOVERY_GAP)
                .raiseEntry(2, 4 + FoldedSequences.MIN_RECOVERY_GAP);
        assertThat(readEntries(first.mergeWith(second)))
                .isEqualTo(Map.of(1, foldSequence(5), 2, foldExactly(4 + FoldedSequences.MIN_RECOVERY_GAP)));
    }

    @Test
    void mergeOfATimeAndASequencePrecedesEveryRecovery() {
        long timeEntry = foldSequence(SessionToken.NO_SEQUENCE, 1_000);
        assertThat(FoldedSequences.mergeSequences(timeEntry, 5)).isEqualTo(foldSequence(0));
    }

    @Test
    void exactEntryDiffersFromAnOpenEndedOneOnlyInThePaddingOfItsShardId() {
        byte[] exact = Base64.getUrlDecoder()
                .decode(EMPTY_TOKEN.raiseEntry(3, foldExactly(5)).encodeText());
        byte[] openEnded = Base64.getUrlDecoder()
                .decode(EMPTY_TOKEN.raiseEntry(3, foldSequence(5)).encodeText());

        assertThat(Arrays.copyOfRange(exact, 9, 11)).containsExactly(0x83, 0);
        assertThat(Arrays.copyOfRange(exact, 11, 20)).isEqualTo(Arrays.copyOfRange(openEnded, 10, 19));
    }

    @Test
    void refusesForeignOversizedAndAlteredTokens() {
        byte[] text = EMPTY_TOKEN.raiseEntry(3, 1).encodeText();
        assertThatThrownBy(() -> SessionToken.parseToken(text, 1)).hasMessageContaining("clusterId=-42");
        assertThatThrownBy(() -> SessionToken.parseToken(new byte[513])).hasMessageContaining("length=513");
        for (int i = 0; i < text.length; i++) {
            byte[] altered = text.clone();
            altered[i] = (byte) (altered[i] == 'A' ? 'B' : 'A');
            assertThatThrownBy(() -> SessionToken.parseToken(altered)).isInstanceOf(InvalidTokenException.class);
        }
    }

    @Test
    @Timeout(120)
    void randomContentWithValidChecksumIsRefusedOrUsable() {
        int iterationCount = Integer.getInteger("shardgate.fuzzIterations", 50_000);
        int acceptedCount = 0;
        for (int i = 0; i < iterationCount; i++) {
            byte[] bytes = new byte[5 + random.nextInt(random.nextBoolean() ? 30 : 380)];
            for (int index = 1; index < bytes.length; index++) {
                bytes[index] = (byte) random.nextInt(random.nextInt(4) == 0 ? 256 : 128);
            }
            bytes[0] = 1;
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, 0, bytes.length - 4);
            ByteBuffer.wrap(bytes).putInt(bytes.length - 4, (int) checksum.getValue());
            SessionToken token;
            try {
                token = SessionToken.parseToken(
                        Base64.getUrlEncoder().withoutPadding().encode(bytes));
            } catch (InvalidTokenException refused) {
                continue;
            }
            acceptedCount++;
            SessionToken updated =
                    token.raiseEntry(random.nextInt(128), Long.MAX_VALUE).mergeWith(token);
            assertThat(SessionToken.parseToken(updated.encodeText())).isEqualTo(updated);
        }
        assertThat(acceptedCount).isBetween(iterationCount / 50, iterationCount - iterationCount / 50);
    }

    private static Map<Integer, Long> readEntries(SessionToken token) {
        Map<Integer, Long> entries = new HashMap<>();
        token.visitEntries(entries::put);
        return entries;
    }
}
