package io.shardgate.disk.store;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.DirectIo;
import io.shardgate.disk.file.FileDeleter;
import io.shardgate.disk.file.SpaceReserve;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** The checkpoints that a node serves, and the verification of checkpoint files. Thread-safe. */
public final class Checkpoints {
    private static final int VERIFICATION_STEP_BYTES = 1 << 20;

    /** {@code damageListener} passes the description of a damaged file to the store of the checkpoint. */
    public record ServedCheckpoint(Path directory, List<CheckpointFile> files, Consumer<String> damageListener) {}

    private record Content(long sequence, List<CheckpointFile> tableFiles) {}

    private final Path parentDirectory;
    private final String nodeId;
    private final String transferAddress;
    private final RocksResources resources;
    private final FileDeleter deleter;
    private final FileVerifier verifier;
    private final DamageClassifier classifier;
    private final Map<String, ServedCheckpoint> checkpointsById = new ConcurrentHashMap<>();

    Checkpoints(
            StoreCatalog.Settings settings,
            RocksResources resources,
            FileDeleter deleter,
            FileVerifier verifier,
            DamageClassifier classifier) {
        parentDirectory = settings.temporaryDirectory();
        nodeId = settings.nodeId();
        transferAddress = settings.transferAddress();
        this.verifier = verifier;
        this.classifier = classifier;
        this.resources = resources;
        this.deleter = deleter;
    }

    public DirectIo getDirectIo() {
        return verifier.getDirectIo();
    }

    public @Nullable ServedCheckpoint findCheckpoint(String checkpointId) {
        return checkpointsById.get(checkpointId);
    }

    /** Returns a new, durable store directory with hard links to the table files of a served checkpoint. */
    public Path cloneCheckpoint(String checkpointId) throws IOException {
        Path directory = parentDirectory.resolve("checkpoint-" + UUID.randomUUID());
        cloneCheckpoint(checkpointId, directory);
        return directory;
    }

    /** Like {@link #cloneCheckpoint(String)}, into the new {@code directory} on the same volume. Throws if the checkpoint is deleted meanwhile. */
    public void cloneCheckpoint(String checkpointId, Path directory) throws IOException {
        ServedCheckpoint checkpoint = requireCheckpoint(checkpointId);
        deleter.getReserve().releaseForMetadata(SpaceReserve.STORE_METADATA_BYTES);
        Files.createDirectory(directory);
        for (CheckpointFile file : checkpoint.files()) {
            Path source = checkpoint.directory().resolve(file.name());
            if (file.name().endsWith(FileVerifier.TABLE_SUFFIX)) {
                Files.createLink(directory.resolve(file.name()), source);
            } else {
                try (FileChannel copy = FileChannel.open(
                        Files.copy(source, directory.resolve(file.name())), StandardOpenOption.WRITE)) {
                    copy.force(true);
                }
            }
        }
        // The deletion truncates a file that had no other link when it began.
        requireCheckpoint(checkpointId);
        StoreDirectory.writeFormatFile(directory);
    }

    private ServedCheckpoint requireCheckpoint(String checkpointId) throws IOException {
        ServedCheckpoint checkpoint = findCheckpoint(checkpointId);
        if (checkpoint == null) {
            throw new IOException("checkpointId=" + checkpointId + " is not served");
        }
        return checkpoint;
    }

    public void deleteCheckpoint(String checkpointId) throws IOException {
        ServedCheckpoint checkpoint = checkpointsById.remove(checkpointId);
        if (checkpoint != null) {
            deleter.deleteIfExists(checkpoint.directory());
        }
    }

