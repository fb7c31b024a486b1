package io.shardgate.storage.request.queue;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_BURST_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_LENGTH;
import static io.shardgate.protocol.admission.AdmissionLimits.MIN_SHEDDING_LENGTH;
import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.storage.request.call.StorageRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final int BATCH_SIZE = 256;
    private static final int MAX_WAIT_MILLIS = 50;
    private static final int OTHER_FLOW_ID = TrafficClass.INTERACTIVE.createFlowId(1);
    private static final int BULK_FLOW_ID = TrafficClass.BULK.createFlowId(0);

    private final ManualEventLoop loop = new ManualEventLoop();
    private final List<Integer> dispatchedIds = new ArrayList<>();
    private final List<Integer> refusedIds = new ArrayList<>();
    private final AdmissionQueue queue = new AdmissionQueue(
            loop.createEnvironment(),
            BATCH_SIZE,
            MAX_WAIT_MILLIS * MILLISECOND,
            calls -> calls.forEach(this::executeCall),
            (call, _) -> refusedIds.add((int) call.request.callId()),
            flowId -> flowId == this.pausedFlowId);
    private int submittedCount;
    private int pausedFlowId = -1;

    @Test
    void dispatchesABurstInOrderAndInLimitedBatches() {
        for (int batchCount = 1; batchCount <= 20; batchCount++) {
            runBatch(batchCount == 1 ? 19 * BATCH_SIZE : batchCount == 2 ? BATCH_SIZE : 0, 10);
            assertThat(dispatchedIds).hasSize(batchCount * BATCH_SIZE);
        }
        assertThat(dispatchedIds)
                .isEqualTo(IntStream.range(0, submittedCount).boxed().toList());
        assertThat(loop.timers).isEmpty();
    }

    @Test
    void letsAnotherFlowOvertakeABurstInHalfOfEachBatch() {
        runBatch(3 * BATCH_SIZE, 1);
        IntStream.rangeClosed(1, BATCH_SIZE).forEach(number -> submitCall(-number, OTHER_FLOW_ID, 0));
        runBatch(0, 1);
        assertThat(dispatchedIds).hasSize(2 * BATCH_SIZE);
        assertThat(dispatchedIds).filteredOn(id -> id < 0).hasSize(BATCH_SIZE / 2);

        runBatch(0, 1);
        runBatch(0, 1);
        assertThat(dispatchedIds)
                .filteredOn(id -> id < 0)
                .hasSize(BATCH_SIZE)
                .isSortedAccordingTo(Comparator.reverseOrder());
    }

    @Test
    void endsABatchOfSlowRequestsEarlyAndServesSmallOnesForEqualTime() {
        IntStream.rangeClosed(1, 100).forEach(number -> submitCall(-number, BULK_FLOW_ID, 0));
        runBatch(0, 0);
        assertThat(dispatchedIds).containsExactly(-1);

        runBatch(200, 0);
        runBatch(0, 0);
        assertThat(dispatchedIds).filteredOn(id -> id >= 0).hasSize(200);
        assertThat(dispatchedIds).filteredOn(id -> id < 0).containsExactly(-1, -2, -3);
    }

    @Test
    void servesOtherFlowsWhileOneIsPaused() {
        pausedFlowId = 0;
        runBatch(10, 1);
        submitCall(-1, OTHER_FLOW_ID, 0);
        submitCall(-2, OTHER_FLOW_ID, 0);
        runBatch(0, 1);
        assertThat(dispatchedIds).containsExactly(-1, -2);

        pausedFlowId = -1;
        runBatch(0, 1);
        assertThat(dispatchedIds).hasSize(12);
    }

    @Test
    void startsNoRequestAfterItsDeadline() {
        IntStream.range(0, BATCH_SIZE + 10).forEach(id -> submitCall(id, 0, 20));
        runBatch(0, 21);
        runBatch(0, 0);
        assertThat(dispatchedIds).hasSize(BATCH_SIZE);
        assertThat(refusedIds).hasSize(10);
    }

    @Test
    void refusesNothingFromAShortQueueAfterAPause() {
        runBatch(BATCH_SIZE + MIN_SHEDDING_LENGTH, 5_000);
        runBatch(0, 5_000);
        runBatch(0, 0);
        assertThat(dispatchedIds).hasSize(submittedCount);
    }

    @Test
    void refusesNothingFromAPersistentQueueWithAShortWait() {
        runBatch(8_000, 1);
        for (int i = 0; i < 1_000; i++) {
            runBatch(BATCH_SIZE, 1);
        }
        assertThat(refusedIds).isEmpty();
    }

    @Test
    void boundsTheWaitUnderFivefoldLoad() {
        int batchMillis = 25;
        int batchCount = (int) (2 * MAX_BURST_NANOS / MILLISECOND / batchMillis);
        for (int i = 0; i < batchCount; i++) {
            runBatch(5 * BATCH_SIZE, batchMillis);
        }
        assertThat(dispatchedIds).hasSize(batchCount * BATCH_SIZE).doesNotContainAnyElementsOf(refusedIds);
        assertThat(submittedCount - dispatchedIds.size() - refusedIds.size())
                .isLessThan((MAX_WAIT_MILLIS / batchMillis + 1) * 5 * BATCH_SIZE);
    }

    @Test
    void letsAnotherShardOvertakeTheBurstOfTheSameFlow() {
        runBatch(10 * BATCH_SIZE, 1);

        queue.submitCall(createCall(-1, 1, 0, 0), loop.nowNanos);
        runBatch(0, 1);

        assertThat(dispatchedIds).hasSize(2 * BATCH_SIZE).contains(-1);
    }

    @Test
    void refusesAtOnceWhenFull() {
        runBatch(BATCH_SIZE + MAX_QUEUE_LENGTH + 1, 0);
        assertThat(refusedIds).containsExactly(submittedCount - 1);
    }

    /** Runs one iteration of an event loop: the received requests, the timers and then the deferred tasks. */
    private void runBatch(int requestCount, int durationMillis) {
        for (int i = 0; i < requestCount; i++) {
            submitCall(submittedCount++, 0, 0);
        }
        loop.runIteration(durationMillis);
    }

    private void submitCall(int id, int flowId, int timeoutMillis) {
        queue.submitCall(createCall(id, 0, flowId, timeoutMillis), loop.nowNanos);
    }

    private StorageRequest createCall(int id, int shardId, int flowId, int timeoutMillis) {
        StorageRequest call = new StorageRequest(
                null,
                new DataRequest(
                        id, 1, shardId, 1, 1, 0, false, null, new byte[0][], 0, 0, false, flowId, timeoutMillis));
        call.recordArrival(loop.nowNanos);
        return call;
    }

    private void executeCall(StorageRequest call) {
        dispatchedIds.add((int) call.request.callId());
        loop.nowNanos += call.request.flowId() == BULK_FLOW_ID ? MILLISECOND / 2 : 0;
    }
}
