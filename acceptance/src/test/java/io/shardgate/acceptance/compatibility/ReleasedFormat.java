package io.shardgate.acceptance.compatibility;

import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The archives that the release of each format wrote; fixtures/README.md describes them. */
enum ReleasedFormat {
    FORMAT_1("format-1", 10_400),
    FORMAT_2("format-2", 10_500),
    FORMAT_3("format-3", 10_600),
    FORMAT_4("format-4", 10_700),
    FORMAT_5("format-5", 10_800);

    /** The data directories hold their peers' addresses, so they run on the ports at which they were written. */
    final int basePort;

    private final String directoryName;

    ReleasedFormat(String directoryName, int basePort) {
        this.directoryName = directoryName;
        this.basePort = basePort;
    }

    void extractArchive(String name, Path outputDirectory) throws IOException {
        Path archive = RunningCommand.CHECKOUT_DIRECTORY.resolve("fixtures", directoryName, name + ".zip");
        try (ZipInputStream input = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                Path path = outputDirectory.resolve(entry.getName());
                if (entry.isDirectory()) {
                    Files.createDirectories(path);
                } else {
                    Files.copy(input, path);
                }
            }
        }
    }
}
