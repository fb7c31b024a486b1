package io.shardgate.disk.log;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The indexes that the log of a stopped node holds without a gap. */
public record LogRange(long firstIndex, long lastIndex) {
    /** Changes no file. Throws a CorruptionException if the segments do not continue each other, or the last ones are missing. */
    public static LogRange inspectDirectory(Path directory) throws IOException {
        List<Path> paths = DurableFiles.isPresent(directory) ? DurableFiles.listDirectory(directory) : List.of();
        LogIndex index = LogRecovery.inspectLog(
                new SegmentIo(false),
                paths.stream()
                        .filter(path -> path.toString().endsWith(SegmentPool.SEGMENT_SUFFIX))
                        .toList());
        return new LogRange(index.getFirstIndex(), index.getLastIndex());
    }
}
