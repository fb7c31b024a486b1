package io.shardgate.disk.store;

import io.shardgate.core.message.TransferMessage.CheckpointFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Lists the files that the current version of a RocksDB instance consists of. */
final class LiveFiles {
    private LiveFiles() {}

    /** Lists the current table files, with the sizes and checksums that the manifest records. */
    static List<CheckpointFile> listTableFiles(RocksDB database) {
        return database.getLiveFilesMetaData().stream()
                .map(LiveFiles::convertMetadata)
                .toList();
    }

    /** Lists CURRENT, the manifest up to its last synced record, and the table files. It accesses no file. */
    static List<CheckpointFile> listLiveFiles(RocksDB database) throws RocksDBException {
        RocksDB.LiveFiles liveFiles = database.getLiveFiles(false);
        String manifestName = liveFiles.files.stream()
                .map(LiveFiles::getFileName)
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
}
