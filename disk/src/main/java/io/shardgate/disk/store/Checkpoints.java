package io.shardgate.disk.store;

import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.file.DurableFiles;
import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** The checkpoints that a node serves, and the verification of checkpoint files. Thread-safe. */
public final class Checkpoints {
    public record ServedCheckpoint(Path directory, List<CheckpointFile> files) {}

    private final Path parentDirectory;
    private final String nodeId;
    private final String transferAddress;
    private final RocksResources resources;
    private final FileDeleter deleter;
    private final Map<String, ServedCheckpoint> checkpointsById = new ConcurrentHashMap<>();

    Checkpoints(
            Path parentDirectory,
            String nodeId,
            String transferAddress,
            RocksResources resources,
            FileDeleter deleter) {
        this.parentDirectory = parentDirectory;
        this.nodeId = nodeId;
        this.transferAddress = transferAddress;
        this.resources = resources;
        this.deleter = deleter;
    }

    public @Nullable ServedCheckpoint findCheckpoint(String checkpointId) {
        return checkpointsById.get(checkpointId);
    }

    public void deleteCheckpoint(String checkpointId) throws IOException {
        ServedCheckpoint checkpoint = checkpointsById.remove(checkpointId);
        if (checkpoint != null) {
            deleter.deleteIfExists(checkpoint.directory());
        }
    }

    /**
     * Verifies every block checksum if {@code path} is a table file. That also loads its index and filter into the
     * shared block cache, where the store later finds them: a cache key derives from the file's content, not its path.
     */
    public void verifyFile(Path path) {
        if (path.toString().endsWith(".sst")) {
            try (SstFileReader reader = new SstFileReader(resources.getInspectOptions())) {
                reader.open(path.toString());
                reader.verifyChecksum();
            } catch (RocksDBException e) {
                throw RocksErrors.convertException(e, "verify", path);
            }
        }
    }

    /** Returns the applied sequence of the checkpoint in {@code directory}, and thereby verifies its manifest. */
    public long readSequence(Path directory) {
        try {
            RocksDB database = RocksDB.openReadOnly(resources.getInspectOptions(), directory.toString());
            try {
                return RocksShardStore.readSequence(database);
            } finally {
                Databases.closeDatabase(database);
            }
        } catch (RocksDBException e) {
            throw RocksErrors.convertException(e, "open checkpoint", directory);
        }
    }

    /** Writes continue meanwhile, so the sequence is read from the result. */
    CheckpointLocation createCheckpoint(RocksDB database) {
        String checkpointId = UUID.randomUUID().toString();
        Path directory = parentDirectory.resolve("checkpoint-" + checkpointId);
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(directory.toString());
            List<CheckpointFile> files = listFiles(directory);
            long byteCount = files.stream().mapToLong(CheckpointFile::byteCount).sum();
            long sequence = readSequence(directory);
            checkpointsById.put(checkpointId, new ServedCheckpoint(directory, files));
            return new CheckpointLocation(transferAddress, checkpointId, sequence, byteCount, nodeId);
        } catch (RocksDBException e) {
            throw RocksErrors.convertException(e, "create checkpoint", directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list checkpoint=" + directory + ": " + e, e);
        }
    }

    /** Omits the empty WAL and the OPTIONS file, which opening a store does not read. */
    private static List<CheckpointFile> listFiles(Path directory) throws IOException {
        List<CheckpointFile> files = new ArrayList<>();
        for (Path path : DurableFiles.listDirectory(directory)) {
            String name = path.getFileName().toString();
            if (!name.startsWith("OPTIONS-") && !name.endsWith(".log")) {
                files.add(new CheckpointFile(name, Files.size(path)));
            }
        }
        return List.copyOf(files);
    }
}
