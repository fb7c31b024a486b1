package io.shardgate.bench.verify;

import static io.shardgate.bench.history.Operation.Kind.FINAL_READ;
import static io.shardgate.bench.history.Operation.Kind.FRESH_READ;
import static io.shardgate.bench.history.Operation.Kind.INITIAL_READ;
import static io.shardgate.bench.history.Operation.Kind.PURCHASE;
import static io.shardgate.bench.history.Operation.Kind.RESEND;
import static io.shardgate.bench.history.Operation.Kind.SESSION_READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.Outcome;
import io.shardgate.bench.history.HistoryHeader;
import io.shardgate.bench.history.HistoryWriter;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.history.Operation.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each operation lasts 5 ns. A purchase's ID is its price, and {@code spent} is the sum of the prices so far. */
class HistoryVerifierTest {
    private static final Dataset.Parameters DATASET = new Dataset.Parameters("test", 1024, 8, 0, 0);

    @TempDir
    Path directory;

    private final List<Operation> operations = new ArrayList<>();
    private int generatorIndex;
    private int playerId;
    private long sessionId = 1;

    @Test
    void acceptsConcurrentAndOtherSessionsOlderReads() throws IOException {
        addRead(SESSION_READ, 0, 0, 0);
        sessionId = 2;
        addPurchase(PURCHASE, 10, 100, 1, 100);
        addRead(FRESH_READ, 12, 0, 0);
        addPurchase(RESEND, 20, 100, 1, 100);
        sessionId = 1;
        addRead(SESSION_READ, 30, 0, 0);
        addRead(FINAL_READ, 40, 1, 100);
        assertThat(verifyOperations().isValid()).isTrue();
    }

    @Test
    void acceptsUnknownPurchasesThatApplyLateOrNever() throws IOException {
        addFailedPurchase(0, 100, Outcome.UNKNOWN);
        addFailedPurchase(0, 30, Outcome.UNKNOWN);
        addRead(FRESH_READ, 10, 0, 0);
        addPurchase(PURCHASE, 20, 7, 1, 7);
        addRead(FINAL_READ, 30, 2, 107);
        Verdict verdict = verifyOperations();
        assertThat(verdict.isValid()).isTrue();
        assertThat(verdict.unknownPurchaseCount()).isEqualTo(2);
    }

    @Test
    void acceptsThePurchasesOfAnEarlierRun() throws IOException {
        addRead(INITIAL_READ, 0, 50, 5000);
        addPurchase(PURCHASE, 10, 7, 51, 5007);
        addRead(FINAL_READ, 20, 51, 5007);
        assertThat(verifyOperations().isValid()).isTrue();
    }

