package io.shardgate.disk.store;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.Records;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Copies the rows of one store to the heap, and never more than a caller can know of. A head or page may have any number of
 * appended fragments, so a large one is folded piece by piece. Thread-safe.
 */
final class RowLoader {
    /** Exceeds a chunk, and nearly every head or page that {@link StoreWriter} has written. */
    private static final int MAX_ORDINARY_ROW_BYTES = 256 << 10;

    private static final int MAX_OVERSIZED_KEY_COUNT = 16;
    private static final ThreadLocal<byte[]> VALUE_BUFFERS =
            ThreadLocal.withInitial(() -> new byte[MAX_ORDINARY_ROW_BYTES]);

    /** One thread of the process folds an oversized row at a time. */
    private static final Object FOLDING_LOCK = new Object();

    /** Copies a stored value into a direct buffer of its size. */
    private interface ValueSource {
        void copyValue(Arena arena, ByteBuffer output) throws RocksDBException;
    }

    private final RocksDB database;
    private final ValueCompressor compressor;
    private final Queue<RowKey> oversizedKeys = new ArrayBlockingQueue<>(MAX_OVERSIZED_KEY_COUNT);

    RowLoader(RocksDB database, ValueCompressor compressor) {
        this.database = database;
        this.compressor = compressor;
    }

    byte @Nullable [] loadRow(ReadOptions options, byte[] key) throws RocksDBException {
        byte[] storedValue = loadStoredValue(options, key, _ -> {});
        return storedValue == null ? null : compressor.decodeValue(key, storedValue);
    }

    /** Implements {@link io.shardgate.core.disk.StoreSnapshot#getStoredValue}. */
    byte @Nullable [] loadStoredValue(ReadOptions options, byte[] key, IntConsumer sizeCheck) throws RocksDBException {
        int storedBytes = database.get(options, key, VALUE_BUFFERS.get());
        if (storedBytes == RocksDB.NOT_FOUND) {
            return null;
        } else if (storedBytes > MAX_ORDINARY_ROW_BYTES && !RowTables.hasFields(key)) {
            sizeCheck.accept(storedBytes);
            return database.get(options, key);
        }
        ValueSource source = (arena, output) -> database.get(
                options, arena.allocateFrom(ValueLayout.JAVA_BYTE, key).asByteBuffer(), output);
        byte[] storedValue = takeStoredValue(key, storedBytes, source);
        if (RecordSplitter.isHeader(key, storedValue)) {
            sizeCheck.accept(RecordSplitter.getRecordBytes(storedValue));
            return RecordSplitter.joinParts(database, options, key, storedValue);
        }
        return storedValue;
    }

    /** Returns the row of {@code key}, at which {@code iterator} is, for {@link ValueCompressor#decodeValue}. */
    byte[] loadStoredValue(ReadOptions options, RocksIterator iterator, byte[] key) throws RocksDBException {
        byte[] storedValue = RowTables.hasFields(key)
                ? takeStoredValue(key, iterator.value(VALUE_BUFFERS.get()), (_, output) -> iterator.value(output))
                : iterator.value();
        return RecordSplitter.isHeader(key, storedValue)
                ? RecordSplitter.joinParts(database, options, key, storedValue)
                : storedValue;
    }

    /** Returns some of the rows that reads had to fold piece by piece since the last call. */
    List<RowKey> takeOversizedKeys() {
        return Stream.generate(oversizedKeys::poll)
                .takeWhile(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** The thread's buffer holds as much of the value as fits. */
    private byte[] takeStoredValue(byte[] key, int storedBytes, ValueSource source) throws RocksDBException {
        byte[] storedValue =
                storedBytes <= MAX_ORDINARY_ROW_BYTES ? Arrays.copyOf(VALUE_BUFFERS.get(), storedBytes) : null;
        if (storedValue != null
                && (!RowTables.hasFields(key)
                        || ValueCompressor.computeDecodedBytes(storedValue) <= MAX_ORDINARY_ROW_BYTES)) {
            return storedValue;
        }
        synchronized (FOLDING_LOCK) {
            if (storedValue != null) {
                return foldSegments(key, Unpooled.wrappedBuffer(storedValue));
            }
            try (Arena arena = Arena.ofConfined()) {
                ByteBuffer buffer = arena.allocate(storedBytes).asByteBuffer();
                source.copyValue(arena, buffer);
                return foldSegments(key, Unpooled.wrappedBuffer(buffer.clear()));
            }
        }
    }

    private byte[] foldSegments(byte[] key, ByteBuf input) {
        byte[] firstSegment = ValueCompressor.copyNextSegment(input);
        if (!input.isReadable()) {
            return firstSegment;
        }
        ByteBuffer record = Records.decodeRow(key, compressor.decodeValue(key, firstSegment));
        while (input.isReadable()) {
            byte[] fragments = compressor.decodeValue(key, ValueCompressor.copyNextSegment(input));
            record = Records.applyChange(record, true, new RowChange(RowChange.Kind.APPEND, key, fragments));
        }
        boolean _ = oversizedKeys.offer(new RowKey(key));
        return compressor.encodeValue(key, new FieldRecord(requireNonNull(record)).encodeRow());
    }
}
