package io.shardgate.disk.file;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @Test
    void withoutBirthTimesARestartKeepsTheSubstituteAndACopyDoesNot(@TempDir Path directory) throws IOException {
        Path original = directory.resolve("original");
        long originalNanos = readSubstituteNanos(original);
        Path lockFile = original.resolve("lock");
        Path copy = Files.copy(original, directory.resolve("copy"), COPY_ATTRIBUTES);
        // File times advance only with each tick of the kernel's clock.
        do {
            Files.copy(lockFile, copy.resolve("lock"), COPY_ATTRIBUTES, REPLACE_EXISTING);
        } while (Files.getAttribute(copy.resolve("lock"), "unix:ctime")
                .equals(Files.getAttribute(lockFile, "unix:ctime")));

        assertThat(readSubstituteNanos(original)).isNotZero().isEqualTo(originalNanos);
        assertThat(readSubstituteNanos(copy)).isNotZero().isNotEqualTo(originalNanos);
    }

    /** Opens {@code root} with the attributes that the JDK reports on a file system without birth times. */
    private static long readSubstituteNanos(Path root) throws IOException {
        try (DataDirectory dataDirectory = DataDirectory.lockDirectory(root)) {
            dataDirectory.prepareDirectories();
            Files.setLastModifiedTime(
                    root, Files.readAttributes(root, BasicFileAttributes.class).creationTime());
            return dataDirectory.readBirthTimeNanos();
        }
    }
}
