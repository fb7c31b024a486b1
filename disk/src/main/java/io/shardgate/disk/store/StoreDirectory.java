package io.shardgate.disk.store;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.file.FileEnvelope;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checks of a store's directory that precede RocksDB's own. Damage throws {@link DamagedFileException}. */
public final class StoreDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreDirectory.class);
    private static final String FORMAT_FILE_NAME = "FORMAT";
    /** The version of the format file names the layout of the store's rows, which is independent of the format level. */
    private static final int ROW_FORMAT = 1;

    private static final FileEnvelope FORMAT_ENVELOPE = new FileEnvelope(0x53475348, ROW_FORMAT); // "SGSH"

    private final Path path;
    private final FileVerifier verifier;
    private final DamageClassifier classifier;

    StoreDirectory(Path path, FileVerifier verifier, DamageClassifier classifier) {
        this.path = path;
        this.verifier = verifier;
        this.classifier = classifier;
    }

    /** Marks a directory of durable RocksDB files as complete, and syncs the directory. */
    public static void writeFormatFile(Path storeDirectory) throws IOException {
        FORMAT_ENVELOPE.writeFile(storeDirectory.resolve(FORMAT_FILE_NAME), new byte[0]);
    }

    /** A new store gets its format file before its first row, so a directory with a table file was complete. */
    boolean isCreationIncomplete() throws IOException {
        try {
            return classifier.readWithRetries(() -> DurableFiles.listDirectory(path)).stream()
                    .noneMatch(file ->
                            file.endsWith(FORMAT_FILE_NAME) || file.toString().endsWith(FileVerifier.TABLE_SUFFIX));
        } catch (DamagedFileException e) {
            // Opening the store reports the damage.
            return false;
        }
    }

    /** Verifies the format file, CURRENT and the manifest, and removes a torn last record from the manifest. */
    void recoverMetadata() throws IOException {
        if (classifier
                .readWithRetries(() -> DurableFiles.listDirectory(path))
                .contains(path.resolve(ReadHangs.REPEATED_HANG_FILE_NAME))) {
            throw new DamagedFileException("reads of store=" + path + " hung in two processes within a day");
        }
        verifyFormatFile();
        Path manifest = classifier.readWithRetries(() -> verifier.findManifest(path));
        int validEnd = classifier.readWithRetries(
                () -> new ManifestRecords(manifest, verifier.readFile(manifest)).findValidEnd());
        if (validEnd < Files.size(manifest)) {
            LOGGER.info("erasing a torn record: manifest={} offset={}", manifest, validEnd);
            try (FileChannel channel = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
                channel.truncate(validEnd).force(true);
            }
        }
    }

    /** Returns the exception for RocksDB's failure to open the store. */
    IOException diagnoseOpenFailure(RocksDBException failure) throws IOException {
        for (String name : RocksErrors.listTableNames(failure)) {
            String damage = classifier.findFileDamage(path, new CheckpointFile(name, 0, CheckpointFile.NO_CHECKSUM));
            if (damage != null) {
                return new DamagedFileException(damage, failure);
            }
        }
        return RocksErrors.convertException(failure, "open", path);
    }

    private void verifyFormatFile() throws IOException {
        Path formatPath = path.resolve(FORMAT_FILE_NAME);
        byte[] content = classifier.readWithRetries(() -> verifier.readFile(formatPath));
        try {
            byte[] _ = FORMAT_ENVELOPE.decodeContent(content, formatPath);
        } catch (CorruptionException e) {
            // As a cause, this exception would quarantine all files of the node.
            throw new DamagedFileException(String.valueOf(e.getMessage()));
        }
    }
}
