package io.shardgate.backup.format;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.shardgate.core.row.RowChange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** The content of segments and checkpoint parts: a Zstandard frame of entries, whose fields are Protocol Buffers values without tags. */
final class EntryLists {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int BUFFER_BYTES = 32 << 10;

    private interface EntryWriter<T> {
        void writeEntry(CodedOutputStream output, T entry) throws IOException;
    }

    private interface EntryReader<T> {
        T readEntry(CodedInputStream input) throws IOException;
    }

    private EntryLists() {}

    static byte[] encodeWrites(List<ArchivedWrite> writes) throws IOException {
        return encodeEntries(writes, (output, write) -> {
            output.writeUInt64NoTag(write.sequence());
            output.writeUInt64NoTag(write.timeMillis());
            output.writeByteArrayNoTag(write.payload());
        });
    }

    static List<ArchivedWrite> decodeWrites(byte[] content) throws IOException {
        return decodeEntries(
                content, input -> new ArchivedWrite(input.readUInt64(), input.readUInt64(), input.readByteArray()));
    }

    static byte[] encodeRows(List<RowChange> rows) throws IOException {
        return encodeEntries(rows, (output, row) -> {
            output.writeByteArrayNoTag(row.key());
            output.writeByteArrayNoTag(row.value());
        });
    }

    static List<RowChange> decodeRows(byte[] content) throws IOException {
        return decodeEntries(
                content,
                input -> new RowChange(RowChange.Kind.PUT_UNCACHED, input.readByteArray(), input.readByteArray()));
    }

    private static <T> byte[] encodeEntries(List<T> entries, EntryWriter<T> writer) throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (OutputStream compressor =
                new ZstdOutputStreamNoFinalizer(content, RecyclingBufferPool.INSTANCE, COMPRESSION_LEVEL)) {
            CodedOutputStream output = CodedOutputStream.newInstance(compressor, BUFFER_BYTES);
            for (T entry : entries) {
                writer.writeEntry(output, entry);
            }
            output.flush();
        }
        return content.toByteArray();
    }

    private static <T> List<T> decodeEntries(byte[] content, EntryReader<T> reader) throws IOException {
        List<T> entries = new ArrayList<>();
        try (InputStream decompressor =
                new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(content), RecyclingBufferPool.INSTANCE)) {
            CodedInputStream input = CodedInputStream.newInstance(decompressor, BUFFER_BYTES);
            while (!input.isAtEnd()) {
                entries.add(reader.readEntry(input));
            }
        }
        return entries;
    }
}
