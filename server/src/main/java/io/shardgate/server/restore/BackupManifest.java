package io.shardgate.server.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.storage.state.MemberIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The content of a stopped cluster's data directories. A manifest is read only if its own checksum is right, and it includes the coordinators'
 * metadata, so a restore needs only the storage nodes' directories beside it.
 */
public record BackupManifest(List<StorageCopy> storageNodes, List<CoordinatorCopy> coordinators) {
    public static final String FILE_NAME = "manifest.json";
    private static final int FORMAT_VERSION = 1;
    private static final JsonMapper JSON = JsonMapper.shared();

    /** {@code files} has the SHA-256 of each file, by its relative path. A copy with {@code defects} does not count for its group. */
    public record StorageCopy(MemberIdentity member, SortedMap<String, String> files, List<String> defects) {}

    /** {@code zxid} is the last ZooKeeper transaction in the directory, and {@code metadata} has the values at that point, in Base64. */
    public record CoordinatorCopy(
            String name, long zxid, SortedMap<String, String> files, SortedMap<String, String> metadata) {}

    /** Sorts the copies and drops repeated ones, so that the checksum does not depend on the order of inspection. */
    public BackupManifest {
        storageNodes = storageNodes.stream()
                .distinct()
                .sorted(Comparator.comparing(copy -> copy.member().nodeId()))
                .toList();
        coordinators = coordinators.stream()
                .distinct()
                .sorted(Comparator.comparingLong(CoordinatorCopy::zxid).thenComparing(CoordinatorCopy::name))
                .toList();
    }

    public static BackupManifest mergeManifests(List<BackupManifest> parts) {
        return new BackupManifest(
                parts.stream().flatMap(part -> part.storageNodes.stream()).toList(),
                parts.stream().flatMap(part -> part.coordinators.stream()).toList());
    }

    public static BackupManifest readFile(Path file) throws IOException {
        try {
            JsonNode document = JSON.readTree(file);
            if (document.path("formatVersion").asInt(0) != FORMAT_VERSION) {
                throw new IOException("file=" + file + " is no backup manifest with formatVersion=" + FORMAT_VERSION);
            }
            JsonNode content = document.required("content");
            if (!computeChecksum(content).equals(document.path("sha256").asString(""))) {
                throw new IOException("manifest=" + file + " was altered: its checksum is wrong");
            }
            return JSON.treeToValue(content, BackupManifest.class);
        } catch (JacksonException e) {
            throw new IOException("cannot read manifest=" + file + ": " + e.getOriginalMessage(), e);
        }
    }

    public void writeFile(Path file) throws IOException {
        JsonNode content = JSON.valueToTree(this);
        JsonNode document = JSON.createObjectNode()
                .put("formatVersion", FORMAT_VERSION)
                .put("sha256", computeChecksum(content))
                .set("content", content);
        DurableFiles.replaceFile(file, (document.toPrettyString() + "\n").getBytes(UTF_8));
    }

    /** Returns a number that identifies this content, and is never 0. */
    long computeBackupId() {
        return HexFormat.fromHexDigitsToLong(computeChecksum(JSON.valueToTree(this)), 0, 2 * Long.BYTES) | 1;
    }

    /** Returns the metadata of the coordinator with the last transaction, which ZooKeeper would elect. */
    Map<String, byte[]> decodeMetadata() {
        Map<String, byte[]> contents = new TreeMap<>();
        if (!coordinators.isEmpty()) {
            coordinators
                    .getLast()
                    .metadata()
                    .forEach((key, value) ->
                            contents.put(key, Base64.getDecoder().decode(value)));
        }
        return contents;
    }

    Optional<StorageCopy> findStorageCopy(String nodeId) {
        return storageNodes.stream()
                .filter(copy -> copy.member().nodeId().equals(nodeId))
                .findFirst();
    }

    private static String computeChecksum(JsonNode content) {
        return HexFormat.of().formatHex(FileChecksums.createDigest().digest(JSON.writeValueAsBytes(content)));
    }
}
