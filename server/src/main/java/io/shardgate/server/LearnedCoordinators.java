package io.shardgate.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.coordinator.zookeeper.EnsembleFile;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.file.SpaceReserve;
import io.shardgate.transport.CoordinatorDirectory;
import io.shardgate.transport.CoordinatorDirectory.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that keeps a {@link CoordinatorDirectory} across restarts. It applies only to a start with the same {@code
 * --coordinator} and the same advertised address, so a restored copy never dials the addresses that its original learned.
 */
public final class LearnedCoordinators {
    private static final Logger LOGGER = LoggerFactory.getLogger(LearnedCoordinators.class);
    static final String FILE_NAME = "learned-coordinators";

    /** A second record of the adoption. Repeating one would take a coordinator back to the first version of its member list. */
    static final String ADOPTION_FILE_NAME = "adopted-coordinators";

    private static final String OWNER_KEY = "owner";
    private static final String ADOPTED_KEY = "adopted";
    private static final String DIAL_KEY = "dial";
    private static final String MEMBERS_KEY = "members";
    private static final String CONTINUITY_KEY = "continuityId";
    private static final String INCARNATIONS_KEY = "incarnations";

    /** The checksum is in a comment, which an earlier release drops when it changes the addresses. */
    private static final String CHECKSUM_PREFIX = "crc32c=";

    private final Path file;
    private final List<String> configuredAddresses;
    private final String owner;
    private final boolean isCache;

    private LearnedCoordinators(Path file, List<String> configuredAddresses, String owner, boolean isCache) {
        this.file = file;
        this.configuredAddresses = configuredAddresses;
        this.owner = owner;
        this.isCache = isCache;
    }

    public static LearnedCoordinators locateInDataDirectory(Path dataDirectory, ProcessSettings settings) {
        return locateInDataDirectory(
                dataDirectory, settings.advertisedAddress().toString(), settings.coordinatorAddresses());
    }

    public static LearnedCoordinators locateInDataDirectory(
            Path dataDirectory, String ownAddress, List<String> configuredAddresses) {
        return new LearnedCoordinators(
                dataDirectory.resolve(FILE_NAME),
                configuredAddresses,
                formatOwner(ownAddress, configuredAddresses),
                false);
    }

