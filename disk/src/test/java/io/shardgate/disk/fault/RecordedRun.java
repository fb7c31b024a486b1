package io.shardgate.disk.fault;

import static io.shardgate.disk.DiskFixtures.deleteDirectory;
import static io.shardgate.disk.DiskFixtures.listFiles;
import static io.shardgate.disk.DiskFixtures.openDisk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.shardgate.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A traced run of a {@link DiskWorkload}, whose crash states can then be created and checked. */
final class RecordedRun {
    private static final double[] PERSIST_PROBABILITIES = {0, 0.2, 0.5, 0.8, 0.95};

    private final Path directory;
    private final Random random;
    private final CrashModel model;
    private final TreeMap<Integer, AllowedContent> allowedByEventCount = new TreeMap<>();

    /** Runs {@code script} on the disk in {@code directory}. Other files get names that start with its name. */
    RecordedRun(
            FileInterceptor interceptor,
            Path directory,
            AllowedContent initialContent,
            long seed,
            Consumer<DiskWorkload> script)
            throws IOException {
        this.directory = Files.createDirectories(directory);
        random = new Random(seed);
        model = new CrashModel(directory);
        allowedByEventCount.put(0, initialContent);
        Path tracePath = Path.of(directory + "-trace");
        interceptor.startTrace(tracePath);
        try (DiskWorkload workload = new DiskWorkload(
                directory,
                random,
                initialContent,
                allowed -> allowedByEventCount.put(interceptor.getEventCount(), allowed))) {
            script.accept(workload);
        } finally {
            interceptor.stopTrace();
        }
        FileInterceptor.readTrace(tracePath).forEach(model::addEvent);
        Path replayDirectory = Path.of(directory + "-replay");
        model.writeImage(model.getEventCount(), () -> true, replayDirectory);
        assertThat(hashFiles(replayDirectory))
                .as("the files that the whole trace yields")
                .isEqualTo(hashFiles(directory));
    }

    /** Creates the state after a power loss at a random time, and returns what it may hold. */
    AllowedContent writeCrashState(Path outputDirectory) throws IOException {
        int crashIndex = random.nextInt(model.getEventCount() + 1);
        double probability = PERSIST_PROBABILITIES[random.nextInt(PERSIST_PROBABILITIES.length)];
        model.writeImage(crashIndex, () -> random.nextDouble() < probability, outputDirectory);
        return allowedByEventCount.floorEntry(crashIndex).getValue();
    }

    /** No crash state may be reported as damaged, lack acknowledged data, or hold other data. A failing one is kept. */
    void checkCrashStates(int stateCount) throws IOException {
        Path image = Path.of(directory + "-crash");
        for (int i = 0; i < stateCount; i++) {
            checkImage(image, writeCrashState(image), i);
        }
    }

    /** Checks the state after a power loss at the end of the run that drops every unsynced change. */
    void checkFinalSyncedState() throws IOException {
        Path image = Path.of(directory + "-crash");
        model.writeImage(model.getEventCount(), () -> false, image);
        checkImage(image, allowedByEventCount.lastEntry().getValue(), 0);
    }

    private static void checkImage(Path image, AllowedContent allowed, int stateIndex) throws IOException {
        assertThatCode(() -> {
                    try (FileDisk disk = openDisk(image)) {
                        allowed.checkContent(DiskContent.readContent(
                                disk, disk.openLog(DiskContent.SEGMENT_SIZES), new HashMap<>()));
                    }
                })
                .as("crash state %d in %s", stateIndex, image)
                .doesNotThrowAnyException();
        deleteDirectory(image);
    }

    private static Map<Path, Integer> hashFiles(Path root) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        for (Path path : listFiles(root, "")) {
            byte[] content = Files.readAllBytes(path);
            // The trace lacks posix_fallocate, and so the size of the reserve.
            boolean isEmptyReserve =
                    path.equals(root.resolve("reserve")) && Arrays.equals(content, new byte[content.length]);
            hashes.put(root.relativize(path), isEmptyReserve ? 0 : Arrays.hashCode(content));
        }
        return hashes;
    }
}
