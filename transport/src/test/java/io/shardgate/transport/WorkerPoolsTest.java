package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.WorkerLane;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class WorkerPoolsTest {
    private static final int HUNG_CALL_COUNT = 20;

    @Test
    void hungArchiveCallsDelayNoOtherCall() throws InterruptedException {
        WorkerPools pools = new WorkerPools("test", 1);
        ExecutorService lane = pools.getLane(WorkerLane.ARCHIVE);
        Semaphore hang = new Semaphore(0);
        try {
            for (int index = 0; index < HUNG_CALL_COUNT; index++) {
                lane.execute(hang::acquireUninterruptibly);
            }
            assertThat(lane.submit(() -> {})).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            hang.release(HUNG_CALL_COUNT);
            pools.awaitShutdown(0);
        }
    }
}