    @Test
    void findsAWriteThatTheFinalStateLacks() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addRead(FINAL_READ, 10, 0, 0);
        assertViolation(ViolationKind.LOST_WRITE);
    }

    @Test
    void findsALostWriteWhoseCountWasReused() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addPurchase(PURCHASE, 2, 30, 1, 30);
        assertViolation(ViolationKind.LOST_WRITE);
    }

    @Test
    void findsALostWriteThatAnUnknownPurchaseReplaced() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addFailedPurchase(10, 30, Outcome.UNKNOWN);
        addRead(FINAL_READ, 20, 1, 30);
        assertViolation(ViolationKind.DIVERGENT_STATE);
    }

    @Test
    void findsAResendWithAnotherReply() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addPurchase(RESEND, 10, 100, 2, 200);
        assertViolation(ViolationKind.DUPLICATE_WRITE);
    }

    @Test
    void findsAWriteAppliedTwiceBesideAnUnknownPurchase() throws IOException {
        addFailedPurchase(0, 30, Outcome.UNKNOWN);
        addPurchase(PURCHASE, 0, 100, 2, 200);
        assertViolation(ViolationKind.DUPLICATE_WRITE);
    }

    @Test
    void findsARefusedWriteThatWasApplied() throws IOException {
        addFailedPurchase(0, 30, Outcome.NOT_APPLIED);
        addRead(FINAL_READ, 10, 1, 30);
        assertViolation(ViolationKind.UNEXPLAINED_WRITE);
    }

    @Test
    void findsAReadOlderThanTheSessionsOwnWrite() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addRead(SESSION_READ, 10, 0, 0);
        assertViolation(ViolationKind.STALE_TOKEN_READ);
    }

    @Test
    void findsAReadOlderThanTheSessionsWriteToAnotherPlayerOfTheShard() throws IOException {
        addRead(SESSION_READ, 0, 0, 0);
        sessionId = 2;
        addPurchase(PURCHASE, 10, 100, 1, 100);
        sessionId = 1;
        playerId = 2;
        addPurchase(PURCHASE, 20, 30, 1, 30);
        playerId = 0;
        addRead(SESSION_READ, 30, 0, 0);
        assertViolation(ViolationKind.STALE_TOKEN_READ);
    }

    @Test
    void findsAStaleFreshRead() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        sessionId = 2;
        addRead(FRESH_READ, 10, 0, 0);
        assertViolation(ViolationKind.STALE_FRESH_READ);
    }

    @Test
    void findsAStaleLogin() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        sessionId = 2;
        addRead(SESSION_READ, 10, 0, 0);
        assertViolation(ViolationKind.STALE_FRESH_READ);
    }

    @Test
    void findsGoldWithoutItsCount() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addPurchase(PURCHASE, 10, 30, 2, 130);
        addRead(SESSION_READ, 11, 1, 130);
        assertViolation(ViolationKind.PARTIAL_WRITE);
    }

    @Test
    void findsAPurchaseWithoutItsItem() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addOperation(FINAL_READ, Outcome.OK, 10, 0, 1, 100, 0);
        assertViolation(ViolationKind.PARTIAL_WRITE);
    }

    @Test
    void findsAGuardThatFailedWithEnoughGold() throws IOException {
        addFailedPurchase(0, 30, Outcome.GUARD_FAILED);
        assertViolation(ViolationKind.WRONG_ANSWER);
    }

    @Test
    void refusesAHistoryWithoutFinalReads() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        assertThat(verifyOperations().formatText()).contains("INCOMPLETE, no final read of 1 player");
    }

    @Test
    void ignoresTheClocksOfOtherGenerators() throws IOException {
        addPurchase(PURCHASE, 0, 100, 1, 100);
        addRead(FINAL_READ, 10, 1, 100);
        generatorIndex = 1;
        addRead(FRESH_READ, 1_000_000, 0, 0);
        assertThat(verifyOperations().isValid()).isTrue();
    }

    @Test
    void derivesTheOrderOfGeneratorsFromValues() throws IOException {
        addPurchase(PURCHASE, 1000, 100, 1, 100);
        playerId = 2;
        addPurchase(PURCHASE, 1010, 30, 1, 30);
        generatorIndex = 1;
        addRead(SESSION_READ, 0, 1, 30);
        playerId = 0;
        addRead(FRESH_READ, 10, 0, 0);
        assertViolation(ViolationKind.STALE_FRESH_READ);
    }

    @Test
    void ordersLiveReadsAfterEveryHistory() throws IOException {
        addPurchase(PURCHASE, 1000, 100, 1, 100);
        HistoryVerifier verifier = new HistoryVerifier(writeHistories(), false);
        operations.clear();
        generatorIndex = HistoryVerifier.LIVE_GENERATOR_INDEX;
        addRead(FINAL_READ, 0, 0, 0);
        assertThat(verifier.verifyHistories(operations).violationCounts()).containsOnlyKeys(ViolationKind.LOST_WRITE);
    }

    @Test
    void refusesMissingAndRepeatedGenerators() throws IOException {
        generatorIndex = 1;
        addRead(FRESH_READ, 0, 0, 0);
        Path first = writeHistories().getFirst();
        assertThatThrownBy(() -> new HistoryVerifier(List.of(first), false)).hasMessageContaining("generatorCount=2");
        assertThatThrownBy(() -> new HistoryVerifier(List.of(first, first), false))
                .hasMessageContaining("both have generatorIndex=0");
    }

    private void assertViolation(ViolationKind expectedKind) throws IOException {
        Verdict verdict = verifyOperations();
        assertThat(verdict.isValid()).isFalse();
        assertThat(verdict.violationCounts()).containsOnlyKeys(expectedKind);
    }

    private Verdict verifyOperations() throws IOException {
        // A limit of 0 operations gives the empty shard 0 and the used shard 1 separate passes.
        return new HistoryVerifier(writeHistories(), false).verifyHistories(List.of(), 0);
    }

    private List<Path> writeHistories() throws IOException {
        List<Path> paths = new ArrayList<>();
        for (int index = 0; index <= generatorIndex; index++) {
            paths.add(directory.resolve("history-" + index));
            try (HistoryWriter writer =
                    new HistoryWriter(paths.getLast(), new HistoryHeader(DATASET, 2, index, generatorIndex + 1, 0))) {
                HistoryWriter.Appender appender = writer.createAppender();
                for (Operation operation : operations) {
                    if (operation.generatorIndex() == index) {
                        appender.appendOperation(operation);
                    }
                }
                writer.finishHistory();
            }
        }
        return paths;
    }

    private void addRead(Kind kind, long startNanos, long purchaseCount, long spent) {
        addOperation(kind, Outcome.OK, startNanos, 0, purchaseCount, spent, purchaseCount);
    }

    private void addPurchase(Kind kind, long startNanos, long price, long purchaseCount, long spent) {
        addOperation(kind, Outcome.OK, startNanos, price, purchaseCount, spent, -1);
    }

    private void addFailedPurchase(long startNanos, long price, Outcome outcome) {
        addOperation(PURCHASE, outcome, startNanos, price, 0, 0, -1);
    }

    private void addOperation(
            Kind kind, Outcome outcome, long startNanos, long price, long purchaseCount, long spent, long itemTotal) {
        long purchaseId = price;
        operations.add(new Operation(
                generatorIndex,
                kind,
                outcome,
                1,
                playerId,
                sessionId,
                startNanos,
                startNanos + 5,
                purchaseId,
                price,
                purchaseCount,
                Dataset.INITIAL_GOLD - spent,
                itemTotal,
                null,
                0));
    }
}
