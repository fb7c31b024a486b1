package io.shardgate.disk.store;

import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and remembers the damage of one open store. Thread-safe. The caller keeps the database open during a call. */
final class StoreIntegrity {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreIntegrity.class);

    private final StoreId storeId;
    private final Path directory;
    private final RocksDB database;
    private final FileVerifier verifier;
    private final DamageClassifier classifier;
    private final AtomicReference<@Nullable String> damage = new AtomicReference<>();

    /** The rest of the current verification pass. It also guards the progress within its first file. */
    private final ArrayDeque<CheckpointFile> unverifiedFiles = new ArrayDeque<>();

    private final CRC32C partialChecksum = new CRC32C();
    private long verifiedOffset;

    StoreIntegrity(StoreId storeId, Path directory, RocksDB database, StoreContext context) {
        this.storeId = storeId;
        this.directory = directory;
        this.database = database;
        verifier = context.verifier();
        classifier = context.classifier();
    }

    @Nullable
    String findDamage() {
        return damage.get();
    }

    /** Does not use the database, so it may be called after the store was closed. */
    void recordDamage(String reason) {
        if (damage.compareAndSet(null, reason)) {
            LOGGER.error("{} is damaged: {}", storeId, reason);
        }
    }

    /** Returns the exception for a failed call of RocksDB, and records damage if that is the cause. */
    RuntimeException diagnoseFailure(RocksDBException cause, String operation) {
        IOException failure = RocksErrors.convertException(cause, operation, directory);
        // A corruption that names no table file is a broken invariant, which the other members may meet too.
        List<String> tableNames = RocksErrors.listTableNames(cause);
        try {
            for (CheckpointFile file : LiveFiles.listTableFiles(database)) {
                if (findDamage() != null || !tableNames.contains(file.name())) {
                    continue;
                }
                if (failure instanceof DamagedFileException) {
                    recordDamage(String.valueOf(failure.getMessage()));
                } else {
                    verifyFile(file);
                }
            }
        } catch (IOException | RocksDBException e) {
            failure.addSuppressed(e);
        }
        String reason = findDamage();
        return reason == null
                ? new UncheckedIOException(failure.getMessage(), failure)
                : new StoreDamageException(storeId, reason, cause);
    }

    /** Verifies CURRENT, the manifest, and the table files with one of {@code tableNames}. */
    void verifyFiles(List<String> tableNames) throws IOException, RocksDBException {
        for (CheckpointFile file : LiveFiles.listLiveFiles(database)) {
            if (!file.name().endsWith(FileVerifier.TABLE_SUFFIX) || tableNames.contains(file.name())) {
                verifyFile(file);
            }
        }
        throwIfDamaged();
    }

    /** Implements {@link io.shardgate.core.disk.ShardStore#verifyNextFiles}. A pass covers the files at its start. */
    long verifyNextFiles(long maxBytes) throws IOException, RocksDBException {
        synchronized (unverifiedFiles) {
            if (unverifiedFiles.isEmpty()) {
                unverifiedFiles.addAll(LiveFiles.listLiveFiles(database));
            }
            long budgetBytes = Math.max(1, maxBytes);
            while (budgetBytes > 0 && !unverifiedFiles.isEmpty()) {
                budgetBytes -= verifyNextRange(budgetBytes);
                throwIfDamaged();
            }
            return unverifiedFiles.stream().mapToLong(CheckpointFile::byteCount).sum() - verifiedOffset;
        }
    }

    void throwIfDamaged() {
        String reason = findDamage();
        if (reason != null) {
            throw new StoreDamageException(storeId, reason);
        }
    }

    /** Returns the bytes by which the pass advanced. A file without a checksum of its own is verified in one step. */
    private long verifyNextRange(long maxBytes) throws IOException, RocksDBException {
        CheckpointFile file = unverifiedFiles.element();
        long fromOffset = verifiedOffset;
        long toOffset = Math.min(file.byteCount(), fromOffset + DirectIo.alignUp(Math.min(maxBytes, file.byteCount())));
        if (!file.hasChecksum() || !tryVerifyRange(file, toOffset)) {
            verifyFile(file);
            toOffset = file.byteCount();
        }
        verifiedOffset = toOffset;
        if (toOffset == file.byteCount()) {
            unverifiedFiles.remove();
            partialChecksum.reset();
            verifiedOffset = 0;
        }
        return toOffset - fromOffset;
    }

    private boolean tryVerifyRange(CheckpointFile file, long toOffset) {
        try {
            verifier.verifyRange(directory, file, verifiedOffset, toOffset, partialChecksum);
            return true;
        } catch (IOException e) {
            LOGGER.debug("file={} of {} is verified again from its start: {}", file.name(), storeId, e.toString());
            return false;
        }
    }

    /** RocksDB truncates and deletes obsolete files at any time, so damage counts only if the file is still live. */
    private void verifyFile(CheckpointFile file) throws IOException, RocksDBException {
        String reason = classifier.findFileDamage(directory, file);
        if (reason != null
                && LiveFiles.listLiveFiles(database).stream()
                        .anyMatch(liveFile -> liveFile.name().equals(file.name()))) {
            recordDamage(reason);
        }
    }
}
