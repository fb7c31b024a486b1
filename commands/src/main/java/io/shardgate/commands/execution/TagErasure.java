package io.shardgate.commands.execution;

import io.shardgate.commands.idempotency.ErasedReplies;
import io.shardgate.commands.keyspace.KeyScan;
import io.shardgate.commands.keyspace.Keyspace;

/** {@code ERASETAG}: after its one write, no key and no stored reply of the hash tag can be read. */
final class TagErasure {
    private TagErasure() {}

    /** Returns the number of deleted keys. */
    static int eraseTag(Keyspace keyspace, byte[] hashTag) {
        ExpiryCommands.checkFormatLevel(keyspace, "ERASETAG");
        int deletedCount = 0;
        for (byte[] key : KeyScan.listTagKeys(keyspace, hashTag)) {
            deletedCount += keyspace.deleteKey(keyspace.loadKey(key)) ? 1 : 0;
        }
        ErasedReplies.eraseReplies(keyspace.getRows(), hashTag);
        return deletedCount;
    }
}
