package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.Reply;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.function.LongUnaryOperator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Sends calls without {@code ENTRIES}, and tokens that a client of that mode has exported. */
class PlainCallTest extends RecoveryFixture {
    private final String otherKey =
            scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":item";

    PlainCallTest() {
        super(2, 2);
    }

    @Test
    void tokenOfAClientWithoutTransactionsCoversItsTrade() {
        long entry = getNewEntry(runCall("MULTIPLEX POOLS", "-1 0 first SET " + key + " old"));
        stopReplicationTo(scenario.getAsyncFollower(0));
        long homeEntry = getNewEntry(runCall("MULTIPLEX POOLS", "-1 0 trade " + formatTrade()));
        String token = exportEarlierToken(entry, homeEntry);

        for (int readIndex = 0; readIndex < 10; readIndex++) {
            assertThat(readValue(token)).as("the participant's value").isEqualTo("traded");
        }
    }

    @Test
    void tradeIsRefusedAfterALostWriteOnlyWithTheEntryOfItsShard() {
        long lostEntry = getSequence(loseWrite(this::incrementCounter));

        assertThat(runCall(PLAIN_HANDSHAKE, lostEntry + " 0 refused TXN 2 INCR " + key + " 2 INCR " + otherKey)
                        .getElement(2))
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
        assertThat(runCall(PLAIN_HANDSHAKE + " ENTRIES", "-1,0=" + lostEntry + " 0 trade " + formatTrade())
                        .getElement(2))
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
        assertThat(runCall(PLAIN_HANDSHAKE, "-1 0 trade " + formatTrade()).getElement(2))
                .hasToString("[1, [OK, OK]]");
    }

    /** Another client has imported the token of the other test. */
    @Test
    void entryFromAClientWithoutTransactionsCoversItsTradeInACall() {
        long entry = getNewEntry(runCall("MULTIPLEX POOLS", "-1 0 first SET " + key + " old"));
        stopReplicationTo(scenario.getAsyncFollower(0));
        runCall("MULTIPLEX POOLS", "-1 0 trade " + formatTrade());

        for (int readIndex = 0; readIndex < 10; readIndex++) {
            assertThat(runCall(PLAIN_HANDSHAKE, entry + " 0  GET " + key).getElement(2))
                    .hasToString("traded");
        }
    }

    /** A client without {@code ENTRIES} sends the same call whether it has evicted the entry of a lost write or never had one, so only a summary is safe. */
    @Test
    void callWithoutAnEntryIsRefusedAfterALostWriteOnlyWithASummary() {
        long startSummary = scenario.router.getRouter().getStartSummary();
        loseWrite(this::incrementCounter);

        assertThat(readWithSummary(startSummary).getText()).startsWith("BADTOKEN");
        assertThat(runCall(PLAIN_HANDSHAKE, "-1 0  GET " + key).getElement(2).isNull())
                .as("the read of a new session")
                .isTrue();
    }

    @Test
    void lostWriteIsRefusedAfterAMergeWithAnUnfoldedSummary() {
        assertThat(readLostWriteAfterMerge(LongUnaryOperator.identity()))
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    /** After a trade, a client without {@code ENTRIES} folds the summary like any entry. */
    @Test
    void lostWriteIsRefusedAfterAMergeWithAFoldedSummary() {
        assertThat(readLostWriteAfterMerge(FoldedSequences::foldSequence))
                .as("the read of a lost write after TOKENMERGE")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    /** Merges two branches of a session that began after a recovery. A second recovery loses the write of one branch. */
    private Reply readLostWriteAfterMerge(LongUnaryOperator summaryMapper) {
        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        SessionToken initial = parseToken(scenario.runCommand("SESSION", "NEW", "GET", otherKey)
                .getElement(0)
                .getText());
        assertThat(initial.getSummary()).isGreaterThan(SessionSummaries.INITIAL);
        String exported = initial.withSummary(summaryMapper.applyAsLong(initial.getSummary()))
                .toString();
        String merged = loseWrite(() -> {
            Reply write = scenario.runCommand("SESSION", exported, "REQID", "lost", "INCR", key);
            assertThat(write.getElement(1)).hasToString("1");
            return scenario.runCommand(
                            "TOKENMERGE", exported, write.getElement(0).getText())
                    .getText();
        });
        assertWriteIsLostAndRefused(merged);

        long entry = FoldedSequences.widenIfExact(parseToken(merged).getSequence(0));
        return runCall(PLAIN_HANDSHAKE, entry + " 1  GET " + key).getElement(2);
    }

    @Test
    void summaryOfACallIsRefusedOnlyByALaterRecovery() {
        recoverFrom(scenario.getAsyncFollower(0), () -> {});
        long startSummary = scenario.router.getRouter().getStartSummary();

        assertThat(readWithSummary(SessionSummaries.INITIAL).getText()).startsWith("BADTOKEN");
        assertThat(readWithSummary(startSummary).isNull()).isTrue();
    }

    private Reply readWithSummary(long summary) {
        String entries = "-1," + SessionSummaries.ENTRY_ID + "=" + SessionSummaries.markEviction(summary);
        return runCall("MULTIPLEX TRANSACTIONS SPLITS ENTRIES", entries + " 0  GET " + key)
                .getElement(2);
    }

    /** Returns the token of a client that has the entries {@code sequences}, each below 128, for the shards from 0 on. */
    private String exportEarlierToken(long... sequences) {
        ByteBuffer output = ByteBuffer.allocate(1 + Long.BYTES + 2 * sequences.length + Integer.BYTES)
                .put((byte) 1)
                .putLong(scenario.router.getRouter().getClusterId());
        for (int shardId = 0; shardId < sequences.length; shardId++) {
            assertThat(sequences[shardId]).isBetween(0L, 127L);
            output.put((byte) shardId).put((byte) sequences[shardId]);
        }
        CRC32C checksum = new CRC32C();
        checksum.update(output.array(), 0, output.position());
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(output.putInt((int) checksum.getValue()).array());
    }

    private String formatTrade() {
        return "TXN 3 SET " + otherKey + " traded 3 SET " + key + " traded";
    }
}
