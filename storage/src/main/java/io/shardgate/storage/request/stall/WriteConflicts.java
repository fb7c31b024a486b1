package io.shardgate.storage.request.stall;

import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.storage.request.call.StorageRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Two writes of a key conflict unless each only sets fields, and those differ. A write conflicts with another if one of its
 * conflicting hashes is a written hash of the other. A hash collision only adds a conflict.
 */
final class WriteConflicts {
    /** A write with more arguments counts as one of its whole key, which bounds the work on the event loop. */
    private static final int MAX_ARGUMENT_COUNT = 256;

    private static final int ANY_PART = -1;
    private static final int WHOLE_KEY = -2;
    private static final int ERASED_TAG = 0x6A09E667;
    private static final int WRITTEN_TAG = 0x3C6EF372;

    private WriteConflicts() {}

    static List<Long> listWrittenHashes(StorageRequest call) {
        List<Long> hashes = listFieldHashes(call);
        if (hashes.isEmpty()) {
            addKeyHashes(call, WHOLE_KEY, hashes);
        }
        addKeyHashes(call, ANY_PART, hashes);
        addTagHashes(call, true, hashes);
        return hashes;
    }

    static List<Long> listConflictingHashes(StorageRequest call) {
        List<Long> hashes = listFieldHashes(call);
        addKeyHashes(call, hashes.isEmpty() ? ANY_PART : WHOLE_KEY, hashes);
        addTagHashes(call, false, hashes);
        return hashes;
    }

    /** Returns the written or the conflicting hash by which {@code ERASETAG} and any other write of the hash tag of {@code key} conflict. */
    static long computeTagHash(byte[][] arguments, byte[] key, boolean isWritten) {
        boolean isErasure = Arguments.isKeyword(arguments[0], "ERASETAG");
        return ((long) Arrays.hashCode(Slots.getHashTag(key)) << Integer.SIZE)
                | (isErasure == isWritten ? ERASED_TAG : WRITTEN_TAG);
    }

    private static void addTagHashes(StorageRequest call, boolean isWritten, List<Long> hashes) {
        for (byte[] key : call.getWriteRequest().listKeys()) {
            hashes.add(computeTagHash(call.request.arguments(), key, isWritten));
        }
    }

    /** Returns none unless {@code call} only sets fields. */
    private static List<Long> listFieldHashes(StorageRequest call) {
        List<Long> hashes = new ArrayList<>();
        byte[][] arguments = call.request.arguments();
        if (arguments.length > 2 && arguments.length <= MAX_ARGUMENT_COUNT && isFieldWrite(arguments[0])) {
            for (int index = 2; index < arguments.length; index += 2) {
                addKeyHashes(call, Arrays.hashCode(arguments[index]), hashes);
            }
        }
        return hashes;
    }

    private static boolean isFieldWrite(byte[] commandName) {
        return Arguments.isKeyword(commandName, "HSET")
                || Arguments.isKeyword(commandName, "HMSET")
                || Arguments.isKeyword(commandName, "HINCRBY");
    }

    private static void addKeyHashes(StorageRequest call, int partHash, List<Long> hashes) {
        for (byte[] key : call.getWriteRequest().listKeys()) {
            hashes.add(((long) Arrays.hashCode(key) << Integer.SIZE) | Integer.toUnsignedLong(partHash));
        }
    }
}
