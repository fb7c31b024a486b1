package io.shardgate.storage.request;

import io.shardgate.protocol.command.Arguments;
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

    private WriteConflicts() {}

    static List<Long> listWrittenHashes(StorageRequest call) {
        List<Long> hashes = listFieldHashes(call);
        if (hashes.isEmpty()) {
            addKeyHashes(call, WHOLE_KEY, hashes);
        }
        addKeyHashes(call, ANY_PART, hashes);
        return hashes;
    }

    static List<Long> listConflictingHashes(StorageRequest call) {
        List<Long> hashes = listFieldHashes(call);
        addKeyHashes(call, hashes.isEmpty() ? ANY_PART : WHOLE_KEY, hashes);
        return hashes;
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
