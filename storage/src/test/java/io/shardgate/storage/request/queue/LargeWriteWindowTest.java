package io.shardgate.storage.request.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.request.queue.LargeWriteWindow.Backlog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeWriteWindowTest {
    private static final int CHUNK_BYTES = 1_000;
    private static final int MAX_BUDGET_BYTES = LargeWriteWindow.MAX_BUDGET_CHUNK_COUNT * CHUNK_BYTES;

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<StorageRequest> startedCalls = new ArrayList<>();
    private final List<StorageRequest> refusedCalls = new ArrayList<>();
    private long uncommittedBytes;
    private boolean areStoresBehind;
    private final Backlog backlog = new Backlog() {
        @Override
        public long getUncommittedBytes() {
            return uncommittedBytes;
        }

        @Override
        public boolean areStoresBehind() {
            return areStoresBehind;
        }
    };
    private final LargeWriteWindow window = new LargeWriteWindow(
            loop.createEnvironment(), CHUNK_BYTES, backlog, this::dispatchWrite, (call, _) -> refusedCalls.add(call));

    @BeforeEach
    void recordSmallWrite() {
        window.recordSmallWrite(0);
    }

    @Test
    void doesNotLimitABulkLoadWithoutSmallWrites() {
        loop.runIteration(6_000);
        uncommittedBytes = MAX_BUDGET_BYTES;
        submitWrites(10);
        assertThat(startedCalls).hasSize(10);
    }

    @Test
    void startsTheNextWriteOnlyAfterAStepHasEndedAndCommitted() {
        submitWrites(4);
        runIterations(3);
        assertThat(startedCalls).hasSize(3);

        uncommittedBytes = 2 * CHUNK_BYTES;
        window.endStep(startedCalls.getFirst());
        runIterations(3);
        assertThat(startedCalls).hasSize(3);

        uncommittedBytes = 0;
        runIterations(3);
        assertThat(startedCalls).hasSize(4);
    }

    @Test
    void backlogRaisesTheBudgetUpToItsLimit() {
        submitWrites(100);

        runIterations(3);

        assertThat(startedCalls).hasSize(LargeWriteWindow.MAX_BUDGET_CHUNK_COUNT / 2);
    }

    @Test
    void keepsAMinimumRateWhileCommitsAreSlow() {
        uncommittedBytes = MAX_BUDGET_BYTES;
        submitWrites(100);
        runIterations(151);
        assertThat(startedCalls).hasSize(15);
    }

    @Test
    void refusesTheWritesThatCannotStartInTime() {
        areStoresBehind = true;
        submitWrites(3);
        runIterations(750);
        assertThat(refusedCalls).isEmpty();
        runIterations(2);
        assertThat(refusedCalls).hasSize(3);
        assertThat(startedCalls).isEmpty();
        assertThat(loop.timers).isEmpty();
    }

    private void submitWrites(int writeCount) {
        for (int callId = 0; callId < writeCount; callId++) {
            StorageRequest call = new StorageRequest(
                    null, new DataRequest(callId, 1, 0, 1, 1, 0, false, new byte[] {1}, new byte[0][]));
            call.requestBytes = 10 * CHUNK_BYTES;
            call.recordArrival(loop.nowNanos);
            dispatchWrite(call);
        }
    }

    private void dispatchWrite(StorageRequest call) {
        if (window.beginStep(call)) {
            startedCalls.add(call);
        }
    }

    private void runIterations(int iterationCount) {
        for (int index = 0; index < iterationCount; index++) {
            loop.runIteration(1);
        }
    }
}
