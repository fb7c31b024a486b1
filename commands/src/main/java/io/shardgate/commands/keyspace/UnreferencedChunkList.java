package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * The row that lists the {@link ChunkedValue}s to which no key refers, by sequence and tag prefix. It is part of the shard, so
 * whichever node is the primary later can free the chunks of a write that never executed.
 */
public final class UnreferencedChunkList {
    private static final byte[] ROW_KEY = {RowTables.UNREFERENCED_CHUNKS};

    private UnreferencedChunkList() {}

    static void addValue(RowBuffer rows, long sequence, int tagPrefix) {
        Map<Long, Integer> tagPrefixes = loadList(rows);
        tagPrefixes.put(sequence, tagPrefix);
        saveList(rows, tagPrefixes);
    }

    /** Removes the value of {@code sequence} from the list, and returns whether it was listed. */
    static boolean removeValue(RowBuffer rows, long sequence) {
        Map<Long, Integer> tagPrefixes = loadList(rows);
        boolean isListed = tagPrefixes.remove(sequence) != null;
        if (isListed) {
            saveList(rows, tagPrefixes);
        }
        return isListed;
    }

    /** Frees the listed values other than those of {@code usedSequences}. */
    public static void discardUnusedValues(RowBuffer rows, Collection<Long> usedSequences) {
        Map<Long, Integer> tagPrefixes = loadList(rows);
        tagPrefixes.forEach((sequence, tagPrefix) -> {
            if (!usedSequences.contains(sequence)) {
                rows.discardPrefix(ChunkedValue.createKeyPrefix(sequence, tagPrefix));
            }
        });
        if (tagPrefixes.keySet().retainAll(usedSequences)) {
            saveList(rows, tagPrefixes);
        }
    }

    /** Returns the tag prefix of each listed value by its sequence. */
    public static Map<Long, Integer> loadList(RecordReader rows) {
        Map<Long, Integer> tagPrefixes = new TreeMap<>();
        ByteBuffer row = rows.findRecord(ROW_KEY);
        for (int offset = 0; row != null && offset < row.limit(); offset += Long.BYTES + Integer.BYTES) {
            tagPrefixes.put(row.getLong(offset), row.getInt(offset + Long.BYTES));
        }
        return tagPrefixes;
    }

    private static void saveList(RowBuffer rows, Map<Long, Integer> tagPrefixes) {
        if (tagPrefixes.isEmpty()) {
            rows.deleteRow(ROW_KEY);
            return;
        }
        ByteBuffer output = ByteBuffer.allocate(tagPrefixes.size() * (Long.BYTES + Integer.BYTES));
        tagPrefixes.forEach((sequence, tagPrefix) -> output.putLong(sequence).putInt(tagPrefix));
        rows.putRow(ROW_KEY, output.array());
    }
}
