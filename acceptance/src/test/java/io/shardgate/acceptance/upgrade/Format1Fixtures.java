package io.shardgate.acceptance.upgrade;

import io.shardgate.acceptance.fixture.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The archives that release 0.1.0 wrote; fixtures/README.md describes them. */
final class Format1Fixtures {
    /** The data directories hold their peers' addresses, so they run on the ports at which they were written. */
    static final int BASE_PORT = 10_400;

    private Format1Fixtures() {}

    static void extractArchive(String name, Path outputDirectory) throws IOException {
        Path archive = RunningCommand.CHECKOUT_DIRECTORY.resolve("fixtures/format-1/" + name + ".zip");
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
