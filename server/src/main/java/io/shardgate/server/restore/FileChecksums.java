package io.shardgate.server.restore;

import io.shardgate.core.file.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The SHA-256 of each file that holds the state of a data directory. Locks, reserves, temporary files and quarantines have none. */
final class FileChecksums {
    private static final List<String> STATE_DIRECTORIES =
            List.of("live/state", "live/log", "live/stores", "zookeeper/version-2", "version-2");

    private FileChecksums() {}

    static SortedMap<String, String> computeChecksums(Path dataDirectory) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String name : STATE_DIRECTORIES) {
            if (DurableFiles.isPresent(dataDirectory.resolve(name))) {
                try (Stream<Path> paths = Files.walk(dataDirectory.resolve(name), FileVisitOption.FOLLOW_LINKS)) {
                    paths.filter(path -> Files.isRegularFile(path)
                                    && !path.toString().endsWith(".tmp"))
                            .forEach(files::add);
                }
            }
        }
        return new TreeMap<>(files.parallelStream()
                .collect(Collectors.toMap(
                        file -> dataDirectory.relativize(file).toString(), FileChecksums::computeChecksum)));
    }

    /** Names each file of {@code dataDirectory} that is missing, altered or additional according to {@code expected}. */
    static List<String> listDifferences(Path dataDirectory, SortedMap<String, String> expected) throws IOException {
        SortedMap<String, String> actual = computeChecksums(dataDirectory);
        if (actual.isEmpty()) {
            return List.of(dataDirectory + " is missing or empty");
        }
        return Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                .distinct()
                .filter(name -> !Objects.equals(expected.get(name), actual.get(name)))
                .map(name -> dataDirectory.resolve(name)
                        + (!actual.containsKey(name)
                                ? " is missing"
                                : expected.containsKey(name) ? " was altered" : " is not in the manifest"))
                .toList();
    }

    static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String computeChecksum(Path file) {
        MessageDigest digest = createDigest();
        try (OutputStream output = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
            Files.copy(file, output);
            return HexFormat.of().formatHex(digest.digest());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read file=" + file + ": " + e, e);
        }
    }
}
