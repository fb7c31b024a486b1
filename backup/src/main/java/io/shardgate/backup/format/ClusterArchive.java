package io.shardgate.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.backup.store.MissingBucketException;
import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.row.RowChange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one cluster in an object store. A read returns what was written under that name, or throws an IOException
 * that names the object. An object counts as absent only while the marker exists. Methods block and are thread-safe.
 */
public record ClusterArchive(ObjectStore store, long clusterId) {
    private static final FileEnvelope ENVELOPE = new FileEnvelope(0x53474152, 1); // "SGAR"
    private static final RecordCodec<RestorePoint> POINT_CODEC = new RecordCodec<>(RestorePoint.class);
    private static final RecordCodec<CheckpointIndex> INDEX_CODEC = new RecordCodec<>(CheckpointIndex.class);
    private static final RecordCodec<LastPoint> LAST_POINT_CODEC = new RecordCodec<>(LastPoint.class);
    private static final String MARKER_DIRECTORY = "clusters";
    private static final String POINT_DIRECTORY = "points";
    private static final String EXPIRATION_DIRECTORY = "expirations";
    private static final String CONFLICT_DIRECTORY = "conflicts";
    private static final String LAST_POINT_PATH = "last-point";
    private static final String PART_PREFIX = "part-";
    private static final String ABOVE_ALL_NAMES = "~";

    /** Writes the cluster's marker, after which other processes can open the archive. An existing archive needs no space for it. */
    public static ClusterArchive createArchive(ObjectStore.Factory stores, String url, long clusterId)
            throws IOException {
        ClusterArchive archive = new ClusterArchive(stores.openStore(url), clusterId);
        archive.createDirectory();
        byte[] marker = ENVELOPE.encodeContent(new byte[0]);
        if (!archive.hasMarker(marker)) {
            archive.store.createDirectory(MARKER_DIRECTORY);
            archive.store.putObject(formatMarkerName(clusterId), marker);
        }
        return archive;
    }

    /** Requires the cluster's marker, so that nothing is written to an unmounted or unshared directory. */
    public static ClusterArchive openArchive(ObjectStore.Factory stores, String url, long clusterId)
            throws IOException {
        ClusterArchive archive = new ClusterArchive(stores.openStore(url), clusterId);
        archive.requireMarker("url=" + url);
        return archive;
    }

    /** Writes the marker again if it exists, because a bucket's lifecycle rule deletes objects by their age. */
    public void renewMarker() throws IOException {
        requireMarker("the archive");
        store.putObject(formatMarkerName(clusterId), ENVELOPE.encodeContent(new byte[0]));
    }

    /** Creates the cluster's directory. No write does, so that a write to an empty mount point fails. */
    public void createDirectory() throws IOException {
        store.createDirectory(Long.toHexString(clusterId));
    }

    public static List<Long> listClusterIds(ObjectStore store) throws IOException {
        return store.listObjects(MARKER_DIRECTORY, "", ABOVE_ALL_NAMES).stream()
                .filter(name -> name.matches("[0-9a-f]{1,16}"))
                .map(name -> Long.parseUnsignedLong(name, 16))
                .toList();
    }

    /** Returns the points in the order of their numbers. */
    public List<PointName> listPoints() throws IOException {
        return listPoints(0);
    }

    public List<PointName> listPoints(long firstNumber) throws IOException {
        return listNames(POINT_DIRECTORY, firstNumber).stream()
                .flatMap(name -> PointName.parseName(name).stream())
                .toList();
    }

    public boolean hasPoint(PointName name) throws IOException {
        return findObject(POINT_DIRECTORY + "/" + name.formatName()) != null;
    }

    public void writePoint(PointName name, RestorePoint point) throws IOException {
        writeObject(POINT_DIRECTORY + "/" + name.formatName(), POINT_CODEC.encodeRecord(point, point.formatLevel()));
    }

    /** Records a written point, so that the deletion of the newest points is noticed. */
    public void recordLastPoint(PointName name, List<StoreDifference> differences) throws IOException {
        writeObject(LAST_POINT_PATH, LAST_POINT_CODEC.encodeRecord(new LastPoint(name.formatName(), differences)));
    }

    /** Release 0.3.0 records none. */
    public Optional<LastPoint> findRecordedLastPoint() throws IOException {
        return findObject(LAST_POINT_PATH) == null
                ? Optional.empty()
                : Optional.of(LAST_POINT_CODEC.decodeRecord(readObject(LAST_POINT_PATH)));
    }

