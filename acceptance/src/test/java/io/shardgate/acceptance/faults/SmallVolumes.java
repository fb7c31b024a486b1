package io.shardgate.acceptance.faults;

import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;

import io.shardgate.acceptance.fixture.ClusterFixture;
import io.shardgate.acceptance.fixture.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Mounts tmpfs file systems below one directory, and unmounts them when it is closed. */
final class SmallVolumes implements AutoCloseable {
    private final Path parentDirectory;
    private final List<Path> mountPoints = new ArrayList<>();

    SmallVolumes(Path parentDirectory) {
        this.parentDirectory = parentDirectory;
    }

    /** Returns the mount point, or skips the test if this user may not mount. */
    Path mountVolume(String options) throws IOException {
        Path mountPoint = Files.createDirectory(parentDirectory.resolve("volume-" + mountPoints.size()));
        Prerequisites.requirePrerequisite(
                runProgram("mount", "-t", "tmpfs", "-o", options, "tmpfs", mountPoint)
                                .exitCode()
                        == 0,
                "this user cannot mount a tmpfs");
        mountPoints.add(mountPoint);
        return mountPoint;
    }

    /** Moves the data directory of the stopped node {@code nodeId} to {@code mountPoint}. */
    static void moveDataDirectory(ClusterFixture cluster, String nodeId, Path mountPoint) throws IOException {
        Path dataDirectory = DataDirectory.findDirectory(cluster, nodeId).path();
        runProgram("mv", dataDirectory, mountPoint.resolve("data")).assertSuccess();
        Files.createSymbolicLink(dataDirectory, mountPoint.resolve("data"));
    }

    static void resizeVolume(Path mountPoint, int sizeBytes) {
        runProgram("mount", "-o", "remount,size=" + sizeBytes, mountPoint).assertSuccess();
    }

    /** Appends to the file {@code filler} until no byte is free. */
    static void fillVolume(Path mountPoint) {
        runProgram("dd", "if=/dev/zero", "of=" + mountPoint.resolve("filler"), "bs=1M", "oflag=append", "conv=notrunc")
                .assertFailure("No space left");
    }

    @Override
    public void close() {
        mountPoints.forEach(
                mountPoint -> runProgram("umount", "--lazy", mountPoint).assertSuccess());
    }
}