    /**
     * Verifies a received file, and throws {@link DamagedFileException} if it is damaged. It then loads a table file's
     * index and filter into the shared block cache, where the store later finds them: a cache key derives from the
     * file's content, not its path.
     *
     * @param progressListener gets the number of verified bytes before each step, and may block to limit the rate
     */
    public void verifyFile(Path directory, CheckpointFile file, LongConsumer progressListener) throws IOException {
        if (file.hasChecksum()) {
            CRC32C checksum = new CRC32C();
            for (long offset = 0; offset < file.byteCount(); offset += VERIFICATION_STEP_BYTES) {
                progressListener.accept(offset);
                verifier.verifyRange(
                        directory,
                        file,
                        offset,
                        Math.min(offset + VERIFICATION_STEP_BYTES, file.byteCount()),
                        checksum);
            }
        } else {
            verifier.verifyFile(directory, file);
        }
        if (file.name().endsWith(FileVerifier.TABLE_SUFFIX)) {
            Path path = directory.resolve(file.name());
            try (SstFileReader reader = new SstFileReader(resources.getInspectOptions())) {
                reader.open(path.toString());
            } catch (RocksDBException e) {
                throw RocksErrors.convertException(e, "load", path);
            }
        }
    }

    /** Verifies a file that failed in a transfer, and reports damage to the store of the checkpoint. */
    public void verifyServedFile(String checkpointId, int fileIndex) throws IOException {
        ServedCheckpoint checkpoint = findCheckpoint(checkpointId);
        if (checkpoint != null) {
            String damage = classifier.findFileDamage(
                    checkpoint.directory(), checkpoint.files().get(fileIndex));
            // The file of a checkpoint that was deleted meanwhile may be missing or truncated.
            if (damage != null && findCheckpoint(checkpointId) != null) {
                checkpoint.damageListener().accept(damage);
            }
        }
    }

    /** Returns the applied sequence of the checkpoint in {@code directory}, whose manifest has been verified. */
    public long readSequence(Path directory) throws IOException {
        return readContent(directory).sequence();
    }

    /** Writes continue meanwhile, so the sequence is read from the result. */
    CheckpointLocation createCheckpoint(RocksDB database, Consumer<String> damageListener) throws IOException {
        String checkpointId = UUID.randomUUID().toString();
        Path directory = parentDirectory.resolve("checkpoint-" + checkpointId);
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            // A checkpoint flushes the memtables and links the table files, but copies the manifest.
            long manifestBytes = DurableFiles.listDirectory(Path.of(database.getName())).stream()
                    .filter(path -> path.getFileName().toString().startsWith("MANIFEST-"))
                    .mapToLong(path -> path.toFile().length())
                    .sum();
            deleter.getReserve()
                    .releaseForData(manifestBytes + database.getLongProperty("rocksdb.cur-size-all-mem-tables"));
            checkpoint.createCheckpoint(directory.toString());
            List<CheckpointFile> metadataFiles = verifyMetadataFiles(directory);
            Content content = readContent(directory);
            List<CheckpointFile> files = Stream.concat(content.tableFiles().stream(), metadataFiles.stream())
                    .toList();
            long byteCount = files.stream().mapToLong(CheckpointFile::byteCount).sum();
            checkpointsById.put(checkpointId, new ServedCheckpoint(directory, files, damageListener));
            return new CheckpointLocation(transferAddress, checkpointId, content.sequence(), byteCount, nodeId);
        } catch (RocksDBException e) {
            throw RocksErrors.convertException(e, "create checkpoint", directory);
        } finally {
            if (findCheckpoint(checkpointId) == null) {
                deleter.deleteIfExists(directory);
            }
        }
    }

    /**
     * Returns the manifest and then CURRENT, which a receiver can verify only once it has the manifest. Opening a store
     * does not need the empty WAL or the OPTIONS file.
     */
    private List<CheckpointFile> verifyMetadataFiles(Path directory) throws IOException {
        List<CheckpointFile> files = new ArrayList<>();
        for (Path path : List.of(verifier.findManifest(directory), directory.resolve(FileVerifier.CURRENT_FILE_NAME))) {
            files.add(new CheckpointFile(path.getFileName().toString(), Files.size(path), CheckpointFile.NO_CHECKSUM));
            verifier.verifyFile(directory, files.getLast());
        }
        return files;
    }

    private Content readContent(Path directory) throws IOException {
        try {
            RocksDB database = RocksDB.openReadOnly(resources.getInspectOptions(), directory.toString());
            try {
                return new Content(SequenceRow.readSequence(database), LiveFiles.listTableFiles(database));
            } finally {
                RocksDatabaseCloser.closeDatabase(database);
            }
        } catch (RocksDBException e) {
            throw RocksErrors.convertException(e, "open checkpoint", directory);
        }
    }
}
