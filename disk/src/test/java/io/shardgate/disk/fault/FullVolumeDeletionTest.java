package io.shardgate.disk.fault;

import static io.shardgate.disk.DiskFixtures.openDisk;
import static io.shardgate.disk.DiskFixtures.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.disk.FileDisk;
import io.shardgate.disk.fault.FileInterceptor.CallKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The stores run in a child process that the test kills, because a deadlock in RocksDB blocks all flushes and the exit of its JVM. */
class FullVolumeDeletionTest extends InterceptorTestBase {
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration PROCESS_TIMEOUT = Duration.ofMinutes(5);
    private static final String RESULT_PREFIX = "hasBlockedFlush=";

    /** The deadlock needs two failed flushes within 5 s. Each further store repeats the trigger, in case the process stalls. */
    private static final int STORE_COUNT = 10;

    @Test
    void flushEndsAfterTheDeletionOfAStoreWhoseFlushFailed() throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output.log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xmx256m",
                        "-Djava.io.tmpdir=" + directory,
                        "--class-path",
                        System.getProperty("java.class.path"),
                        StoreProcess.class.getName(),
                        Files.createDirectory(directory.resolve("data")).toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            await().atMost(PROCESS_TIMEOUT)
                    .until(() ->
                            !process.isAlive() || Files.readString(outputFile).contains(RESULT_PREFIX));
        } finally {
            process.destroyForcibly().waitFor();
        }

        assertThat(Files.readString(outputFile)).contains(RESULT_PREFIX + false);
    }

    static final class StoreProcess {
        private StoreProcess() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            System.out.println(RESULT_PREFIX + detectBlockedFlush(Path.of(arguments[0])));
        }

        private static boolean detectBlockedFlush(Path dataDirectory) throws IOException, InterruptedException {
            FileInterceptor interceptor = new FileInterceptor(dataDirectory);
            FileDisk disk = openDisk(dataDirectory);
            List<ShardStore> stores = IntStream.range(0, STORE_COUNT)
                    .mapToObj(shardId -> disk.openStore(new StoreId(shardId, 0)))
                    .toList();
            stores.forEach(store -> writeRows(store, 100));
            interceptor.failCalls(".sst", FileInterceptor.ENOSPC, CallKind.WRITE);
            interceptor.hideFreeSpace(true);
            for (int shardId = 0; shardId < STORE_COUNT; shardId++) {
                ShardStore store = stores.get(shardId);
                FutureTask<Boolean> flush = new FutureTask<>(store::flushStore, true);
                if (!Thread.ofPlatform().daemon().start(flush).join(FLUSH_TIMEOUT)) {
                    return true;
                }
                assertThat(flush.exceptionNow()).hasStackTraceContaining("No space left");
                store.closeStore();
                disk.deleteStore(new StoreId(shardId, 0));
            }
            return false;
        }
    }
}
