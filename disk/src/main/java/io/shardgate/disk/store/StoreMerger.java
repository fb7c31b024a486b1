package io.shardgate.disk.store;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.row.RowChange;
import io.shardgate.disk.file.FileDeleter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds one intact store from damaged copies of a shard. It changes no file of those copies. */
public final class StoreMerger implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreMerger.class);
    private static final StoreId OUTPUT_ID = new StoreId(0, 0);
    private static final long MEMORY_BYTES = 64 << 20;
    private static final int BATCH_BYTES = 1 << 20;

    private final Path directory;
    private final FileDeleter deleter;
    private final StoreEngine inputEngine;
    private final StoreCatalog inputs;
    private final Map<Path, ShardStore> copiesByPath = new HashMap<>();

    /** Opens the stores in {@code quarantines} that can be opened. {@code directory} must not exist, and is deleted by {@link #close}. */
    public StoreMerger(Path directory, FileDeleter deleter, List<Path> quarantines) throws IOException {
        this.directory = directory;
        this.deleter = deleter;
        Path inputDirectory = directory.resolve("inputs");
        for (int index = 0; index < quarantines.size(); index++) {
            linkStore(quarantines.get(index), StoreCatalog.getPath(inputDirectory, new StoreId(index, 0), 0));
        }
        inputEngine = createEngine();
        inputs = openCatalog(inputDirectory, inputEngine);
        inputs.getResources().disableBackgroundReads();
        for (int index = 0; index < quarantines.size(); index++) {
            try {
                copiesByPath.put(quarantines.get(index), inputs.openStore(new StoreId(index, 0)));
            } catch (StoreDamageException | IOException e) {
                LOGGER.warn(
                        "Ignoring quarantine={}, which cannot be opened: {}", quarantines.get(index), e.getMessage());
            }
        }
    }

    /** Returns a writable view of {@code quarantine}, unless it cannot be opened. */
    public Optional<ShardStore> findCopy(Path quarantine) {
        return Optional.ofNullable(copiesByPath.get(quarantine));
    }

    /** Returns the directory of a closed store with every row of {@code copies}, which are at the same sequence. */
    public Path mergeCopies(List<ShardStore> copies) throws IOException {
        Path outputDirectory = directory.resolve("output");
        try (StoreEngine engine = createEngine();
                StoreCatalog outputs = openCatalog(outputDirectory, engine)) {
            RowCopier copier = new RowCopier(
                    outputs.openStore(OUTPUT_ID), copies.getFirst().getAppliedSequence());
            byte[] roundStartKey;
            do {
                roundStartKey = copier.nextKey;
                for (ShardStore copy : copies) {
                    if (copier.copyRemainingRows(copy)) {
                        return StoreCatalog.getPath(outputDirectory, OUTPUT_ID, 0);
                    }
                }
            } while (!Arrays.equals(roundStartKey, copier.nextKey));
            throw new IOException("the rows from key=" + HexFormat.of().formatHex(roundStartKey)
                    + " are damaged in all " + copies.size() + " usable copies");
        }
    }

    @Override
    public void close() throws IOException {
        inputs.close();
        inputEngine.close();
        deleter.deleteIfExists(directory);
    }

    private StoreEngine createEngine() throws IOException {
        return new StoreEngine(MEMORY_BYTES, 1, deleter.getReserve(), Duration.ofDays(365));
    }

    private StoreCatalog openCatalog(Path catalogDirectory, StoreEngine engine) throws IOException {
        Path temporaryDirectory = DurableFiles.createDirectories(directory.resolve("temporary"));
        // Failing reads count as damage only while a file in the reference directory is readable.
        StoreDirectory.writeFormatFile(temporaryDirectory);
        return new StoreCatalog(
                new StoreCatalog.Settings(catalogDirectory, temporaryDirectory, temporaryDirectory, "", ""),
                deleter,
                engine);
    }

    private static void linkStore(Path source, Path target) throws IOException {
        StoreDirectory.writeFormatFile(DurableFiles.createDirectories(target));
        for (Path file : DurableFiles.listDirectory(source)) {
            String name = file.getFileName().toString();
            if (name.endsWith(FileVerifier.TABLE_SUFFIX)) {
                Files.createSymbolicLink(target.resolve(name), file.toAbsolutePath());
            } else if (name.startsWith("MANIFEST-") || name.equals(FileVerifier.CURRENT_FILE_NAME)) {
                Files.copy(file, target.resolve(name));
            }
        }
    }

    /** Copies rows in key order, and continues in any copy where the previous one failed. */
    private static final class RowCopier {
        private final ShardStore output;
        private final long sequence;
        private final List<RowChange> batch = new ArrayList<>();
        private long batchBytes;
        private byte[] nextKey = {};

        RowCopier(ShardStore output, long sequence) {
            this.output = output;
            this.sequence = sequence;
        }

        /** Returns whether the output is complete and durable. */
        boolean copyRemainingRows(ShardStore copy) {
            StoreSnapshot snapshot = copy.openSnapshot();
            try {
                boolean isComplete = false;
                while (!isComplete) {
                    try {
                        snapshot.scanRows(nextKey, SequenceRow.KEY, this::addRow);
                    } catch (StoreDamageException e) {
                        return false;
                    }
                    isComplete = batchBytes < BATCH_BYTES;
                    output.applyBatch(batch, sequence);
                    batch.clear();
                    batchBytes = 0;
                }
                output.flushStore();
                return true;
            } finally {
                snapshot.closeSnapshot();
            }
        }

        private boolean addRow(byte[] key, byte[] value) {
            batch.add(RowChange.createChange(key, value));
            batchBytes += key.length + value.length;
            nextKey = Arrays.copyOf(key, key.length + 1);
            return batchBytes < BATCH_BYTES;
        }
    }
}