    /** For the command line, and for a router without a data directory. The file exists only while an address is outdated. */
    public static LearnedCoordinators locateInUserCache(String clientName, List<String> configuredAddresses) {
        String owner = formatOwner(clientName, configuredAddresses);
        Path file = UserCache.getDirectory().resolve(FILE_NAME + "-" + UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)));
        return new LearnedCoordinators(file, configuredAddresses, owner, true);
    }

    /** Returns the addresses in {@code dataDirectory}, whichever command line learned them. */
    static List<String> readAddresses(Path dataDirectory) {
        return getList(readProperties(dataDirectory.resolve(FILE_NAME)), MEMBERS_KEY);
    }

    /** Drops every stored address if {@code isAdopting}, unless the previous start had the same command line. */
    public void recordAdoption(boolean isAdopting) {
        Properties properties = readOwnProperties();
        Path adoptionFile = file.resolveSibling(ADOPTION_FILE_NAME);
        byte[] ownerBytes = owner.getBytes(UTF_8);
        try {
            boolean hasAdoptionFile = DurableFiles.isPresent(adoptionFile);
            boolean isOwnAdoption = hasAdoptionFile && Arrays.equals(Files.readAllBytes(adoptionFile), ownerBytes);
            if (!isAdopting) {
                if (hasAdoptionFile) {
                    Files.delete(adoptionFile);
                }
                if (properties.remove(ADOPTED_KEY) != null) {
                    writeProperties(properties);
                }
                return;
            }
            if (!properties.containsKey(ADOPTED_KEY)) {
                // An earlier release does not update adoptionFile, so an intact file takes precedence.
                boolean isRepeated = isOwnAdoption && !readProperties(file).containsKey(OWNER_KEY);
                if (!isRepeated) {
                    EnsembleFile.adoptAddresses(file.resolveSibling("."), configuredAddresses);
                }
                properties.clear();
                properties.setProperty(ADOPTED_KEY, "true");
                writeProperties(properties);
            }
            if (!isOwnAdoption) {
                new SpaceReserve(file.resolveSibling(".")).releaseForMetadata(ownerBytes.length);
                DurableFiles.replaceFile(adoptionFile, ownerBytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write file=" + file + ": " + e, e);
        }
    }

    /** {@code writer} stores the changes, and must run its tasks in order. */
    public CoordinatorDirectory loadDirectory(Executor writer) {
        Properties properties = readOwnProperties();
        Entry stored = new Entry(getList(properties, DIAL_KEY), getList(properties, MEMBERS_KEY));
        List<Entry> alternatives = List.of(stored);
        if (stored.dialAddresses().isEmpty()) {
            alternatives = List.of(new Entry(configuredAddresses, List.of()));
        } else if (isCache) {
            // A cache outlasts its cluster, so another cluster with all configured addresses takes precedence.
            alternatives = List.of(new Entry(configuredAddresses, configuredAddresses), stored);
        } else {
            // This adds the checksum to the file of an earlier release.
            writer.execute(() -> storeEntry(stored));
        }
        return new CoordinatorDirectory(alternatives, entry -> writer.execute(() -> storeEntry(entry)));
    }

    /** Returns the coordinator processes that were stored with {@code continuityId}. A copy of the directory cannot continue that ID. */
    List<Long> readIncarnations(long continuityId) {
        Properties properties = readOwnProperties();
        return Long.toString(continuityId).equals(properties.getProperty(CONTINUITY_KEY))
                ? getList(properties, INCARNATIONS_KEY).stream()
                        .map(Long::valueOf)
                        .toList()
                : List.of();
    }

    /** Call it on the writer of {@link #loadDirectory}. */
    void storeIncarnations(long continuityId, List<Long> incarnations) {
        try {
            if (!incarnations.equals(readIncarnations(continuityId))) {
                Properties properties = readOwnProperties();
                properties.setProperty(CONTINUITY_KEY, Long.toString(continuityId));
                properties.setProperty(
                        INCARNATIONS_KEY,
                        incarnations.stream().map(String::valueOf).collect(Collectors.joining(",")));
                writeProperties(properties);
            }
        } catch (IOException | UncheckedIOException e) {
            LOGGER.warn("Cannot store the coordinators' incarnations in file={}: {}", file, e.toString());
        }
    }

    private void storeEntry(Entry entry) {
        try {
            if (isCache && entry.dialAddresses().containsAll(configuredAddresses)) {
                if (Files.exists(file)) {
                    Files.delete(file);
                }
                return;
            }
            Properties properties = readOwnProperties();
            properties.setProperty(DIAL_KEY, String.join(",", entry.dialAddresses()));
            properties.setProperty(MEMBERS_KEY, String.join(",", entry.memberAddresses()));
            writeProperties(properties);
        } catch (IOException | UncheckedIOException e) {
            LOGGER.warn(
                    "Cannot store the coordinators {} in file={}; the next start may need them in --coordinator",
                    entry.memberAddresses(),
                    file,
                    e);
        }
    }

    private Properties readOwnProperties() {
        Properties properties = readProperties(file);
        return owner.equals(properties.getProperty(OWNER_KEY)) ? properties : new Properties();
    }

    private void writeProperties(Properties properties) throws IOException {
        properties.setProperty(OWNER_KEY, owner);
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        boolean needsChecksum = properties.containsKey(DIAL_KEY) || properties.containsKey(INCARNATIONS_KEY);
        properties.store(content, needsChecksum ? formatChecksum(properties) : null);
        DurableFiles.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        DurableFiles.replaceFile(file, content.toByteArray());
    }

    private static Properties readProperties(Path file) {
        Properties properties = new Properties();
        if (!Files.exists(file)) {
            return properties;
        }
        try {
            String content = Files.readString(file, ISO_8859_1);
            properties.load(new StringReader(content));
            if (!content.contains(CHECKSUM_PREFIX) || content.contains(formatChecksum(properties))) {
                return properties;
            }
            LOGGER.warn("Ignoring file={}, because its checksum is wrong", file);
        } catch (IllegalArgumentException e) {
            LOGGER.warn("Ignoring file={}: {}", file, e.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read file=" + file + ": " + e, e);
        }
        return new Properties();
    }

    private static String formatChecksum(Properties properties) {
        CRC32C checksum = new CRC32C();
        checksum.update(new TreeMap<>(properties).toString().getBytes(UTF_8));
        return CHECKSUM_PREFIX + "%08x".formatted(checksum.getValue());
    }

    private static List<String> getList(Properties properties, String key) {
        String value = properties.getProperty(key, "");
        return value.isEmpty() ? List.of() : List.of(value.split(","));
    }

    private static String formatOwner(String name, List<String> configuredAddresses) {
        return name + " " + new TreeSet<>(configuredAddresses);
    }
}
