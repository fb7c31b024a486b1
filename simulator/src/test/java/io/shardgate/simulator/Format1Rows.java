package io.shardgate.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Builds the rows of one shard as release 0.1.0 stored them. The fixtures of the acceptance tests have rows that it wrote itself. */
final class Format1Rows {
    private static final byte[] NO_BYTES = {};
    private static final int CHUNK_BYTES = 200;

    final List<RowChange> rows = new ArrayList<>();

    void addString(String key, long version, String text) {
        byte[] value = encodeText(text);
        if (value.length < 100) {
            addHead(key, 0, version, 0, value);
        } else if (value.length < 3 * CHUNK_BYTES) {
            addRow(joinParts(encodeText("B"), encodeNumbers(version, 0)), value);
            addHead(key, 1, version, 0, NO_BYTES);
        } else {
            addHead(key, 5, version, addChunks(version, 0, value), NO_BYTES);
        }
    }

    void addHash(String key, long version, Map<String, String> fields) {
        RespWriter pairs = new RespWriter();
        fields.forEach((name, value) -> pairs.writeBulkString(name).writeBulkString(value));
        byte[] packed = pairs.takeBytes();
        if (fields.size() <= 2) {
            addHead(key, 2, version, fields.size(), packed);
        } else if (fields.size() <= 10) {
            // The patch replaces three bytes of the body, at offset 5, by four.
            byte[] body =
                    joinParts(Arrays.copyOf(packed, 5), new byte[3], Arrays.copyOfRange(packed, 9, packed.length));
            addRow(joinParts(encodeText("B"), encodeNumbers(version, 0)), body);
            byte[] patch = joinParts(encodeNumbers(packed.length, 0, 5, 3, 4), Arrays.copyOfRange(packed, 5, 9));
            addHead(key, 3, version, fields.size(), patch);
        } else {
            addHead(key, 4, version, fields.size(), addFieldRows(version, fields));
        }
    }

    void addPermanentRecord(String hashTag, String requestId, long digest, String reply) {
        addRow(
                joinParts(encodeText("P"), encodeLong(SipHash.computeHash(encodeText(hashTag))), encodeText(requestId)),
                joinParts(encodeLong(digest), encodeNumbers(1), encodeText(reply)));
    }

    static byte[] encodeText(String text) {
        return text.getBytes(US_ASCII);
    }

    /** Returns the list of the fields whose values are in chunks. */
    private byte[] addFieldRows(long version, Map<String, String> fields) {
        List<byte[]> chunkedFields = new ArrayList<>();
        fields.forEach((nameText, valueText) -> {
            byte[] name = encodeText(nameText);
            byte[] value = encodeText(valueText);
            if (value.length >= 3 * CHUNK_BYTES) {
                int index = 1 + chunkedFields.size();
                int chunkCount = addChunks(version, index, value);
                chunkedFields.add(
                        joinParts(encodeNumbers(name.length), name, encodeNumbers(version, index, chunkCount)));
                value = NO_BYTES;
            }
            addRow(joinParts(createObjectKey(version, 0, (int) (SipHash.computeHash(name) >>> 32)), name), value);
        });
        return joinParts(chunkedFields.toArray(byte[][]::new));
    }

    private int addChunks(long sequence, int index, byte[] value) {
        int chunkCount = Math.ceilDiv(value.length, CHUNK_BYTES);
        for (int i = 0; i < chunkCount; i++) {
            addRow(
                    createObjectKey(sequence, index, i),
                    Arrays.copyOfRange(value, i * CHUNK_BYTES, Math.min(value.length, (i + 1) * CHUNK_BYTES)));
        }
        return chunkCount;
    }

    private void addHead(String key, int encodingCode, long version, long count, byte[] payload) {
        byte[] name = encodeText(key);
        long position = (long) Slots.computeSlot(name) << 50 | SipHash.computeHash(name) >>> 14;
        addRow(
                joinParts(encodeText("K"), encodeLong(position), name),
                joinParts(encodeNumbers(encodingCode, version, version, 0, count), payload));
    }

    private void addRow(byte[] key, byte[] value) {
        rows.add(RowChange.createChange(key, value));
    }

    private static byte[] createObjectKey(long sequence, int index, int position) {
        return joinParts(
                encodeText("F"),
                encodeLong(sequence),
                encodeNumbers(index),
                ByteBuffer.allocate(Integer.BYTES).putInt(position).array());
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }

    private static byte[] encodeNumbers(long... numbers) {
        ByteBuffer output = ByteBuffer.allocate(numbers.length * RowNumbers.MAX_BYTES);
        Arrays.stream(numbers).forEach(number -> RowNumbers.writeNumber(output, number));
        return RowNumbers.copyWrittenBytes(output);
    }

    private static byte[] joinParts(byte[]... parts) {
        RespWriter output = new RespWriter();
        Arrays.stream(parts).forEach(output::writeEncoded);
        return output.takeBytes();
    }
}
