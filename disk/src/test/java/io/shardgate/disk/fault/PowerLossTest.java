package io.shardgate.disk.fault;

import io.shardgate.disk.fault.DiskWorkload.Operation;
import io.shardgate.disk.fault.FileInterceptor.CallKind;
import java.io.IOException;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A seed determines the operations and the random choices, but not the timing of the background threads. */
@Tag("slow")
class PowerLossTest extends InterceptorTestBase {
    private static final int ROUND_COUNT = 3;
    private static final int OPERATIONS_PER_ROUND = 60;
    private static final int CRASH_STATES_PER_ROUND = 70;

    static LongStream listSeeds() {
        return LongStream.iterate(Long.getLong("shardgate.diskSeed", 1), seed -> seed + 1)
                .limit(Long.getLong("shardgate.diskSeedCount", 4));
    }

    /** Each round starts from a crash state of the previous one, so recoveries are interrupted too. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsAcknowledgedDataInCrashStates(long seed) throws IOException {
        Random random = new Random(seed);
        AllowedContent allowed = AllowedContent.createForEmptyDisk();
        for (int round = 0; round < ROUND_COUNT; round++) {
            RecordedRun run = new RecordedRun(
                    interceptor,
                    directory.resolve("round-" + round),
                    allowed,
                    random.nextLong(),
                    workload -> runOperations(workload, random));
            run.checkCrashStates(CRASH_STATES_PER_ROUND);
            allowed = run.writeCrashState(directory.resolve("round-" + (round + 1)));
        }
    }

    /** Failing every call from some point on leaves the files as a killed process does, with unsynced changes. */
    private void runOperations(DiskWorkload workload, Random random) {
        for (int i = 0; i < OPERATIONS_PER_ROUND; i++) {
            workload.runOperation(Operation.chooseOperation(random), interceptor, () -> {
                if (random.nextInt(5) == 0) {
                    interceptor.failLaterCalls(
                            random.nextInt(2 << random.nextInt(8)),
                            Long.MAX_VALUE,
                            FileInterceptor.EIO,
                            CallKind.values());
                }
            });
        }
    }
}
