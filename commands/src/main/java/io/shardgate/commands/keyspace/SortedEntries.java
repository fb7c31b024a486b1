package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RowNumbers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the front-coded entries of a {@link PageSummary}, which ascend by their keys. It searches them without restoring
 * a key, and a change encodes only its entry and the next one.
 *
 * <p>An entry starts with a byte that has a flag, how many bytes it drops from the end of the previous key (3 bits), and how many
 * it adds (4 bits). The largest value of either means that a number follows. Then come the added bytes, the descriptor if the flag
 * says that it differs from the previous one, and the value if the descriptor is at most {@link #MAX_VALUE_BYTES}.
 */
final class SortedEntries {
    /** A descriptor up to this is the length of the entry's value. An entry with a larger one has no value. */
    static final int MAX_VALUE_BYTES = 20;

    private static final int DESCRIPTOR_FLAG = 0x80;
    private static final int DROPPED_SHIFT = 4;
    private static final int DROPPED_MASK = 7;
    private static final int ADDED_MASK = 15;
    private static final int MAX_OVERHEAD_BYTES = 2 + 2 * RowNumbers.MAX_BYTES + MAX_VALUE_BYTES;

    record Entry(byte[] key, int descriptor, byte[] value) {}

    private final byte[] bytes;

    // The current entry. After the last one, it starts at the end of the bytes.
    private int startOffset;
    private int addedOffset;
    private int endOffset;
    private int sharedBytes;
    private int keyBytes;
    private int descriptor;

    private int previousKeyBytes;
    private int previousDescriptor;

    /** The length of the common prefix of the sought key and the previous entry's. */
    private int matchedBytes;

    /** The entries of {@code bytes} start at {@code offset}. */
    SortedEntries(byte[] bytes, int offset) {
        this.bytes = bytes;
        endOffset = offset;
    }

    /** Returns {@code header} followed by {@code sortedEntries}. */
    static byte[] encodeEntries(byte header, List<Entry> sortedEntries) {
        int maxBytes = 1;
        for (Entry entry : sortedEntries) {
            maxBytes += MAX_OVERHEAD_BYTES + entry.key.length;
        }
        ByteBuffer output = ByteBuffer.allocate(maxBytes).put(header);
        Entry previous = new Entry(KeyHead.NO_BYTES, 0, KeyHead.NO_BYTES);
        for (Entry entry : sortedEntries) {
            writeEntry(output, entry, previous);
            previous = entry;
        }
        return RowNumbers.copyWrittenBytes(output);
    }

    /** Returns false if there is no further entry. */
    boolean moveToNext() {
        previousKeyBytes = keyBytes;
        previousDescriptor = descriptor;
        startOffset = endOffset;
        if (startOffset == bytes.length) {
            return false;
        }
        int control = bytes[endOffset++];
        sharedBytes = keyBytes - readLength(control >> DROPPED_SHIFT, DROPPED_MASK);
        keyBytes = sharedBytes + readLength(control, ADDED_MASK);
        addedOffset = endOffset;
        endOffset += keyBytes - sharedBytes;
        if ((control & DESCRIPTOR_FLAG) != 0) {
            descriptor = Byte.toUnsignedInt(bytes[endOffset++]);
        }
        endOffset += getValueBytes();
        return true;
    }

    /** Moves a new cursor to the first entry whose key is at least {@code key}, and returns whether it is equal. */
    boolean seekKey(byte[] key) {
        // An entry that shares more with the previous key than the sought key does is still below it.
        while (moveToNext() && sharedBytes >= matchedBytes) {
            if (sharedBytes > matchedBytes) {
                continue;
            }
            int index = sharedBytes;
            int base = addedOffset - sharedBytes;
            while (index < keyBytes && index < key.length && bytes[base + index] == key[index]) {
                index++;
            }
            if (index == key.length
                    || (index < keyBytes && Byte.compareUnsigned(bytes[base + index], key[index]) > 0)) {
                return index == keyBytes;
            }
            matchedBytes = index;
        }
        return false;
    }

    int getKeyBytes() {
        return keyBytes;
    }

    int getDescriptor() {
        return descriptor;
    }

    byte[] copyValue() {
        return Arrays.copyOfRange(bytes, endOffset - getValueBytes(), endOffset);
    }

    /**
     * Returns the changed bytes, and ends the use of this cursor, which has just sought {@code key}.
     *
     * @param removesCurrent whether to remove the entry that {@link #seekKey} has found
     * @param addedEntry if present, it has {@code key}
     */
    byte[] replaceEntry(byte[] key, boolean removesCurrent, @Nullable Entry addedEntry) {
        int keptBytes = startOffset;
        int formerKeyBytes = previousKeyBytes;
        int formerDescriptor = previousDescriptor;
        boolean hasNext = removesCurrent ? moveToNext() : startOffset < bytes.length;
        ByteBuffer output = ByteBuffer.allocate(bytes.length + 2 * (MAX_OVERHEAD_BYTES + key.length))
                .put(bytes, 0, keptBytes);
        if (addedEntry != null) {
            writeEntry(output, addedEntry, matchedBytes, formerKeyBytes, formerDescriptor);
        }
        if (hasNext) {
            // The sought key is between the next one and its predecessor, so it has their common prefix.
            byte[] nextKey = Arrays.copyOf(key, keyBytes);
            System.arraycopy(bytes, addedOffset, nextKey, sharedBytes, keyBytes - sharedBytes);
            Entry next = new Entry(nextKey, descriptor, copyValue());
            if (addedEntry != null) {
                writeEntry(output, next, addedEntry);
            } else {
                writeEntry(output, next, Math.min(matchedBytes, sharedBytes), formerKeyBytes, formerDescriptor);
            }
            output.put(bytes, endOffset, bytes.length - endOffset);
        }
        return RowNumbers.copyWrittenBytes(output);
    }

    int getValueBytes() {
        return descriptor <= MAX_VALUE_BYTES ? descriptor : 0;
    }

    private int readLength(int bits, int mask) {
        if ((bits & mask) < mask) {
            return bits & mask;
        }
        ByteBuffer input = ByteBuffer.wrap(bytes).position(endOffset);
        int length = RowNumbers.readInt(input);
        endOffset = input.position();
        return length;
    }

    private static void writeEntry(ByteBuffer output, Entry entry, Entry previous) {
        int mismatch = Arrays.mismatch(entry.key, previous.key);
        writeEntry(output, entry, mismatch < 0 ? entry.key.length : mismatch, previous.key.length, previous.descriptor);
    }

    private static void writeEntry(
            ByteBuffer output, Entry entry, int sharedBytes, int previousKeyBytes, int previousDescriptor) {
        int droppedBytes = previousKeyBytes - sharedBytes;
        int addedBytes = entry.key.length - sharedBytes;
        boolean hasDescriptor = entry.descriptor != previousDescriptor;
        output.put((byte) ((hasDescriptor ? DESCRIPTOR_FLAG : 0)
                | Math.min(droppedBytes, DROPPED_MASK) << DROPPED_SHIFT
                | Math.min(addedBytes, ADDED_MASK)));
        if (droppedBytes >= DROPPED_MASK) {
            RowNumbers.writeNumber(output, droppedBytes);
        }
        if (addedBytes >= ADDED_MASK) {
            RowNumbers.writeNumber(output, addedBytes);
        }
        output.put(entry.key, sharedBytes, addedBytes);
        if (hasDescriptor) {
            output.put((byte) entry.descriptor);
        }
        output.put(entry.value);
    }
}
