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
    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<StorageRequest> startedCalls = new ArrayList<>();
    private final List<StorageRequest> refusedCalls = new ArrayList<>();
    private Backlog backlog = Backlog.NONE;
    private final LargeWriteWindow window = new LargeWriteWindow(
            loop.createEnvironment(), () -> backlog, this::dispatchWrite, (call, _) -> refusedCalls.add(call));

    @BeforeEach
    void recordSmallWrite() {
        window.recordSmallWrite(0);
    }

    @Test
    void doesNotLimitABulkLoadWithoutSmallWrites() {
        loop.runIteration(6_000);
        backlog = Backlog.UNCOMMITTED;
        submitWrites(10);
        assertThat(startedCalls).hasSize(10);
    }

    @Test
    void startsTheNextWriteOnlyAfterAStepHasEndedAndCommitted() {
        submitWrites(10);
        assertThat(startedCalls).hasSize(LargeWriteWindow.MAX_RUNNING_STEP_COUNT);

        backlog = Backlog.UNCOMMITTED;
        window.endStep(startedCalls.getFirst());
        runIterations(3);
        assertThat(startedCalls).hasSize(LargeWriteWindow.MAX_RUNNING_STEP_COUNT);

        backlog = Backlog.NONE;
        runIterations(3);
        assertThat(startedCalls).hasSize(LargeWriteWindow.MAX_RUNNING_STEP_COUNT + 1);
    }

    @Test
    void keepsAMinimumRateWhileCommitsAreSlow() {
        backlog = Backlog.UNCOMMITTED;
        submitWrites(100);
        runIterations(151);
        assertThat(startedCalls).hasSize(15);
    }

    @Test
    void refusesTheWritesThatCannotStartInTime() {
        backlog = Backlog.UNAPPLIED;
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
