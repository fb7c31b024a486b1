package io.shardgate.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.file.DataDirectory;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a data directory records every coordinator address that it was started with or has learned, one on each line. A
 * start with none of them means that the directory is a copy, or is attached to the wrong cluster.
 */
public final class RecordedCoordinators {
    public static final String ADOPT_OPTION = "--adopt-coordinators";

    private static final Logger LOGGER = LoggerFactory.getLogger(RecordedCoordinators.class);
    private static final String FILE_NAME = "coordinators";
    private static final String ZOOKEEPER_PREFIX = "--zookeeper ";

    private final Path dataDirectory;
    private final List<String> addresses;
    private final List<String> zooKeeperLines;

    /** {@code addresses} and {@code zooKeeperConnectString} are those of the command line. */
    public RecordedCoordinators(Path dataDirectory, List<String> addresses, @Nullable String zooKeeperConnectString) {
        this.dataDirectory = dataDirectory;
        this.addresses = addresses;
        this.zooKeeperLines =
                zooKeeperConnectString == null ? List.of() : List.of(ZOOKEEPER_PREFIX + zooKeeperConnectString);
    }

    /** Adds the addresses to the file, or throws if it lists only other ones. */
    public void checkAddresses() {
        updateFile(lines -> {
            lines.addAll(LearnedCoordinators.readAddresses(dataDirectory));
            if (hasOnlyOtherAddresses(lines)) {
                throw new IllegalArgumentException("dataDirectory=" + dataDirectory + " was used with the coordinators "
                        + lines + ", but --coordinator is " + addresses + ". Correct --coordinator or --data-dir. If"
                        + " this is a copy, run 'cluster restore'. If every coordinator has a new address, start it once with "
                        + ADOPT_OPTION);
            }
        });
    }

    /** Replaces the addresses in the file. */
    public void adoptAddresses() {
        updateFile(lines -> {
            if (hasOnlyOtherAddresses(lines)) {
                if (!Collections.disjoint(lines, zooKeeperLines)) {
                    throw new IllegalArgumentException("dataDirectory=" + dataDirectory + " was used with " + lines
                            + ". With the same --zookeeper, a copy would join the election of the original cluster."
                            + " Give a copy its own ensemble, or start a coordinator of the original on an empty"
                            + " directory");
                }
                LOGGER.info(
                        "dataDirectory={} adopts the coordinators {} instead of {}", dataDirectory, addresses, lines);
            }
            lines.clear();
        });
    }

    /** Deletes every address that {@code dataDirectory} has recorded or learned. The caller holds its lock. */
    public static void forgetAddresses(Path dataDirectory) throws IOException {
        for (String name : List.of(FILE_NAME, LearnedCoordinators.FILE_NAME, LearnedCoordinators.ADOPTION_FILE_NAME)) {
            Files.deleteIfExists(dataDirectory.resolve(name));
        }
        DurableFiles.syncDirectory(dataDirectory);
    }

    private boolean hasOnlyOtherAddresses(SortedSet<String> lines) {
        return !lines.isEmpty() && Collections.disjoint(lines, addresses);
    }

    /** Stores the lines that {@code editor} leaves, together with those of the command line. */
    private void updateFile(Consumer<SortedSet<String>> editor) {
        try (DataDirectory directory = DataDirectory.lockDirectory(dataDirectory)) {
            Path file = directory.getRoot().resolve(FILE_NAME);
            String storedText = DurableFiles.isPresent(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
            SortedSet<String> lines = new TreeSet<>(storedText.lines().toList());
            editor.accept(lines);
            lines.addAll(addresses);
            lines.addAll(zooKeeperLines);
            String text = String.join("\n", lines) + "\n";
            if (!text.equals(storedText)) {
                new SpaceReserve(directory.getRoot()).releaseForMetadata(text.length());
                DurableFiles.replaceFile(file, text.getBytes(UTF_8));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open dataDirectory=" + dataDirectory + ": " + e, e);
        }
    }
}
