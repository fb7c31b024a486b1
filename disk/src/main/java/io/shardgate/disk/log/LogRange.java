package io.shardgate.disk.log;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The indexes that the log of a stopped node holds without a gap.
 *
 * @param hasBlockBackups without that file, the loss of the log's end can go unnoticed
 */
public record LogRange(long firstIndex, long lastIndex, boolean hasBlockBackups) {
    /** Changes no file. Throws a CorruptionException for each log that a start refuses. */
    public static LogRange inspectDirectory(Path directory) throws IOException {
        LogIndex index = LogRecovery.inspectLog(listSegmentPaths(directory));
        return new LogRange(
                index.getFirstIndex(),
                index.getLastIndex(),
                new BlockBackups(new InspectionIo(), directory).isFileComplete());
    }

    static List<Path> listSegmentPaths(Path directory) throws IOException {
        List<Path> paths = DurableFiles.isPresent(directory) ? DurableFiles.listDirectory(directory) : List.of();
        return paths.stream()
                .filter(path -> path.toString().endsWith(SegmentPool.SEGMENT_SUFFIX))
                .toList();
    }
}
