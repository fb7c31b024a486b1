package io.shardgate.commands;

import io.shardgate.commands.idempotency.ErasedReplies;
import io.shardgate.commands.keyspace.KeyScan;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.LimitExceededException;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.CommandException;

/** {@code ERASETAG}: after its one write, no key and no stored reply of the hash tag can be read. */
final class TagErasure {
    private TagErasure() {}

    /** Returns the reply. After an error, nothing has changed. */
    static byte[] eraseTag(Keyspace keyspace, byte[] hashTag) {
        RowBuffer rows = keyspace.getRows();
        int savepoint = rows.getSavepoint();
        try {
            int deletedCount = 0;
            for (byte[] key : KeyScan.listTagKeys(keyspace, hashTag)) {
                deletedCount += keyspace.deleteKey(keyspace.loadKey(key)) ? 1 : 0;
            }
            ErasedReplies.eraseReplies(rows, hashTag);
            return new RespWriter().writeInteger(deletedCount).takeBytes();
        } catch (CommandException | LimitExceededException error) {
            rows.rollBack(savepoint);
            return RespWriter.encodeError(String.valueOf(error.getMessage()));
        }
    }
}
