package io.shardgate.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowVisitor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Rows and file manipulations for the tests of this module. */
public final class DiskFixtures {
    public static final int VALUE_BYTES = 1000;

    private DiskFixtures() {}

    public static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }

    public static byte[] createRandomBytes(long seed, int length) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    public static byte[] createKey(int rowNumber) {
        return encodeText(String.format("row-%08d", rowNumber));
    }

    public static RowChange createPut(byte[] key, byte[] value) {
        return new RowChange(RowChange.Kind.PUT, key, value);
    }

    /** Writes incompressible rows 0 to {@code rowCount - 1}, in one batch at the next sequence. */
    public static void writeRows(ShardStore store, int rowCount) {
        List<RowChange> changes = new ArrayList<>();
        for (int i = 0; i < rowCount; i++) {
            changes.add(createPut(createKey(i), createRandomBytes(i, VALUE_BYTES)));
        }
        store.applyBatch(changes, store.getAppliedSequence() + 1);
    }

    public static byte[] readRow(ShardStore store, byte[] key) {
        StoreSnapshot snapshot = store.openSnapshot();
        try {
            return snapshot.getRow(key);
        } finally {
            snapshot.closeSnapshot();
        }
    }

    public static void scanRows(ShardStore store, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
        StoreSnapshot snapshot = store.openSnapshot();
        try {
            snapshot.scanRows(fromKey, toKey, visitor);
        } finally {
            snapshot.closeSnapshot();
        }
    }

    public static List<String> listKeys(ShardStore store) {
        List<String> keys = new ArrayList<>();
        scanRows(store, new byte[0], new byte[] {-1, -1}, (key, _) -> keys.add(new String(key, UTF_8)));
        return keys;
    }

    /** Lists recursively, and starts again if background work removes a file meanwhile. */
    public static List<Path> listFiles(Path directory, String suffix) throws IOException {
        while (true) {
            try (Stream<Path> paths = Files.walk(directory)) {
                return paths.filter(path ->
                                Files.isRegularFile(path) && path.toString().endsWith(suffix))
                        .sorted()
                        .toList();
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }

    public static long getTotalBytes(Path directory) throws IOException {
        return listFiles(directory, "").stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    public static FileDisk openDisk(Path directory) {
        return FileDisk.openDisk(new DiskSettings(directory, 32 << 20, "storage-0-0", "unused:1"));
    }

    public static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
    }

    public static void copyDirectory(Path source, Path target) throws IOException {
        for (Path path : listFiles(source, "")) {
            Path targetPath = target.resolve(source.relativize(path));
            Files.createDirectories(targetPath.getParent());
            Files.copy(path, targetPath);
        }
    }

    public static void waitForState(CheckpointCopy copy, CheckpointCopy.State expected) {
        assertThat(waitForEnd(copy)).isEqualTo(expected);
    }

    public static CheckpointCopy.State waitForEnd(CheckpointCopy copy) {
        return await().pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofSeconds(30))
                .until(copy::getState, state -> state != CheckpointCopy.State.RUNNING);
    }

    /** Returns the first file below {@code directory} whose name contains {@code namePart}. */
    public static Path findFile(Path directory, String namePart) throws IOException {
        return listFiles(directory, "").stream()
                .filter(path -> path.getFileName().toString().contains(namePart))
                .findFirst()
                .orElseThrow();
    }

    public static void invertByte(Path path, long offset) throws IOException {
        flipBits(path, offset, 0xFF);
    }

    public static void flipBits(Path path, long offset, int mask) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ mask);
        }
    }
}
