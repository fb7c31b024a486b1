package io.shardgate.storage.request.queue;

import static io.shardgate.storage.request.queue.WorkerQueues.MAX_BURST_NANOS;
import static io.shardgate.storage.request.queue.WorkerQueues.MAX_WAITING_COUNT;
import static io.shardgate.storage.request.queue.WorkerQueues.MIN_READ_SHEDDING_COUNT;
import static io.shardgate.storage.request.queue.WorkerQueues.MIN_WRITE_SHEDDING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.storage.request.call.StorageRequest;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerQueuesTest {
    private static final Peer ROUTER = new Peer() {
        @Override
        public void sendMessage(Message message) {}

        @Override
        public boolean isWritable() {
            return true;
        }
    };

    private static final int RUNNING_COUNT = SizeClass.ORDINARY.maxRunningCount;

    private final List<RefusalReason> refusals = new ArrayList<>();
    private final WorkerQueues queues = new WorkerQueues(createEnvironment());
    private final ArrayDeque<WorkerQueues.Permit> permits = new ArrayDeque<>();
    private long nowNanos;
    private int startedCount;

    @Test
    void refusesNothingFromAShortQueueThatIsSlow() {
        submitTasks(RUNNING_COUNT + 1, SizeClass.ORDINARY);
        nowNanos += 2 * MAX_BURST_NANOS;
        submitTasks(MIN_WRITE_SHEDDING_COUNT - 1, SizeClass.ORDINARY);
        assertThat(startedCount).isEqualTo(RUNNING_COUNT);

        finishTasks(MIN_WRITE_SHEDDING_COUNT);

        assertThat(startedCount).isEqualTo(RUNNING_COUNT + MIN_WRITE_SHEDDING_COUNT);
        assertThat(refusals).isEmpty();
    }

    @Test
    void refusesABurstOnlyBeyondTheLimit() {
        submitTasks(RUNNING_COUNT + MAX_WAITING_COUNT + 1, SizeClass.ORDINARY);

        assertThat(refusals).containsExactly(RefusalReason.DISK_BUSY);
    }

    @Test
    void refusesArrivalsWhileTheQueueIsLongAndSlow() {
        submitTasks(RUNNING_COUNT + MIN_WRITE_SHEDDING_COUNT, SizeClass.ORDINARY);
        nowNanos += 2 * MAX_BURST_NANOS;

        submitTasks(1, SizeClass.ORDINARY);
        assertThat(refusals).containsExactly(RefusalReason.DISK_BUSY);
        finishTasks(1);
        submitTasks(1, SizeClass.ORDINARY);
        submitTasks(1, SizeClass.LARGE);

        assertThat(refusals).hasSize(1);
        assertThat(startedCount).isEqualTo(RUNNING_COUNT + 2);
    }

    @Test
    void refusesReadsBeforeWrites() {
        submitTasks(RUNNING_COUNT + MIN_READ_SHEDDING_COUNT, SizeClass.ORDINARY);
        nowNanos += 2 * MAX_BURST_NANOS;
        StorageRequest read = new StorageRequest(ROUTER, new DataRequest(0, 0, 0, 0, 0, 0, false, null, new byte[0][]));

        queues.submitTask(read, SizeClass.ORDINARY, this::startTask, refusals::add);
        assertThat(refusals).containsExactly(RefusalReason.DISK_BUSY);
        submitTasks(1, SizeClass.ORDINARY);
        assertThat(refusals).hasSize(1);
    }

    private void submitTasks(int taskCount, SizeClass sizeClass) {
        for (int i = 0; i < taskCount; i++) {
            StorageRequest write =
                    new StorageRequest(ROUTER, new DataRequest(0, 0, 0, 0, 0, 0, false, new byte[] {1}, new byte[0][]));
            queues.submitTask(write, sizeClass, this::startTask, refusals::add);
        }
    }

    private void startTask(WorkerQueues.Permit permit) {
        startedCount++;
        permits.add(permit);
    }

    private void finishTasks(int taskCount) {
        for (int i = 0; i < taskCount; i++) {
            permits.remove().releasePermit(0);
        }
    }

    private Environment createEnvironment() {
        return (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Environment.class}, (_, method, _) -> {
                    assertThat(method.getName()).isEqualTo("getNanoTime");
                    return nowNanos;
                });
    }
}
