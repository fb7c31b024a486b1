package io.shardgate.protocol.admission;

import io.shardgate.protocol.command.DataCommand;
import java.util.List;

/**
 * Predicts the reply size of a read from earlier reads of the same shape: the same command on keys and fields that differ only
 * in their hash tag and their numbers. A wrong prediction only puts the read in another queue. Not thread-safe.
 *
 * <p>The shapes that differ only in their fields are a family. It predicts the first reply of a new shape, because fields can be
 * as variable as the names of players.
 */
public final class ReplySizeEstimator {
    public static final int UNKNOWN_BYTES = 0;

    /** Selects the bits that the shapes of a family share. The other bits of a shape are never all zero. */
    private static final int FAMILY_MASK = 0xFFFF_0000;

    /** A family predicts a bulk reply only after this many new shapes in a row had one. */
    private static final int MIN_BULK_SHAPE_COUNT = 8;

    private static final int INDEX_BITS = 10;
    private static final int PROBE_COUNT = 4;
    private static final int HASH_MULTIPLIER = 0x9E3779B9;
    private static final int MAX_HASHED_STEP_COUNT = 4;
    private static final int MAX_HASHED_ARGUMENT_COUNT = 16;
    private static final int MAX_HASHED_NAME_BYTES = 96;
    private static final int SMOOTHING_DIVISOR = 8;

    // A hash table of shapes and families. An unused entry has UNKNOWN_BYTES.
    private final int[] entryKeys = new int[(1 << INDEX_BITS) + PROBE_COUNT];
    private final int[] averageBytes = new int[entryKeys.length];
    private final int[] bulkShapeCounts = new int[entryKeys.length];

    public int getShape(DataCommand command) {
        int keyHash = hashCommand(command);
        int fieldHash = hashFields(0, command);
        List<DataCommand> steps = command.steps();
        for (int index = 0; index < Math.min(steps.size(), MAX_HASHED_STEP_COUNT); index++) {
            keyHash = 31 * keyHash + hashCommand(steps.get(index));
            fieldHash = hashFields(fieldHash, steps.get(index));
        }
        keyHash *= HASH_MULTIPLIER;
        return (keyHash & FAMILY_MASK) | Math.max(1, ((keyHash + fieldHash) * HASH_MULTIPLIER) >>> Short.SIZE);
    }

    /** Returns {@link #UNKNOWN_BYTES} if neither {@code shape} nor its family has a prediction. */
    public int estimateBytes(int shape) {
        int index = findEntry(shape);
        if (index >= 0) {
            return averageBytes[index];
        }
        index = findEntry(shape & FAMILY_MASK);
        return index < 0 || (isBulk(averageBytes[index]) && bulkShapeCounts[index] < MIN_BULK_SHAPE_COUNT)
                ? UNKNOWN_BYTES
                : averageBytes[index];
    }

    public void recordReply(int shape, int replyBytes) {
        if (findEntry(shape) < 0) {
            int familyIndex = findOrAddEntry(shape & FAMILY_MASK);
            if (isBulk(replyBytes) != isBulk(averageBytes[familyIndex])) {
                clearEntry(familyIndex);
            }
            if (isBulk(replyBytes) && bulkShapeCounts[familyIndex] < MIN_BULK_SHAPE_COUNT) {
                bulkShapeCounts[familyIndex]++;
            }
            updateAverage(familyIndex, replyBytes);
        }
        updateAverage(findOrAddEntry(shape), replyBytes);
    }

    private static boolean isBulk(int replyBytes) {
        return replyBytes >= AdmissionLimits.BULK_BYTES;
    }

    private void updateAverage(int index, int replyBytes) {
        int oldBytes = averageBytes[index];
        averageBytes[index] =
                oldBytes == UNKNOWN_BYTES ? replyBytes : oldBytes + (replyBytes - oldBytes) / SMOOTHING_DIVISOR;
    }

    /** Returns -1 if the table has no entry for {@code entryKey}. */
    private int findEntry(int entryKey) {
        int firstIndex = getFirstIndex(entryKey);
        for (int index = firstIndex; index < firstIndex + PROBE_COUNT; index++) {
            if (entryKeys[index] == entryKey) {
                return index;
            }
        }
        return -1;
    }

    /** A new entry replaces the one with the smallest replies, whose loss has the least effect. */
    private int findOrAddEntry(int entryKey) {
        int firstIndex = getFirstIndex(entryKey);
        int smallestIndex = firstIndex;
        for (int index = firstIndex; index < firstIndex + PROBE_COUNT; index++) {
            if (entryKeys[index] == entryKey) {
                return index;
            }
            smallestIndex = averageBytes[index] < averageBytes[smallestIndex] ? index : smallestIndex;
        }
        entryKeys[smallestIndex] = entryKey;
        clearEntry(smallestIndex);
        return smallestIndex;
    }

    private void clearEntry(int index) {
        averageBytes[index] = UNKNOWN_BYTES;
        bulkShapeCounts[index] = 0;
    }

    private static int getFirstIndex(int entryKey) {
        return (entryKey * HASH_MULTIPLIER) >>> (Integer.SIZE - INDEX_BITS);
    }

    /** Hashes the type, the magnitude of the argument count, and the first key. */
    private static int hashCommand(DataCommand command) {
        byte[][] arguments = command.arguments();
        int hash = 31 * command.type().name().hashCode() + Integer.numberOfLeadingZeros(arguments.length);
        return hashWords(hash, arguments[Math.min(1, arguments.length - 1)]);
    }

    /** Hashes the arguments after the first key. */
    private static int hashFields(int initialHash, DataCommand command) {
        byte[][] arguments = command.arguments();
        int hash = initialHash;
        for (int index = 2; index < Math.min(arguments.length, MAX_HASHED_ARGUMENT_COUNT); index++) {
            hash = hashWords(hash, arguments[index]);
        }
        return hash;
    }

    /** Hashes the words of {@code name} that have no digit and are outside its hash tag. */
    private static int hashWords(int initialHash, byte[] name) {
        int hash = initialHash;
        int wordHash = 0;
        boolean isInTag = false;
        boolean isWordVariable = false;
        for (int index = 0; index < Math.min(name.length, MAX_HASHED_NAME_BYTES); index++) {
            int character = name[index];
            if ((character | ' ') >= 'a' && (character | ' ') <= 'z') {
                wordHash = 31 * wordHash + character;
            } else if (character >= '0' && character <= '9') {
                isWordVariable = true;
            } else {
                hash = isWordVariable ? hash : 31 * hash + wordHash;
                wordHash = 0;
                isInTag = character == '{' || (isInTag && character != '}');
                isWordVariable = isInTag;
            }
        }
        return isWordVariable ? hash : 31 * hash + wordHash;
    }
}
