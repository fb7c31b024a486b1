package io.shardgate.disk.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Verifies RocksDB's files against the checksums of their original writer. It reads from the device, because a cache can
 * hold an intact copy of a damaged block. Damage throws {@link DamagedFileException}. Thread-safe.
 */
final class FileVerifier {
    static final String CURRENT_FILE_NAME = "CURRENT";
    static final String MANIFEST_PREFIX = "MANIFEST-";
    static final String TABLE_SUFFIX = ".sst";

    /** A log sync may have to wait for one read. */
    private static final int MAX_READ_BYTES = 256 << 10;

    private final DirectIo directIo;

    FileVerifier(DirectIo directIo) {
        this.directIo = directIo;
    }

    DirectIo getDirectIo() {
        return directIo;
    }

    /** Verifies a table file, a manifest up to the size in {@code file}, or CURRENT. */
    void verifyFile(Path directory, CheckpointFile file) throws IOException {
        Path path = directory.resolve(file.name());
        if (file.name().equals(CURRENT_FILE_NAME)) {
            Path _ = findManifest(directory);
        } else if (file.name().startsWith(MANIFEST_PREFIX)) {
            new ManifestRecords(path, readPrefix(path, file.byteCount())).verifyRecords();
        } else if (file.hasChecksum()) {
            verifyRange(directory, file, 0, file.byteCount(), new CRC32C());
        } else {
            verifyBlocks(path);
        }
    }

    /**
     * Adds a range that starts at an aligned offset to {@code checksum}, which covers the preceding bytes. At the end of
     * the file, compares it with the recorded one.
     */
    void verifyRange(Path directory, CheckpointFile file, long fromOffset, long toOffset, CRC32C checksum)
            throws IOException {
        Path path = directory.resolve(file.name());
        readRange(path, fromOffset, toOffset, checksum::update);
        if (toOffset == file.byteCount()
                && ((int) checksum.getValue() != file.checksum() || Files.size(path) != file.byteCount())) {
            throw new DamagedFileException("file=" + path + " has checksum=" + (int) checksum.getValue() + " and size="
                    + Files.size(path) + ", expected " + file.checksum() + " and " + file.byteCount());
        }
    }

    /** Returns the manifest that the CURRENT file of {@code directory} names. */
    Path findManifest(Path directory) throws IOException {
        Path currentPath = directory.resolve(CURRENT_FILE_NAME);
        String content = new String(readFile(currentPath), ISO_8859_1);
        if (!content.matches(MANIFEST_PREFIX + "[0-9]{1,20}\n")
                || !DurableFiles.isPresent(directory.resolve(content.strip()))) {
            throw new DamagedFileException("file=" + currentPath + " does not name an existing manifest");
        }
        return directory.resolve(content.strip());
    }

    byte[] readFile(Path path) throws IOException {
        return readPrefix(path, Files.size(path));
    }

    byte[] readPrefix(Path path, long byteCount) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(byteCount));
        readRange(path, 0, byteCount, content::put);
        return content.array();
    }

    private void readRange(Path path, long fromOffset, long toOffset, Consumer<ByteBuffer> consumer)
            throws IOException {
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = directIo.openFile(path, StandardOpenOption.READ)) {
            ByteBuffer buffer = DirectIo.allocateBuffer(
                    arena, (int) Math.min(MAX_READ_BYTES, DirectIo.alignUp(toOffset - fromOffset)));
            for (long offset = fromOffset; offset < toOffset; ) {
                if (channel.size() < toOffset || channel.read(buffer.clear(), offset) <= 0) {
                    throw new DamagedFileException("file=" + path + " ends before offset=" + toOffset);
                }
                int byteCount = (int) Math.min(buffer.position(), toOffset - offset);
                consumer.accept(buffer.flip().limit(byteCount));
                offset += byteCount;
            }
        }
    }

    /**
     * Verifies each block of a table file. RocksDB reads the filter partitions only to load them into a block cache,
     * and only if they are not there yet, so each call needs an empty cache of its own.
     */
    private void verifyBlocks(Path path) throws IOException {
        // This distinguishes a missing or inaccessible file, which RocksDB reports as any other I/O error.
        byte[] _ = readPrefix(path, 1);
        try (Cache cache = new LRUCache(1 << 20, 0);
                BloomFilter filter = new BloomFilter();
                Options options = new Options()
                        .setUseDirectReads(directIo.isSupported())
                        .setTableFormatConfig(
                                new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(path.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw RocksErrors.convertException(e, "verify", path);
        }
    }
}
