package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.KeyEntry;
import io.shardgate.commands.keyspace.KeyScan;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.ScanCursors;
import io.shardgate.protocol.command.ScanOptions;
import java.util.Arrays;

/** The commands on keys of any type. */
final class KeyCommands {
    private static final int MAX_MEASURED_FIELDS = Limits.MAX_LISTED_FIELDS;
    /** Leaves space in the limit for the overhead of the rows, and for the last value. */
    private static final int MAX_MEASURED_BYTES = Limits.MAX_READ_EXAMINED_BYTES / 4;

    private KeyCommands() {}

    /** Returns the number of keys that a scan has returned, where an empty page counts as one. */
    static int executeCommand(DataCommand command, Keyspace keyspace, Reply reply) {
        byte[][] arguments = command.arguments();
        switch (command.type()) {
            case MEMORY -> writeUsage(keyspace, keyspace.loadKey(arguments[2]), reply);
            case SHARDCOUNT -> reply.writeInteger(countKeys(arguments, keyspace));
            case DEL, UNLINK -> {
                int deletedCount = 0;
                for (byte[] key : command.getKeys()) {
                    deletedCount += keyspace.deleteKey(keyspace.loadKey(key)) ? 1 : 0;
                }
                reply.writeInteger(deletedCount);
            }
            case EXISTS -> {
                int existingCount = 0;
                for (byte[] key : command.getKeys()) {
                    existingCount += keyspace.loadKey(key).head() != null ? 1 : 0;
                }
                reply.writeInteger(existingCount);
            }
            case TYPE ->
                reply.getWriter()
                        .writeSimpleString(keyspace.loadKey(arguments[1]).getTypeName());
            case KEYVERSION -> {
                long version = keyspace.loadVersion(arguments[1]);
                if (version == keyspace.getWriteSequence()) {
                    reply.getSequenceOffsets().add(reply.getSize() + 1);
                }
                reply.writeInteger(version);
            }
            case SHARDEXPIRE -> {
                command.getKeys().stream()
                        .filter(key -> !keyspace.isLocked(key))
                        .forEach(keyspace::loadKey);
                reply.writeOk();
            }
            case SHARDWATCH -> {
                // This waits for a lock, whose write would otherwise follow the watch although its transaction was
                // acknowledged.
                keyspace.loadKey(arguments[1]);
                keyspace.observeShard();
                reply.writeInteger(keyspace.getRows().getSequence());
            }
            case SCAN -> {
                return scanHashTag(arguments, keyspace, reply);
            }
            case SHARDSCAN -> {
                return scanShard(arguments, keyspace, reply);
            }
            default -> throw new IllegalArgumentException("type=" + command.type() + " is not a key command");
        }
        return 0;
    }

    /** Replies the bytes of the key, its field names and its values, before compression. */
    private static void writeUsage(Keyspace keyspace, KeyEntry entry, Reply reply) {
        if (entry.head() == null) {
            reply.writeValue(null);
            return;
        }
        long valueBytes = entry.isHash()
                ? measureHash(new StoredHash(keyspace, entry))
                : StringCommands.measureValue(keyspace, entry);
        reply.writeInteger(entry.key().length + valueBytes);
    }

    /** Extrapolates for a very large hash. The order of a scan is independent of the sizes of the fields. */
    private static long measureHash(StoredHash hash) {
        long[] byteCount = {0};
        if (!hash.isPaged()) {
            hash.visitFields((name, value) -> byteCount[0] += name.length + value.get().length);
            return byteCount[0];
        }
        long[] fieldCount = {0};
        hash.scanFields(0, (_, name, value) -> {
            byteCount[0] += name.length + value.get().length;
            return ++fieldCount[0] < MAX_MEASURED_FIELDS && byteCount[0] < MAX_MEASURED_BYTES;
        });
        return Math.round((double) byteCount[0] * hash.getFieldCount() / fieldCount[0]);
    }

    private static long countKeys(byte[][] arguments, Keyspace keyspace) {
        long[] keyCount = {0};
        KeyScan.scanKeys(
                keyspace,
                ScanCursors.computePosition(parseSlot(arguments[1]), 0),
                ScanCursors.computePosition(parseSlot(arguments[2]), -1),
                (_, _, _, _) -> {
                    keyCount[0]++;
                    return true;
                });
        return keyCount[0];
    }

    private static int parseSlot(byte[] argument) {
        return Math.clamp(Arguments.parseInteger(argument), 0, Slots.SLOT_COUNT - 1);
    }

    private static int scanHashTag(byte[][] arguments, Keyspace keyspace, Reply reply) {
        ScanOptions options = ScanOptions.parseKeyScanOptions(arguments, 2);
        byte[] hashTag = options.findHashTag();
        if (hashTag == null) {
            throw new CommandException(CommandTable.CROSS_SLOT_ERROR);
        }
        long position = ScanCursors.parseKeyCursor(arguments[1]);
        long tagStart = RowKeys.computeTagPosition(hashTag, false);
        long firstPosition = Long.compareUnsigned(position, tagStart) < 0 ? tagStart : position;
        return scanKeys(keyspace, firstPosition, RowKeys.computeTagPosition(hashTag, true), options, 0, reply);
    }

    private static int scanShard(byte[][] arguments, Keyspace keyspace, Reply reply) {
        int lastSlot = parseSlot(arguments[1]);
        long lastPosition = ScanCursors.computePosition(lastSlot, -1);
        // After the last slot this overflows to 0, which ends the scan.
        long endCursor = ScanCursors.convertToKeyCursor(lastPosition + 1);
        ScanOptions options = ScanOptions.parseKeyScanOptions(arguments, 3);
        return scanKeys(keyspace, ScanCursors.parseKeyCursor(arguments[2]), lastPosition, options, endCursor, reply);
    }

    private static int scanKeys(
            Keyspace keyspace,
            long firstPosition,
            long lastPosition,
            ScanOptions options,
            long endCursor,
            Reply reply) {
        ScanPage page = new ScanPage(options, endCursor, reply.getBudget());
        byte[] hashTag = options.findHashTag();
        String typeName = options.typeName();
        KeyScan.scanKeys(keyspace, firstPosition, lastPosition, (cursor, key, encoding, rowBytes) -> {
            if (!page.admitPosition(cursor)) {
                return false;
            }
            page.addCost(rowBytes);
            if (hashTag != null && !Arrays.equals(hashTag, Slots.getHashTag(key))) {
                // Another hash tag with the same position must not cost the caller a further call.
                page.skipRow();
            } else if (typeName == null || typeName.equalsIgnoreCase(encoding.getTypeName())) {
                page.addEntry(key, null);
            }
            return true;
        });
        page.writeReply(reply);
        return Math.max(1, page.getElementCount());
    }
}
