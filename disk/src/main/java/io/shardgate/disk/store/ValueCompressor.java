package io.shardgate.disk.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.shardgate.core.codec.Varints;
import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.RowCodec;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntFunction;

/**
 * Compresses large values once, before they enter RocksDB. Memtables and the block cache then hold them compressed, and a
 * compaction only copies them (journal/store-compression.md). Thread-safe.
 *
 * <p>A stored value is a sequence of segments, one for each put or append, so that RocksDB can concatenate stored values. A
 * segment is a varint of twice its length, plus 1 if it is a Zstandard frame, and then its bytes.
 */
final class ValueCompressor implements RowCodec, AutoCloseable {
    /** Smaller values compress better together, in RocksDB's blocks. */
    private static final int MIN_VALUE_BYTES = 2 << 10;

    /** The first bytes of the keys of format 1 and of {@link SequenceRow}, whose values have no segments. */
    private static final String UNSEGMENTED_TABLES = "ABDFKOPRS\377";

    private static final int LEVEL = 1;

    /** Holds a decompressed head or page until it is folded, and stays in the CPU's cache. */
    private static final ThreadLocal<byte[]> ROW_BUFFERS = ThreadLocal.withInitial(() -> new byte[32 << 10]);

    // Contexts hold native memory, which a ThreadLocal would leak whenever a worker thread ends.
    private final Deque<ZstdCompressCtx> idleCompressors = new ConcurrentLinkedDeque<>();
    private final Deque<ZstdDecompressCtx> idleDecompressors = new ConcurrentLinkedDeque<>();

    private record Segment(int offset, int storedBytes, int decodedBytes, boolean isCompressed) {}

    /** Loads the native library, so that no request waits for that. */
    ValueCompressor() {
        idleDecompressors.push(new ZstdDecompressCtx());
    }

    /** Returns the form in which RocksDB stores or appends {@code value}. */
    @Override
    public byte[] encodeValue(byte[] key, byte[] value) {
        if (!hasSegments(key)) {
            return value;
        }
        byte[] frame = value.length < MIN_VALUE_BYTES ? value : compressValue(value);
        boolean isCompressed = frame.length < value.length / 8 * 7;
        byte[] content = isCompressed ? frame : value;
        byte[] segment = new byte[Varints.getEncodedLength(content)];
        ByteBuf output = Unpooled.wrappedBuffer(segment).clear();
        // A number and its complement have varints of the same length.
        Varints.writeLong(output, isCompressed ? ~content.length : content.length);
        output.writeBytes(content);
        return segment;
    }

    byte[] decodeValue(byte[] key, byte[] storedValue) {
        return decodeValue(key, storedValue, byte[]::new).array();
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // The row starts at index 0 of its array.
    public ByteBuffer decodeRecord(byte[] key, byte[] storedValue) {
        if (!RowTables.hasFields(key)) {
            return ByteBuffer.wrap(decodeValue(key, storedValue));
        }
        byte[] buffer = ROW_BUFFERS.get();
        ByteBuffer row =
                decodeValue(key, storedValue, rowBytes -> rowBytes <= buffer.length ? buffer : new byte[rowBytes]);
        return FieldRecord.foldRow(row.array(), row.limit()).bytes();
    }

    @Override
    public int countAppendedBytes(byte[] storedValue) {
        ByteBuf input = Unpooled.wrappedBuffer(storedValue);
        skipSegment(input);
        return input.readableBytes();
    }

    /** Returns the length of {@link #decodeValue} for a key that has segments. */
    static long computeDecodedBytes(byte[] storedValue) {
        long valueBytes = 0;
        for (ByteBuf input = Unpooled.wrappedBuffer(storedValue); input.isReadable(); ) {
            valueBytes += readSegment(input).decodedBytes();
        }
        return valueBytes;
    }

    /** Consumes one segment of {@code input}, and returns it as a stored value of its own. */
    static byte[] copyNextSegment(ByteBuf input) {
        int offset = input.readerIndex();
        skipSegment(input);
        return ByteBufUtil.getBytes(input, offset, input.readerIndex() - offset);
    }

    /** Returns the value from index 0 to the limit. {@code arrayProvider} returns an array of at least the given length. */
    private ByteBuffer decodeValue(byte[] key, byte[] storedValue, IntFunction<byte[]> arrayProvider) {
        if (!hasSegments(key)) {
            return ByteBuffer.wrap(storedValue);
        }
        List<Segment> segments = new ArrayList<>();
        int valueBytes = 0;
        for (ByteBuf input = Unpooled.wrappedBuffer(storedValue); input.isReadable(); ) {
            segments.add(readSegment(input));
            valueBytes += segments.getLast().decodedBytes();
        }
        byte[] value = arrayProvider.apply(valueBytes);
        int offset = 0;
        for (Segment segment : segments) {
            if (segment.isCompressed()) {
                decompressSegment(storedValue, segment, value, offset);
            } else {
                System.arraycopy(storedValue, segment.offset(), value, offset, segment.storedBytes());
            }
            offset += segment.decodedBytes();
        }
        return ByteBuffer.wrap(value, 0, valueBytes);
    }

    @Override
    public void close() {
        idleCompressors.forEach(ZstdCompressCtx::close);
        idleDecompressors.forEach(ZstdDecompressCtx::close);
    }

    private byte[] compressValue(byte[] value) {
        ZstdCompressCtx context =
                Objects.requireNonNullElseGet(idleCompressors.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
        try {
            return context.compress(value);
        } finally {
            idleCompressors.push(context);
        }
    }

    private void decompressSegment(byte[] storedValue, Segment segment, byte[] value, int offset) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(idleDecompressors.poll(), ZstdDecompressCtx::new);
        try {
            context.decompressByteArray(
                    value, offset, segment.decodedBytes(), storedValue, segment.offset(), segment.storedBytes());
        } finally {
            idleDecompressors.push(context);
        }
    }

    private static void skipSegment(ByteBuf input) {
        int header = Math.toIntExact(Varints.readLong(input));
        input.skipBytes(header < 0 ? ~header : header);
    }

    private static Segment readSegment(ByteBuf input) {
        int header = Math.toIntExact(Varints.readLong(input));
        boolean isCompressed = header < 0;
        int offset = input.readerIndex();
        int storedBytes = isCompressed ? ~header : header;
        input.skipBytes(storedBytes);
        long decodedBytes = isCompressed ? Zstd.getFrameContentSize(input.array(), offset, storedBytes) : storedBytes;
        return new Segment(offset, storedBytes, Math.toIntExact(decodedBytes), isCompressed);
    }

    private static boolean hasSegments(byte[] key) {
        return UNSEGMENTED_TABLES.indexOf(key[0] & 0xFF) < 0;
    }
}
