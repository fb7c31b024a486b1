package io.shardgate.disk.store;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * Stores a large request record as a header and parts. RocksDB copies a value several times in a flush, and a compaction holds
 * one value of each input file (journal/bugs/processes-above-their-memory.md). Readers of the store see one row. Thread-safe.
 */
final class RecordSplitter {
    static final int PART_BYTES = 128 << 10;
    /** A header is {@link #HEADER_MAGIC}, the record's length and the low half of a sequence. Every request record is longer. */
    private static final int HEADER_BYTES = Short.BYTES + 2 * Integer.BYTES;

    private static final short HEADER_MAGIC = 0x5054;
    /** Exceeds the length of every request record's key. */
    private static final int PADDED_KEY_BYTES = 144;

    private static final int PART_KEY_BYTES = PADDED_KEY_BYTES + 1 + HEADER_BYTES + Integer.BYTES;

    interface PartWriter {
        void writePart(byte[] key, byte[] value) throws RocksDBException;
    }

    private volatile IntSupplier formatLevelSource = () -> FormatLevels.MIN_SUPPORTED;

    void setFormatLevelSource(IntSupplier source) {
        formatLevelSource = source;
    }

    boolean shouldSplit(RowChange change) {
        return change.value().length > PART_BYTES
                && RowTables.isRequestRecord(change.key())
                && formatLevelSource.getAsInt() >= FormatLevels.SPLIT_REQUEST_RECORDS;
    }

    /**
     * Writes the parts of {@code record}, and returns the change that stores its header in the batch of {@code sequence}. A part is
     * invisible without its header, and is flushed no later.
     */
    static RowChange writeParts(RowChange record, long sequence, PartWriter writer) throws RocksDBException {
        byte[] value = record.value();
        byte[] header = ByteBuffer.allocate(HEADER_BYTES)
                .putShort(HEADER_MAGIC)
                .putInt(value.length)
                .putInt((int) sequence)
                .array();
        for (int offset = 0; offset < value.length; offset += PART_BYTES) {
            writer.writePart(
                    createPartKey(record.key(), header, offset),
                    Arrays.copyOfRange(value, offset, Math.min(value.length, offset + PART_BYTES)));
        }
        return RowChange.createChange(record.key(), header);
    }

    static boolean isPartKey(byte[] key) {
        return key.length == PART_KEY_BYTES && RowTables.isRequestRecord(key);
    }

    static boolean isHeader(byte[] key, byte[] storedValue) {
        return storedValue.length == HEADER_BYTES
                && RowTables.isRequestRecord(key)
                && ByteBuffer.wrap(storedValue).getShort() == HEADER_MAGIC;
    }

    static int getRecordBytes(byte[] header) {
        return ByteBuffer.wrap(header).getInt(Short.BYTES);
    }

    /** {@code options} has the snapshot from which {@code header} was read. */
    static byte[] joinParts(RocksDB database, ReadOptions options, byte[] key, byte[] header) throws RocksDBException {
        ByteBuffer record = ByteBuffer.allocate(getRecordBytes(header));
        byte[] part = new byte[PART_BYTES];
        while (record.hasRemaining()) {
            int partBytes = database.get(options, createPartKey(key, header, record.position()), part);
            if (partBytes != Math.min(PART_BYTES, record.remaining())) {
                throw new RocksDBException("the request record of key=%s has partBytes=%d at offset=%d"
                        .formatted(HexFormat.of().formatHex(key), partBytes, record.position()));
            }
            record.put(part, 0, partBytes);
        }
        return record.array();
    }

    /** Returns the changes that delete the stored parts of the row of {@code key}. A discarded range covers those of an expiring record. */
    static List<RowChange> listPartDeletions(RocksDB database, byte[] key) throws RocksDBException {
        byte[] header = key[0] == RowTables.PERMANENT_REQUESTS ? database.get(key) : null;
        return header == null || !isHeader(key, header)
                ? List.of()
                : IntStream.range(0, Math.ceilDiv(getRecordBytes(header), PART_BYTES))
                        .mapToObj(index -> RowChange.createChange(createPartKey(key, header, index * PART_BYTES), null))
                        .toList();
    }

    /** Deletes the parts of the permanent records that an erasure has replaced, or that release 0.3.0 has deleted. */
    static void deleteOrphanedParts(RocksDB database, WriteOptions writeOptions, StoreWriter writer)
            throws RocksDBException {
        try (ReadOptions options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
                RocksIterator iterator = database.newIterator(options)) {
            for (iterator.seek(RowTables.createStartKey(RowTables.PERMANENT_REQUESTS));
                    iterator.isValid() && iterator.key()[0] == RowTables.PERMANENT_REQUESTS;
                    iterator.next()) {
                byte[] key = iterator.key();
                if (isPartKey(key)) {
                    byte[] recordKey = Arrays.copyOf(key, key[PADDED_KEY_BYTES] & 0xFF);
                    // The header of a new record follows its parts, under the lock of the batches.
                    synchronized (writer) {
                        byte[] record = database.get(options, recordKey);
                        if (record == null || !isHeader(recordKey, record)) {
                            StoreWriter.runWrite(() -> database.delete(writeOptions, key));
                        }
                    }
                }
            }
            iterator.status();
        }
    }

    /** The result starts with {@code key}, so the range that frees an expired record covers its parts. */
    private static byte[] createPartKey(byte[] key, byte[] header, int offset) {
        return ByteBuffer.allocate(PART_KEY_BYTES)
                .put(key)
                .position(PADDED_KEY_BYTES)
                .put((byte) key.length)
                .put(header)
                .putInt(offset)
                .array();
    }
}
