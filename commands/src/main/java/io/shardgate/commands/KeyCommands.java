package io.shardgate.commands;

import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.ScanCursors;
import io.shardgate.protocol.command.ScanOptions;

/** The commands on keys of any type. */
final class KeyCommands {
    private KeyCommands() {}

    static void executeCommand(DataCommand command, Keyspace keyspace, Reply reply) {
        byte[][] arguments = command.arguments();
        switch (command.type()) {
            case DEL -> {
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
            case TYPE -> {
                KeyHead head = keyspace.loadKey(arguments[1]).head();
                reply.getWriter().writeSimpleString(head == null ? "none" : head.getTypeName());
            }
            case KEYVERSION -> reply.writeInteger(keyspace.loadVersion(arguments[1]));
            case SHARDWATCH -> {
                keyspace.observeShard();
                reply.writeInteger(keyspace.getRows().getSequence());
            }
            case SCAN -> scanSlot(command, keyspace, reply);
            case SHARDSCAN -> scanShard(arguments, keyspace, reply);
            default -> throw new IllegalArgumentException("type=" + command.type() + " is not a key command");
        }
    }

    private static void scanSlot(DataCommand command, Keyspace keyspace, Reply reply) {
        if (command.slot() == DataCommand.MULTIPLE_SLOTS) {
            throw new CommandException(CommandTable.CROSS_SLOT_ERROR);
        }
        long position = ScanCursors.parseKeyCursor(command.arguments()[1]);
        long firstPosition = ScanCursors.getSlot(position) < command.slot()
                ? ScanCursors.computePosition(command.slot(), 0)
                : position;
        ScanOptions options = ScanOptions.parseKeyScanOptions(command.arguments(), 2);
        scanKeys(keyspace, firstPosition, command.slot(), options, 0).writeReply(reply);
    }

    private static void scanShard(byte[][] arguments, Keyspace keyspace, Reply reply) {
        int lastSlot = Math.clamp(Arguments.parseInteger(arguments[1]), 0, Slots.SLOT_COUNT - 1);
        // After the last slot this overflows to 0, which ends the scan.
        long endCursor = ScanCursors.convertToKeyCursor(ScanCursors.computePosition(lastSlot, -1) + 1);
        ScanOptions options = ScanOptions.parseKeyScanOptions(arguments, 3);
        scanKeys(keyspace, ScanCursors.parseKeyCursor(arguments[2]), lastSlot, options, endCursor)
                .writeReply(reply);
    }

    private static ScanPage scanKeys(
            Keyspace keyspace, long firstPosition, int lastSlot, ScanOptions options, long endCursor) {
        keyspace.observeShard();
        ScanPage page = new ScanPage(options, endCursor);
        if (ScanCursors.getSlot(firstPosition) > lastSlot) {
            return page;
        }
        byte[] fromKey = RowKeys.createHeadKey(firstPosition, new byte[0]);
        byte[] toKey = RowKeys.createHeadRangeEnd(ScanCursors.computePosition(lastSlot, -1));
        String typeName = options.typeName();
        keyspace.getRows().scanRows(fromKey, toKey, (headKey, row) -> {
            if (!page.admitPosition(ScanCursors.convertToKeyCursor(RowKeys.getKeyPosition(headKey)))) {
                return false;
            }
            if (typeName == null
                    || typeName.equalsIgnoreCase(KeyHead.decodeRow(row).getTypeName())) {
                page.addEntry(RowKeys.copyKeyName(headKey), null);
            }
            return true;
        });
        keyspace.countScannedKeys(Math.max(1, page.getElementCount()));
        return page;
    }
}