    public RestorePoint readPoint(PointName name) throws IOException {
        RestorePoint point = POINT_CODEC.decodeRecord(readObject(POINT_DIRECTORY + "/" + name.formatName()));
        if (point.formatLevel() > FormatLevels.MAX_SUPPORTED) {
            throw new IOException("point=" + name.formatName() + " has formatLevel=" + point.formatLevel()
                    + ", which needs a later release");
        }
        return point;
    }

    /** Returns the segments that end after {@code sequence}. */
    public List<SegmentName> listSegments(int shardId, long sequence) throws IOException {
        return listNames(SegmentName.formatDirectory(shardId), sequence + 1).stream()
                .flatMap(name -> SegmentName.parseName(shardId, name).stream())
                .toList();
    }

    public boolean hasAllSegments(List<SegmentName> names) throws IOException {
        for (int shardId :
                names.stream().mapToInt(SegmentName::shardId).distinct().toArray()) {
            List<String> shardNames = names.stream()
                    .filter(name -> name.shardId() == shardId)
                    .map(SegmentName::formatName)
                    .toList();
            if (!store.hasAllObjects(formatName(SegmentName.formatDirectory(shardId)), shardNames)) {
                return false;
            }
        }
        return true;
    }

    public void writeSegment(SegmentName name, List<ArchivedWrite> writes) throws IOException {
        writeObject(name.formatPath(), EntryLists.encodeWrites(writes));
    }

    public List<ArchivedWrite> readSegment(SegmentName name) throws IOException {
        return EntryLists.decodeWrites(readObject(name.formatPath()));
    }

    public void writePart(CheckpointName name, int partIndex, List<RowChange> rows) throws IOException {
        writeObject(name.formatPath(PART_PREFIX + partIndex), EntryLists.encodeRows(rows));
    }

    /** Returns puts in the order of their keys. */
    public List<RowChange> readPart(CheckpointName name, int partIndex) throws IOException {
        return EntryLists.decodeRows(readObject(name.formatPath(PART_PREFIX + partIndex)));
    }

    public boolean hasAllParts(CheckpointName name, int partCount) throws IOException {
        String directory = formatName(CheckpointName.formatDirectory(name.shardId()));
        String prefix = name.formatPrefix() + PART_PREFIX;
        Set<String> names = Set.copyOf(store.listObjects(directory, prefix, prefix + ABOVE_ALL_NAMES));
        return IntStream.range(0, partCount).allMatch(partIndex -> names.contains(prefix + partIndex));
    }

    /** Throws a {@link DamagedArchiveException} unless the index and all parts exist. */
    public void requireCheckpoint(CheckpointName name) throws IOException {
        if (!hasAllParts(name, readIndex(name).firstKeys().size())) {
            requireMarker("the archive");
            throw createMissingException(name.formatPath(PART_PREFIX + "*"));
        }
    }

    public void writeIndex(CheckpointName name, CheckpointIndex index) throws IOException {
        writeObject(name.formatPath("index"), INDEX_CODEC.encodeRecord(index));
    }

    public CheckpointIndex readIndex(CheckpointName name) throws IOException {
        return INDEX_CODEC.decodeRecord(readObject(name.formatPath("index")));
    }

    /** Records that the points below {@code number} have expired, so that they do not count as missing. */
    public void recordExpiration(long number) throws IOException {
        writeObject(EXPIRATION_DIRECTORY + "/" + formatNumber(number), new byte[0]);
        deleteObjectsBefore(EXPIRATION_DIRECTORY, number);
    }

    public void deletePointsBefore(long number) throws IOException {
        deleteObjectsBefore(POINT_DIRECTORY, number);
        deleteObjectsBefore(CONFLICT_DIRECTORY, number);
    }

    public List<ConflictName> listConflicts() throws IOException {
        return listNames(CONFLICT_DIRECTORY, 0).stream()
                .flatMap(name -> ConflictName.parseName(name).stream())
                .distinct()
                .toList();
    }

    public void writeConflict(ConflictName name) throws IOException {
        for (String objectName : name.formatNames()) {
            writeObject(CONFLICT_DIRECTORY + "/" + objectName, new byte[0]);
        }
    }

    public void deleteConflict(ConflictName name) throws IOException {
        for (String objectName : name.formatNames()) {
            store.deleteObject(formatName(CONFLICT_DIRECTORY + "/" + objectName));
        }
    }

