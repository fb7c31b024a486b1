package io.shardgate.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.util.ServiceUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class ProcessRunnerTest {
    @TempDir
    Path directory;

    @Test
    void fatalErrorOfZooKeeperExitsWithCode1() throws IOException, InterruptedException {
        assertThat(startServer(FailingServer.class, "").waitFor()).isEqualTo(1);
    }

    /** Each of these faults would block the exit forever. */
    @ParameterizedTest
    @ValueSource(strings = {"failure", "start-failure", "blocked-logging"})
    void exitsWhileThreadOfRocksDbIsInJavaCallback(String fault) throws IOException, InterruptedException {
        Process process = startServer(BlockedServer.class, fault);
        try {
            assertThat(process.waitFor(Duration.ofSeconds(30))).isTrue();
            assertThat(process.exitValue()).isEqualTo(1);
            assertThat(directory.resolve("blocked")).exists();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private Process startServer(Class<?> mainClass, String fault) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.toString(),
                        fault)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    static final class BlockedServer {
        private BlockedServer() {}

        public static void main(String[] arguments) throws Exception {
            blockFlushThread(arguments[0]);
            Files.createFile(Path.of(arguments[0], "blocked"));
            RuntimeException failure = new IllegalStateException() {
                @Override
                public String getMessage() {
                    return arguments[1].equals("blocked-logging")
                            ? new CompletableFuture<String>().join()
                            : "disk full";
                }
            };
            try {
                ProcessRunner.runUntilExit(() -> {
                    if (!arguments[1].equals("start-failure")) {
                        Thread.getDefaultUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure);
                    }
                    throw failure;
                });
            } finally {
                System.exit(1);
            }
        }

        private static void blockFlushThread(String directory) throws RocksDBException {
            RocksDB.loadLibrary();
            Thread mainThread = Thread.currentThread();
            CompletableFuture<Void> callbackEntry = new CompletableFuture<>();
            Options options = new Options()
                    .setCreateIfMissing(true)
                    .setStatsDumpPeriodSec(0)
                    .setStatsPersistPeriodSec(0);
            options.setLogger(new org.rocksdb.Logger(InfoLogLevel.INFO_LEVEL) {
                @Override
                protected void log(InfoLogLevel level, String message) {
                    if (!Thread.currentThread().equals(mainThread)) {
                        callbackEntry.complete(null);
                        new CompletableFuture<Void>().join();
                    }
                }
            });
            RocksDB database = RocksDB.open(options, directory);
            database.put(new byte[1], new byte[1]);
            database.flush(new FlushOptions().setWaitForFlush(false));
            callbackEntry.join();
        }
    }

    static final class FailingServer {
        private FailingServer() {}

        public static void main(String[] arguments) {
            // Stands for the runner's own hook, which exits with 0 after an orderly shutdown.
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(() -> Runtime.getRuntime().halt(0)));
            ProcessRunner.runUntilExit(() -> {
                ServiceUtils.requestSystemExit(10);
                Runtime.getRuntime().halt(2);
                throw new AssertionError("halt returned");
            });
        }
    }
}
