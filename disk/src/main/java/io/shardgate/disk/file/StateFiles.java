package io.shardgate.disk.file;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.core.migration.Format1Migration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small named files that are replaced atomically. Writes of different names do not wait for each other. */
public final class StateFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateFiles.class);
    private static final int MAGIC = 0x53475354; // "SGST"
    private static final FileEnvelope ENVELOPE = new FileEnvelope(MAGIC, 2);
    private static final FileEnvelope FORMAT_1_ENVELOPE = new FileEnvelope(MAGIC, Format1Migration.FORMAT_VERSION);
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");

    private final Path directory;
    private final ConcurrentMap<String, Object> locksByName = new ConcurrentHashMap<>();

    public StateFiles(Path directory) throws IOException {
        this.directory = DurableFiles.createDirectories(directory);
    }

    public byte @Nullable [] readFile(String name) throws IOException {
        synchronized (getLock(name)) {
            Path path = directory.resolve(name);
            if (FORMAT_1_ENVELOPE.hasVersion(path)) {
                // The replaced member file stops release 0.1.0 before it can read a log entry of format 2.
                ENVELOPE.writeFile(path, requireNonNull(inspectFile(directory, name)));
                LOGGER.info("Converted file={} from format 1 to format 2", path);
            }
            return ENVELOPE.readFile(path);
        }
    }

    public void writeFile(String name, byte[] content) throws IOException {
        synchronized (getLock(name)) {
            ENVELOPE.writeFile(directory.resolve(name), content);
        }
    }

    /** Reads a file of any format from {@code directory}, and changes nothing there. */
    public static byte @Nullable [] inspectFile(Path directory, String name) throws IOException {
        Path path = directory.resolve(name);
        return FORMAT_1_ENVELOPE.hasVersion(path)
                ? Format1Migration.convertStateFile(name, requireNonNull(FORMAT_1_ENVELOPE.readFile(path)))
                : ENVELOPE.readFile(path);
    }

    private Object getLock(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("state file name=" + name + " must match " + NAME_PATTERN);
        }
        return locksByName.computeIfAbsent(name, _ -> new Object());
    }
}