    /** Returns the lowest point number that has not expired. */
    public long readFirstKeptNumber() throws IOException {
        return listNames(EXPIRATION_DIRECTORY, 0).stream()
                .filter(name -> name.matches("0\\d{18}"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(1);
    }

    /** Deletes what no chain needs that begins at {@code firstSequence} or later. */
    public void deleteShardObjectsBefore(int shardId, long firstSequence) throws IOException {
        deleteObjectsBefore(CheckpointName.formatDirectory(shardId), firstSequence);
        deleteObjectsBefore(SegmentName.formatDirectory(shardId), firstSequence + 1);
    }

    public void deleteCheckpoint(CheckpointName name) throws IOException {
        String directory = formatName(CheckpointName.formatDirectory(name.shardId()));
        String prefix = name.formatPrefix();
        store.deleteObjects(directory, prefix, prefix + ABOVE_ALL_NAMES);
    }

    public IOException createMissingException(String path) {
        return new DamagedArchiveException("the archive lacks object=" + formatName(path));
    }

    /** Pads {@code number} with zeros, so that names sort by it. */
    static String formatNumber(long number) {
        String digits = Long.toString(number);
        return "0".repeat(19 - digits.length()) + digits;
    }

    private boolean hasMarker(byte[] expectedMarker) throws IOException {
        try {
            return Arrays.equals(expectedMarker, store.findObject(formatMarkerName(clusterId)));
        } catch (MissingBucketException _) {
            // The write of the marker creates the bucket, or reports its absence.
            return false;
        }
    }

    private void requireMarker(String subject) throws IOException {
        String name = formatMarkerName(clusterId);
        byte[] marker = store.findObject(name);
        if (marker == null) {
            throw new IOException(subject + " lacks object=" + name + "; every process must reach the same archive");
        }
        byte[] _ = decodeEnvelope(name, marker);
    }

    /** An unmounted directory looks empty, and may return before the marker is read. So only a read after that shows an absence. */
    private List<String> listNames(String directory, long firstNumber) throws IOException {
        String firstName = formatNumber(firstNumber);
        List<String> names = store.listObjects(formatName(directory), firstName, ABOVE_ALL_NAMES);
        if (names.isEmpty()) {
            requireMarker("the archive");
            names = store.listObjects(formatName(directory), firstName, ABOVE_ALL_NAMES);
        }
        return names;
    }

    private void deleteObjectsBefore(String directory, long number) throws IOException {
        store.deleteObjects(formatName(directory), formatNumber(0), formatNumber(number));
    }

    /** The content begins with the object's name, which exposes an object that was copied over another. */
    private void writeObject(String path, byte[] body) throws IOException {
        byte[] header = encodeHeader(path);
        store.putObject(
                formatName(path),
                ENVELOPE.encodeContent(ByteBuffer.allocate(header.length + body.length)
                        .put(header)
                        .put(body)
                        .array()));
    }

    /** Confirms an absence as {@link #listNames} does. */
    private byte @Nullable [] findObject(String path) throws IOException {
        byte[] object = store.findObject(formatName(path));
        if (object == null) {
            requireMarker("the archive");
            object = store.findObject(formatName(path));
        }
        return object;
    }

    private byte[] readObject(String path) throws IOException {
        byte[] object = findObject(path);
        if (object == null) {
            throw createMissingException(path);
        }
        byte[] content = decodeEnvelope(formatName(path), object);
        byte[] header = encodeHeader(path);
        if (!Arrays.equals(header, Arrays.copyOf(content, header.length))) {
            throw new DamagedArchiveException("object=" + formatName(path) + " has the content of another object");
        }
        return Arrays.copyOfRange(content, header.length, content.length);
    }

    private static byte[] decodeEnvelope(String name, byte[] object) throws IOException {
        try {
            return ENVELOPE.decodeContent(object, Path.of(name));
        } catch (CorruptionException e) {
            // As a cause, this exception would mean damage of the node's own files.
            throw new DamagedArchiveException(
                    "object=" + name + " is truncated or altered: its checksum does not match");
        }
    }

    private byte[] encodeHeader(String path) {
        return (formatName(path) + "\n").getBytes(UTF_8);
    }

    private String formatName(String path) {
        return Long.toHexString(clusterId) + "/" + path;
    }

    private static String formatMarkerName(long clusterId) {
        return MARKER_DIRECTORY + "/" + Long.toHexString(clusterId);
    }
}
