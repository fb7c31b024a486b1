package io.shardgate.commands;

import io.shardgate.commands.RowKeys.ObjectId;
import io.shardgate.core.row.RowReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The row that lists the {@link StagedValue}s to which no key refers, by sequence. It is part of the shard, so whichever
 * node is the primary later can free the chunks of a write that never executed.
 */
final class StagedObjects {
    private StagedObjects() {}

    /** Allocates and lists an object ID. The entry must allocate no other. */
    static ObjectId addObject(RowBuffer rows) {
        List<Long> sequences = loadSequences(rows);
        sequences.add(rows.getSequence() + 1);
        saveSequences(rows, sequences);
        return createObjectId(sequences.getLast());
    }

    /** Removes {@code objectId} from the list, and returns whether it was listed. */
    static boolean removeObject(RowBuffer rows, ObjectId objectId) {
        List<Long> sequences = loadSequences(rows);
        boolean isListed = sequences.remove(Long.valueOf(objectId.sequence()));
        if (isListed) {
            saveSequences(rows, sequences);
        }
        return isListed;
    }

    /** Frees the listed objects other than those of {@code usedSequences}. */
    static void discardUnusedObjects(RowBuffer rows, Collection<Long> usedSequences) {
        List<Long> sequences = loadSequences(rows);
        for (long sequence : sequences) {
            if (!usedSequences.contains(sequence)) {
                rows.discardObjectRows(createObjectId(sequence));
            }
        }
        if (sequences.retainAll(usedSequences)) {
            saveSequences(rows, sequences);
        }
    }

    private static ObjectId createObjectId(long sequence) {
        return new ObjectId(sequence, 0);
    }

    private static List<Long> loadSequences(RowReader rows) {
        List<Long> sequences = new ArrayList<>();
        byte[] row = rows.getRow(RowKeys.STAGED_OBJECTS_KEY);
        for (int offset = 0; row != null && offset < row.length; offset += Long.BYTES) {
            sequences.add(ByteBuffer.wrap(row).getLong(offset));
        }
        return sequences;
    }

    private static void saveSequences(RowBuffer rows, List<Long> sequences) {
        if (sequences.isEmpty()) {
            rows.deleteRow(RowKeys.STAGED_OBJECTS_KEY);
            return;
        }
        ByteBuffer output = ByteBuffer.allocate(sequences.size() * Long.BYTES);
        sequences.forEach(output::putLong);
        rows.putRow(RowKeys.STAGED_OBJECTS_KEY, output.array());
    }
}
