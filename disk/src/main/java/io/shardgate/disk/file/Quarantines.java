package io.shardgate.disk.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The quarantine directories of a node. Their content is damaged, so no failure to access it is an error, and the store
 * ID is part of the directory's name. Thread-safe.
 */
public final class Quarantines {
    private static final Logger LOGGER = LoggerFactory.getLogger(Quarantines.class);
    private static final String NAME_PREFIX = "quarantine-";
    private static final Pattern NAME_PATTERN =
            Pattern.compile(NAME_PREFIX + "([0-9]{1,18})(?:-node|-shard-([0-9]{1,9})-move-(-?[0-9]{1,19}))?");
    private static final String REASON_FILE_NAME = "REASON";

    private final Path root;
    private final FileDeleter deleter;

    public Quarantines(Path root, FileDeleter deleter) {
        this.root = root;
        this.deleter = deleter;
    }

    /** Renames {@code directory} to a new quarantine, atomically and durably, and returns its path. */
    public synchronized Path quarantineDirectory(Path directory, @Nullable StoreId storeId, String reason)
            throws IOException {
        long lastNumber = listPaths().stream()
                .map(path -> NAME_PATTERN.matcher(getName(path)))
                .filter(Matcher::matches)
                .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
                .max()
                .orElse(0);
        // A release of format 1 that is started by mistake deletes the quarantines that have no suffix.
        String suffix = storeId == null ? "-node" : "-shard-" + storeId.shardId() + "-move-" + storeId.moveId();
        Path quarantine = root.resolve(NAME_PREFIX + String.format(Locale.ROOT, "%06d", lastNumber + 1) + suffix);
        DurableFiles.renameFile(directory, quarantine);
        try {
            DurableFiles.replaceFile(quarantine.resolve(REASON_FILE_NAME), reason.getBytes(UTF_8));
        } catch (IOException e) {
            LOGGER.warn("cannot record the reason of quarantine={}: {}", quarantine, e.toString());
        }
        return quarantine;
    }

    /** Returns the quarantines, oldest first. */
    public synchronized List<Quarantine> listQuarantines() throws IOException {
        return listPaths().stream().map(Quarantines::readQuarantine).toList();
    }

    /** Does nothing unless {@code name} is a listed quarantine. */
    public synchronized void deleteQuarantine(String name) throws IOException {
        for (Path path : listPaths()) {
            if (getName(path).equals(name)) {
                deleter.deleteDurably(path);
            }
        }
    }

    private List<Path> listPaths() throws IOException {
        return DurableFiles.listDirectory(root).stream()
                .filter(path -> getName(path).startsWith(NAME_PREFIX))
                .toList();
    }

    private static Quarantine readQuarantine(Path path) {
        Matcher matcher = NAME_PATTERN.matcher(getName(path));
        StoreId storeId = matcher.matches() && matcher.group(2) != null
                ? new StoreId(Integer.parseInt(matcher.group(2)), Long.parseLong(matcher.group(3)))
                : null;
        return new Quarantine(getName(path), storeId, readReason(path), countReadableBytes(path));
    }

    private static String readReason(Path quarantine) {
        try {
            return Files.readString(quarantine.resolve(REASON_FILE_NAME));
        } catch (IOException e) {
            return Quarantine.UNKNOWN_REASON;
        }
    }

    private static long countReadableBytes(Path path) {
        try {
            BasicFileAttributes attributes =
                    Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            return attributes.isDirectory()
                    ? DurableFiles.listDirectory(path).stream()
                            .mapToLong(Quarantines::countReadableBytes)
                            .sum()
                    : attributes.size();
        } catch (IOException e) {
            return 0;
        }
    }

    private static String getName(Path path) {
        return path.getFileName().toString();
    }
}
