package io.shardgate.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The disk traffic of this process, from the statistics of Linux. */
final class DiskTraffic {
    private static final Path STATISTICS_PATH = Path.of("/proc/self/io");

    private DiskTraffic() {}

    /** Returns the sum of the bytes read and written, or 0 if the statistics cannot be read. */
    static long readProcessBytes() {
        try {
            return Files.readAllLines(STATISTICS_PATH).stream()
                    .filter(line -> line.startsWith("read_bytes: ") || line.startsWith("write_bytes: "))
                    .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                    .sum();
        } catch (IOException unavailable) {
            return 0;
        }
    }
}
