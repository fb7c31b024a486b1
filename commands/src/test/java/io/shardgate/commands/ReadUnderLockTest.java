package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.ExecutionContext;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitCommands.Attempt;
import io.shardgate.protocol.command.DataCommand;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads whose required sequence precedes the locks that they meet. */
class ReadUnderLockTest {
    private final InMemoryShard shard = new InMemoryShard();
    private long requiredSequence;

    @BeforeEach
    void createKeys() {
        shard.runLine("MSET {p}gold 1 {p}paid 1");
        shard.runLine("SET {p}lease 1 PX 100");
        requiredSequence = shard.sequence;
    }

    @ParameterizedTest
    @CsvSource({
        "INCR {p}gold, INCR {p}paid, MGET {p}gold {p}paid",
        "INCR {p}gold, INCR {p}paid, MGET {p}paid {p}gold",
        "INCR {p}gold, INCR {p}paid, TXN 2 GET {p}gold 2 GET {p}paid",
        "INCR {p}gold, DEL {p}paid, MGET {p}gold {p}paid",
        "INCR {p}gift, INCR {p}receipt, EXISTS {p}gift {p}receipt",
        "INCR {p}gift, INCR {p}receipt, SCAN 0 MATCH {p}*",
        "INCR {p}gift, DEL {p}paid, SCAN 0 MATCH {p}*",
        "INCR {p}gold, INCR {p}receipt, TXN 2 GET {p}gold 4 SCAN 0 MATCH {p}*"
    })
    void waitsIfItWouldShowALaterWriteOfTheSlotWithoutTheTransaction(String step, String laterWrite, String read) {
        long prepareSequence = prepareStep(step);
        assertThat(runRead(read).blockingLock()).isNull();

        shard.runLine(laterWrite);

        assertThat(runRead(read).blockingLock()).isNotNull().matches(lock -> lock.prepareSequence() == prepareSequence);
    }

    @ParameterizedTest
    @CsvSource({
        "INCR {p}gift, DEL {p}paid, GET {p}gift",
        "INCR {p}gold, INCR {p}paid, MGET {p}gold {p}absent",
        "INCR {p}gold, INCR {q}paid, MGET {p}gold {q}paid",
        "INCR {p}gold, INCR {p}receipt, SCAN 0 MATCH {p}*",
        "INCR {p}gift, INCR {q}receipt, SCAN 0 MATCH {p}*"
    })
    void doesNotWaitIfItsSlotHadTheReturnedState(String step, String laterWrite, String read) {
        prepareStep(step);
        shard.runLine(laterWrite);

        assertThat(runRead(read).blockingLock()).isNull();
    }

    @Test
    void waitsIfAKeyChangedBetweenAnotherKeysLockAndItsOwn() {
        long prepareSequence = prepareStep("INCR {p}gold");
        shard.runLine("INCR {p}paid");
        prepareStep("INCR {p}paid");

        assertThat(runRead("MGET {p}paid {p}gold").blockingLock())
                .isNotNull()
                .matches(lock -> lock.prepareSequence() == prepareSequence);
    }

    @Test
    void lockedKeyIsNotReportedAsExpired() {
        prepareStep("GET {p}lease");
        shard.timeMillis += 200;

        assertThat(runRead("GET {p}lease").deadlines())
                .matches(
                        deadlines -> deadlines.listExpiredKeys(shard.timeMillis).isEmpty());
        assertThat(runRead("TTL {p}lease").deadlines()).matches(deadlines -> deadlines.lacksGroupTime());
    }

    @Test
    void deletionOfExpiredKeysSkipsALockedOne() {
        shard.runLine("SET {p}offer 1 PX 100");
        prepareStep("GET {p}lease");
        shard.timeMillis += 200;

        assertThat(shard.runLine("SHARDEXPIRE {p}lease {p}offer")).isEqualTo("+OK");

        assertThat(shard.runLine("EXISTS {p}offer")).isEqualTo(":0");
        assertThat(runRead("EXISTS {p}lease").reply()).asString().isEqualTo(":1\r\n");
    }

    /** Returns the prepare sequence. */
    private long prepareStep(String step) {
        byte[] attemptId = RequestIds.generateUuidV7(shard.timeMillis, new SplittableRandom(-shard.sequence));
        DataCommand part = CommandTable.parseCommand(InMemoryShard.encodeArguments(InMemoryShard.createTxn(step)));
        Attempt attempt = new Attempt(attemptId, "home".getBytes(US_ASCII), 1, 250);
        assertThat(shard.runCommand(
                        CommitCommands.createPrepare(attempt, part, false).arguments()))
                .startsWith("*1 *2 :1");
        return shard.sequence;
    }

    private ReadResult runRead(String line) {
        return shard.engine.executeRead(
                shard, InMemoryShard.encodeArguments(line.split(" ")), ExecutionContext.WITHOUT_TIME, requiredSequence);
    }
}
