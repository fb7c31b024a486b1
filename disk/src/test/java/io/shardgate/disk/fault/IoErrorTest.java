package io.shardgate.disk.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.shardgate.disk.fault.DiskWorkload.Operation;
import io.shardgate.disk.fault.FileInterceptor.CallKind;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class IoErrorTest extends InterceptorTestBase {
    private static final int CRASH_STATE_COUNT = 20;

    /** Fails the first call of the operation, then the second, and so on, until it has no further call. */
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"APPLY_BATCH", "DISCARD_LOG"})
    void losesNothingAndReportsNoDamageAfterErrorAtAnyCall(Operation operation) throws IOException {
        new RecordedRun(interceptor, directory.resolve("disk"), AllowedContent.createForEmptyDisk(), 1, workload -> {
                    workload.fillDisk();
                    int callIndex = 0;
                    while (failOneCall(workload, operation, callIndex)) {
                        callIndex++;
                    }
                    assertThat(callIndex).isPositive();
                    workload.runOperation(Operation.RESTART, interceptor, () -> {});
                })
                .checkCrashStates(CRASH_STATE_COUNT);
    }

    /** The sync with {@code syncIndex} is the first one after the operation's rename. */
    @ParameterizedTest
    @CsvSource({"WRITE_STATE_FILE,1", "DELETE_STORE,0"})
    void startMakesAnUnsyncedRenameDurable(Operation operation, int syncIndex) throws IOException {
        new RecordedRun(interceptor, directory.resolve("disk"), AllowedContent.createForEmptyDisk(), 1, workload -> {
                    workload.fillDisk();
                    Runnable faultInjector =
                            () -> interceptor.failLaterCalls(syncIndex, 1, FileInterceptor.EIO, CallKind.SYNC);
                    assertThat(workload.runOperation(operation, interceptor, faultInjector))
                            .isTrue();
                    workload.runOperation(Operation.RESTART, interceptor, () -> {});
                })
                .checkFinalSyncedState();
    }

    @Test
    void runInWhichTheReserveGrowsHasAValidTrace() throws IOException {
        Path dataDirectory = directory.resolve("disk");
        new RecordedRun(interceptor, dataDirectory, AllowedContent.createForEmptyDisk(), 1, workload -> {
                    workload.fillDisk();
                    assertThatCode(() -> new SpaceReserve(dataDirectory).resizeReserve(1 << 20, 0))
                            .doesNotThrowAnyException();
                })
                .checkFinalSyncedState();
    }

    /** Returns false if there was no call with that index. */
    private boolean failOneCall(DiskWorkload workload, Operation operation, int callIndex) {
        return workload.runOperation(
                operation,
                interceptor,
                () -> interceptor.failLaterCalls(callIndex, 1, FileInterceptor.EIO, CallKind.values()));
    }

    @Test
    void losesNothingAndReportsNoDamageOnFullDisk() throws IOException {
        Random random = new Random(1);
        new RecordedRun(interceptor, directory.resolve("disk"), AllowedContent.createForEmptyDisk(), 1, workload -> {
                    workload.fillDisk();
                    int failureCount = 0;
                    for (int i = 0; i < 60; i++) {
                        Runnable faultInjector = () -> interceptor.failLaterCalls(
                                random.nextInt(3),
                                Long.MAX_VALUE,
                                FileInterceptor.ENOSPC,
                                CallKind.WRITE,
                                CallKind.MKDIR);
                        failureCount +=
                                workload.runOperation(Operation.chooseOperation(random), interceptor, faultInjector)
                                        ? 1
                                        : 0;
                    }
                    assertThat(failureCount).isPositive();
                })
                .checkCrashStates(CRASH_STATE_COUNT);
    }
}
