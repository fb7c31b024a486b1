package io.shardgate.disk.store;

import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.row.RowVisitor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Operations on a RocksDB instance that stores, snapshots and checkpoints share. */
final class Databases {
    /** The key of the applied sequence. It is above every row key, so that it does not widen a file's range downwards. */
    static final byte[] SEQUENCE_KEY = {-1, -1, -1, -1};

    private static final VarHandle DEFAULT_READ_OPTIONS = findDefaultReadOptionsField();

    private Databases() {}

    /** Lists the current table files, with the sizes and checksums that the manifest records. */
    static List<CheckpointFile> listTableFiles(RocksDB database) {
        return database.getLiveFilesMetaData().stream()
                .map(Databases::convertMetadata)
                .toList();
    }

    /** Lists CURRENT, the manifest up to its last synced record, and the table files. It accesses no file. */
    static List<CheckpointFile> listLiveFiles(RocksDB database) throws RocksDBException {
        RocksDB.LiveFiles liveFiles = database.getLiveFiles(false);
        String manifestName = liveFiles.files.stream()
                .map(Databases::getFileName)
                .filter(name -> name.startsWith(FileVerifier.MANIFEST_PREFIX))
                .findFirst()
                .orElseThrow();
        List<CheckpointFile> files = new ArrayList<>();
        files.add(new CheckpointFile(
                FileVerifier.CURRENT_FILE_NAME, manifestName.length() + 1L, CheckpointFile.NO_CHECKSUM));
        files.add(new CheckpointFile(manifestName, liveFiles.manifestFileSize, CheckpointFile.NO_CHECKSUM));
        files.addAll(listTableFiles(database));
        return files;
    }

    /** Sets the bounds of {@code options}, which the caller closes and does not use again. */
    static void scanRows(RocksDB database, ReadOptions options, byte[] fromKey, byte[] toKey, RowVisitor visitor)
            throws RocksDBException {
        options.setTotalOrderSeek(!RowReader.hasCommonPrefix(fromKey, toKey));
        try (Slice upperBound = new Slice(toKey);
                RocksIterator iterator = database.newIterator(options.setIterateUpperBound(upperBound))) {
            iterator.seek(fromKey);
            while (iterator.isValid() && visitor.visitRow(iterator.key(), iterator.value())) {
                iterator.next();
            }
            iterator.status();
        }
    }

    static long readSequence(RocksDB database) throws RocksDBException {
        byte[] value = database.get(SEQUENCE_KEY);
        if (value != null && value.length != Long.BYTES) {
            throw new IllegalStateException(
                    "store=" + database.getName() + " has a sequence of length=" + value.length);
        }
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    /** {@link RocksDB#close} alone leaks the native options of a private field. */
    static void closeDatabase(RocksDB database) {
        database.close();
        getDefaultReadOptions(database).close();
    }

    static ReadOptions getDefaultReadOptions(RocksDB database) {
        return (ReadOptions) DEFAULT_READ_OPTIONS.get(database);
    }

    private static CheckpointFile convertMetadata(LiveFileMetaData file) {
        byte[] checksum = file.fileChecksum();
        return new CheckpointFile(
                getFileName(file.fileName()),
                file.size(),
                checksum.length == Integer.BYTES ? ByteBuffer.wrap(checksum).getInt() : CheckpointFile.NO_CHECKSUM);
    }

    private static String getFileName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private static VarHandle findDefaultReadOptionsField() {
        try {
            return MethodHandles.privateLookupIn(RocksDB.class, MethodHandles.lookup())
                    .findVarHandle(RocksDB.class, "defaultReadOptions_", ReadOptions.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of rocksdbjni lacks the field RocksDB.defaultReadOptions_", e);
        }
    }
}
