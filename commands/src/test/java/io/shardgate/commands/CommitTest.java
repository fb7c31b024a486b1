package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.ChangeDecoder;
import io.shardgate.commands.keyspace.ExecutionContext;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.keyspace.KeyLockedException;
import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.transaction.Intent;
import io.shardgate.commands.transaction.LoggedTransaction;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitCommands.Attempt;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.DataCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands of two-phase commit, with the home's key {@code a} and the participant's keys of {@code b} in one shard. */
class CommitTest {
    private final InMemoryShard shard = new InMemoryShard().useLimits(256, 256);
    private final Attempt attempt = createAttempt(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100})
    void abortedIntentRestoresEveryRowAndChangesNoKey(int fieldCount) {
        IntStream.range(0, fieldCount).forEach(index -> shard.runLine("HSET b field" + index + " 1"));
        shard.runLine("SET {b}:text " + "x".repeat(1 + 10 * fieldCount));
        String[] reads = {"HGETALL b", "KEYVERSION b", "GET {b}:text", "KEYVERSION {b}:text"};
        String expected = shard.runTxn(reads);
        long rowCount = shard.countRows("@HJX");
        List<KeyChange> changes = recordChanges();

        assertThat(prepare("HSET b field0 2", "DEL {b}:text")).startsWith("*1 *2 :1");
        assertThat(shard.runRead(InMemoryShard.encodeArguments("HLEN", "b")).blockingLock())
                .isNotNull();
        assertThat(resolve(CommitCommands.ABORT_SEQUENCE)).isEqualTo(":1");

        assertThat(shard.runTxn(reads)).isEqualTo(expected);
        assertThat(shard.countRows("@HJX")).as("the rows, with the marker").isEqualTo(rowCount + 1);
        assertThat(changes).isEmpty();
    }

    @Test
    void logShowsOnlyTheWrittenKeysOfAResolutionAndItsHome() {
        shard.runLine("HSET b gold 1 level 7");
        List<KeyChange> changes = recordChanges();
        prepare("REQUIREVERSION {b}:absent 0", "HINCRBY b gold 2");

        resolve(shard.sequence);

        assertThat(changes).singleElement().isInstanceOfSatisfying(KeyChange.HashFields.class, hash -> {
            assertThat(hash.isWhole()).isFalse();
            assertThat(hash.fields()).singleElement().matches(field -> Arrays.equals(field.value(), encodeText("3")));
        });
        assertThat(LoggedTransaction.findTransaction(shard.lastEntry).otherKeys())
                .containsExactly(encodeText("a"));
    }

    @Test
    void delayedPrepareOfAResolvedAttemptIsNotAppliedAgain() {
        prepare("INCR b");
        long prepareSequence = shard.sequence;
        resolve(prepareSequence);

        prepare("INCR b");
        resolve(prepareSequence);

        assertThat(shard.runLine("GET b")).isEqualTo("$1 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "{b}:absent"})
    void tagWithALockedKeyHasNoRestorableContent(String key) {
        shard.runLine("SET b 1");
        prepare("SET " + key + " 2");

        assertThatThrownBy(() -> TagContent.readKeys(shard, encodeText("b"))).isInstanceOf(KeyLockedException.class);
    }

    @Test
    void erasureWaitsForTheLockOfAnAbsentKey() {
        prepare("SET {b}:gift 1");
        long prepareSequence = shard.sequence;

        assertThat(shard.runWrite(encodeText("erasure"), InMemoryShard.encodeArguments("ERASETAG", "b"))
                        .blockingLock())
                .isNotNull();

        resolve(prepareSequence);
        assertThat(shard.runLine("ERASETAG b")).isEqualTo(":1");
    }

    @Test
    void erasureOfTheHomeKeepsDecisionsAndAbortRecords() {
        String vote = "*2\r\n:1\r\n*1\r\n:5\r\n";
        Attempt aborted = createAttempt(2);
        runCommand(createDecide(attempt, vote));
        runCommand(CommitCommands.createQuery(aborted.homeKey(), aborted.attemptId()));

        assertThat(shard.runLine("ERASETAG a")).isEqualTo(":1");

        assertThat(runCommand(CommitCommands.createQuery(attempt.homeKey(), attempt.attemptId())))
                .isEqualTo("*3 $1 a $1 b :1");
        assertThat(shard.runCommand(createDecide(aborted, vote).arguments())).startsWith("-TXNRETRY");
    }

    @Test
    void resolutionWithoutAnIntentNeedsACommit() {
        assertThat(resolve(7)).isEqualTo(":0");

        assertThat(shard.sequence).isOne();
    }

    @Test
    void rebasedResolutionKeepsTheVersionOfAKeyThatItOnlyUnlocks() {
        shard.runLine("SET b 1");
        prepare("GET b");
        DataCommand resolve = CommitCommands.createResolve(encodeText("b"), attempt.attemptId(), shard.sequence);
        WriteResult result = shard.engine.executeWrite(shard, encodeText("id"), resolve.arguments(), shard.timeMillis);
        shard.runLine("SET other 1");

        shard.applyEntry(result.rebaseResult(shard.sequence + 1).changes());

        assertThat(shard.runLine("KEYVERSION b")).isEqualTo(":1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void queriedAttemptNeverCommits(int elapsedRetentionCount) {
        assertThat(runCommand(CommitCommands.createQuery(attempt.homeKey(), attempt.attemptId())))
                .isEqualTo("_");
        shard.timeMillis += elapsedRetentionCount * InMemoryShard.RETENTION_MILLIS;
        shard.expireRequestIds();

        assertThat(runCommand(createDecide(attempt, "*2\r\n:1\r\n*1\r\n:1\r\n")))
                .startsWith("-TXNRETRY");
        assertThat(shard.runLine("GET a")).isEqualTo("_");
    }

    @Test
    void onlyTheAttemptThatRanReportsACommit() {
        String vote = "*2\r\n:1\r\n*1\r\n:5\r\n";

        assertThat(runCommand(createDecide(attempt, vote))).isEqualTo("*1 *2 :1 *3 :1 :5 :2");
        assertThat(runCommand(createDecide(attempt, vote))).isEqualTo("*1 *2 :1 *3 :1 :5 :2");
        assertThat(runCommand(createDecide(createAttempt(2), "-TXNABORT 0 ERR\r\n")))
                .isEqualTo("*2 :1 *3 :1 :5 :2");
    }

    @Test
    void failedVoteNamesItsStepAndUndoesTheHome() {
        assertThat(runCommand(createDecide(attempt, "-TXNABORT 0 WRONGTYPE text\r\n")))
                .isEqualTo("-TXNABORT 1 WRONGTYPE text");

        assertThat(shard.runLine("GET a")).isEqualTo("_");
        assertThat(shard.countRows("X")).isZero();
    }

    @Test
    void decisionThatHasYieldedNeverCommits() {
        Attempt older = createAttempt(0);
        runCommand(CommitCommands.createPrepare(older, parseTxn("GET a"), false));
        DataCommand decide = createDecide(attempt, "*2\r\n:1\r\n*1\r\n:1\r\n");
        WriteRequest request = new WriteRequest(encodeText("id"), decide.arguments());
        TimeBounds time = TimeBounds.createExact(shard.timeMillis);
        assertThat(shard.engine.executeWrite(shard, request, time).blockingLock())
                .isNotNull();

        request.enableYielding();
        shard.applyEntry(shard.engine.executeWrite(shard, request, time).changes());
        runCommand(CommitCommands.createResolve(encodeText("a"), older.attemptId(), CommitCommands.ABORT_SEQUENCE));

        assertThat(runCommand(decide)).startsWith("-TXNRETRY");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void intentWhoseResolutionExceedsTheWriteLimitIsResolved(boolean isCommitted) {
        String keys = createKeys(8_000, 4_096);
        // Release 0.3.0 accepted this intent.
        DataCommand prepare = CommitCommands.createPrepare(attempt, parseTxn("DEL " + keys), false);
        RowBuffer rows = new RowBuffer(shard, false);
        prepare.getKeys().forEach(key -> KeyLock.lockKey(rows, RowKeys.createHeadKey(key), 1, true));
        rows.putRow(
                TransactionRows.createIntentKey(prepare.slot(), attempt.attemptId()),
                new Intent(prepare, new ExecutionContext(shard.timeMillis, 0)).encodeRow());
        shard.applyEntry(rows.collectChanges());

        assertThat(resolve(isCommitted ? shard.sequence : CommitCommands.ABORT_SEQUENCE))
                .isEqualTo(":1");

        assertThat(shard.runLine("EXISTS " + keys)).isEqualTo(isCommitted ? ":0" : ":8000");
    }

    @Test
    void prepareIsRefusedIfItsStepsAndUnlocksTogetherExceedTheWriteLimit() {
        String keys = createKeys(4_000, 4_096);
        long sequence = shard.sequence;

        assertThat(prepare("EXISTS " + keys)).startsWith("*1 *2 :1");
        resolve(CommitCommands.ABORT_SEQUENCE);
        // Each new deadline logs the key's header, which has its value.
        assertThat(prepare(Arrays.stream(keys.split(" "))
                        .map(key -> "EXPIRE " + key + " 9")
                        .toArray(String[]::new)))
                .startsWith("-TOOLARGE the changes and the reply");

        assertThat(shard.sequence).isEqualTo(sequence + 2);
    }

    @Test
    void resolutionDoesNotConfirmAnIntentOfAnotherPrepareSequence() {
        prepare("GET b");
        long votedSequence = shard.sequence;
        resolve(CommitCommands.ABORT_SEQUENCE);
        prepare("GET b");

        assertThat(resolve(votedSequence)).isEqualTo(":0");

        assertThat(shard.runLine("SET b 1")).isEqualTo("+OK");
    }

    @Test
    void decisionThatExceededALimitNeverCommits() {
        shard.runCommand("HSET", "{a}:save", "data", "v".repeat(Limits.MAX_VALUE_BYTES));
        shard.runLine("SET {a}:lease 1 PX 1");
        shard.timeMillis += 2;
        // The rollback after the last step loads the expired key again, which exceeds the limit once more.
        String[] homeSteps = Stream.of(
                        Stream.of("EXISTS {a}:lease"),
                        Stream.generate(() -> "HSTRLEN {a}:save data").limit(8))
                .flatMap(steps -> steps)
                .toArray(String[]::new);
        byte[] partIndexes = new byte[homeSteps.length + 1];
        partIndexes[homeSteps.length] = 1;
        DataCommand decide = CommitCommands.createDecide(
                attempt,
                parseTxn(
                        Stream.concat(Stream.of(homeSteps), Stream.of("INCR b")).toArray(String[]::new)),
                parseTxn(homeSteps),
                partIndexes,
                new CommitDecision(encodeText("a"), List.of(new CommitDecision.Participant(encodeText("b"), 1))),
                List.of(encodeText("*2\r\n:1\r\n*1\r\n:1\r\n")));
        assertThat(runCommand(decide)).startsWith("-TOOLARGE");

        shard.runLine("DEL {a}:save");

        assertThat(runCommand(decide)).startsWith("-TOOLARGE");
        assertThat(runCommand(createDecide(createAttempt(2), "*2\r\n:1\r\n*1\r\n:1\r\n")))
                .as("another use of the request ID")
                .startsWith("-REQIDREUSED");
    }

    @Test
    void reportOfAnIntentDoesNotReadItsSteps() {
        DataCommand prepare = CommitCommands.createPrepare(attempt, parseTxn("SET b " + "v".repeat(100)), false);
        byte[] row = new Intent(prepare, ExecutionContext.WITHOUT_TIME).encodeRow();

        assertThat(TransactionRows.describeIfOverdue(
                        0,
                        TransactionRows.createIntentKey(prepare.slot(), attempt.attemptId()),
                        Arrays.copyOf(row, row.length - 105),
                        1_000))
                .hasValueSatisfying(report -> {
                    assertThat(report.homeKey()).isEqualTo(encodeText("a"));
                    assertThat(report.participantKeys()).containsExactly(encodeText("b"));
                });
    }

    /** Returns the names, joined by spaces. */
    private String createKeys(int keyCount, int valueBytes) {
        shard.useLimits(LayoutLimits.DEFAULT.pageBytes(), LayoutLimits.DEFAULT.chunkBytes());
        List<String> keys =
                IntStream.range(0, keyCount).mapToObj(index -> "{b}" + index).toList();
        keys.forEach(key -> shard.runCommand("SET", key, "v".repeat(valueBytes)));
        return String.join(" ", keys);
    }

    private List<KeyChange> recordChanges() {
        List<KeyChange> changes = new ArrayList<>();
        ChangeDecoder decoder = new ChangeDecoder(shard.rows::get);
        shard.entryListener = entry -> changes.addAll(decoder.decodeEntry(shard.sequence + 1, entry));
        return changes;
    }

    private String prepare(String... steps) {
        return runCommand(CommitCommands.createPrepare(attempt, parseTxn(steps), false));
    }

    private String resolve(long prepareSequence) {
        return runCommand(CommitCommands.createResolve(encodeText("b"), attempt.attemptId(), prepareSequence));
    }

    private String runCommand(DataCommand command) {
        return InMemoryShard.formatReply(
                shard.runWrite(encodeText("id"), command.arguments()).reply());
    }

    private static DataCommand createDecide(Attempt decidedAttempt, String vote) {
        return CommitCommands.createDecide(
                decidedAttempt,
                parseTxn("INCR a", "INCR b", "INCR a"),
                parseTxn("INCR a", "INCR a"),
                new byte[] {0, 1, 0},
                new CommitDecision(encodeText("a"), List.of(new CommitDecision.Participant(encodeText("b"), 1))),
                List.of(encodeText(vote)));
    }

    private static Attempt createAttempt(int priority) {
        return new Attempt(
                RequestIds.generateUuidV7(InMemoryShard.START_MILLIS, new SplittableRandom(-1 - priority)),
                encodeText("a"),
                priority,
                250);
    }

    private static DataCommand parseTxn(String... steps) {
        return CommandTable.parseCommand(InMemoryShard.encodeArguments(InMemoryShard.createTxn(steps)));
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(US_ASCII);
    }
}
