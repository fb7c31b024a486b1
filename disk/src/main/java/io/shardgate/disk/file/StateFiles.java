package io.shardgate.disk.file;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.core.migration.Format1Migration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small named files that are replaced atomically. If a file has a second copy, each copy has the last completed write or a later one,
 * so either can replace the other. Writes of different names do not wait for each other.
 */
public final class StateFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateFiles.class);
    private static final int MAGIC = 0x53475354; // "SGST"
    private static final FileEnvelope ENVELOPE = new FileEnvelope(MAGIC, 2);
    private static final FileEnvelope FORMAT_1_ENVELOPE = new FileEnvelope(MAGIC, Format1Migration.FORMAT_VERSION);
    private static final String COPY_SUFFIX = ".copy";
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");

    private final Path directory;
    private final ConcurrentMap<String, Object> locksByName = new ConcurrentHashMap<>();

    private final LongConsumer spaceReleaser;
    private volatile boolean isDuplicating;

    /** {@code spaceReleaser} gets the byte count of each write before it begins. */
    public StateFiles(Path directory, LongConsumer spaceReleaser) throws IOException {
        this.spaceReleaser = spaceReleaser;
        this.directory = DurableFiles.createDirectories(directory);
    }

    public byte @Nullable [] readFile(String name) throws IOException {
        synchronized (getLock(name)) {
            Path path = directory.resolve(name);
            if (DurableFiles.isPresent(getCopyPath(name))) {
                return readAndRepairFile(name);
            } else if (FORMAT_1_ENVELOPE.hasVersion(path)) {
                // The replaced member file stops release 0.1.0 before it can read a log entry of format 2.
                ENVELOPE.writeFile(path, requireNonNull(inspectFile(directory, name)));
                LOGGER.info("Converted file={} from format 1 to format 2", path);
            }
            return ENVELOPE.readFile(path);
        }
    }

    public void writeFile(String name, byte[] content) throws IOException {
        synchronized (getLock(name)) {
            if (isDuplicating || DurableFiles.isPresent(getCopyPath(name))) {
                writeBothCopies(name, content);
            } else {
                spaceReleaser.accept(content.length);
                ENVELOPE.writeFile(directory.resolve(name), content);
            }
        }
    }

    /** Reads a file of any format from {@code directory}, and changes nothing there. */
    public static byte @Nullable [] inspectFile(Path directory, String name) throws IOException {
        Path path = directory.resolve(name);
        Path copyPath = directory.resolve(name + COPY_SUFFIX);
        if (DurableFiles.isPresent(copyPath)) {
            byte[] content = readIntactCopy(path);
            return content != null ? content : ENVELOPE.readFile(copyPath);
        }
        return FORMAT_1_ENVELOPE.hasVersion(path)
                ? Format1Migration.convertStateFile(name, requireNonNull(FORMAT_1_ENVELOPE.readFile(path)))
                : ENVELOPE.readFile(path);
    }

    /** Adds the second copy to each file that has been read or written, and to each that is written later. */
    public void duplicateFiles() throws IOException {
        isDuplicating = true;
        for (String name : locksByName.keySet()) {
            synchronized (getLock(name)) {
                byte[] content = DurableFiles.isPresent(getCopyPath(name)) ? null : readFile(name);
                if (content != null) {
                    writeBothCopies(name, content);
                }
            }
        }
    }

    private byte[] readAndRepairFile(String name) throws IOException {
        Path path = directory.resolve(name);
        byte[] content = requireNonNull(inspectFile(directory, name));
        if (!DurableFiles.isPresent(path) || Files.mismatch(path, getCopyPath(name)) != -1) {
            writeBothCopies(name, content);
        }
        return content;
    }

    private static byte @Nullable [] readIntactCopy(Path path) throws IOException {
        try {
            return ENVELOPE.readFile(path);
        } catch (CorruptionException e) {
            LOGGER.warn("One copy of a state file is damaged: {}", e.getMessage());
            return null;
        }
    }

    private void writeBothCopies(String name, byte[] content) throws IOException {
        byte[] bytes = ENVELOPE.encodeContent(content);
        for (Path path : List.of(directory.resolve(name), getCopyPath(name))) {
            spaceReleaser.accept(content.length);
            Files.move(DurableFiles.writeReplacement(path, bytes), path, StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncDirectory(directory);
    }

    private Path getCopyPath(String name) {
        return directory.resolve(name + COPY_SUFFIX);
    }

    private Object getLock(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("state file name=" + name + " must match " + NAME_PATTERN);
        }
        return locksByName.computeIfAbsent(name, _ -> new Object());
    }
}
