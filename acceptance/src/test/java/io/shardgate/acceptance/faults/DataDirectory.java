package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.ClusterFixture;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Replaces and damages the files of a stopped node. */
record DataDirectory(Path path) {
    private static final int CORRUPTED_BYTE_COUNT = 64;

    static DataDirectory findDirectory(ClusterFixture cluster, String nodeId) {
        return new DataDirectory(
                Path.of(cluster.getProcess(nodeId).get("dataDirectory").asString()));
    }

    void createBackup() {
        runProgram("cp", "-a", path, path + ".backup").assertSuccess();
    }

    void restoreBackup() {
        runProgram("rm", "-rf", path).assertSuccess();
        runProgram("mv", path + ".backup", path).assertSuccess();
    }

    /** Lists the non-empty files whose relative path matches {@code glob}, sorted by name. */
    List<Path> listFiles(String glob) throws IOException {
        var matcher = path.getFileSystem().getPathMatcher("glob:" + glob);
        try (Stream<Path> files = Files.walk(path)) {
            List<Path> matches = files.filter(file -> matcher.matches(path.relativize(file))
                            && file.toFile().length() > 0)
                    .sorted()
                    .toList();
            assertThat(matches).as("files matching %s in %s", glob, path).isNotEmpty();
            return matches;
        }
    }

    /** Inverts bytes of {@code file}, from the offset that {@code offsetByLength} computes. */
    static void corruptFile(Path file, LongUnaryOperator offsetByLength) throws IOException {
        long firstOffset = offsetByLength.applyAsLong(Files.size(file));
        long endOffset = Math.min(Files.size(file), firstOffset + CORRUPTED_BYTE_COUNT);
        for (long offset = firstOffset; offset < endOffset; offset++) {
            flipBits(file, offset, 0xFF);
        }
    }

    static void flipBits(Path file, long offset, int mask) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(offset);
            int value = content.read();
            content.seek(offset);
            content.write(value ^ mask);
        }
    }
}
