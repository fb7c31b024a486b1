package io.shardgate.storage.replication;

import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import java.util.HashSet;
import java.util.Set;

/** The entries that take effect with a new primary's first commit. An earlier primary may have acknowledged any of them. */
final class InheritedEntries {
    private final Set<Integer> changedShardIds = new HashSet<>();
    private boolean mayChangeAnyShard;

    InheritedEntries(ReplicatedLog log, long commitIndex) {
        mayChangeAnyShard = !log.isCached(commitIndex + 1);
        for (long index = commitIndex + 1; index <= log.getLastIndex() && !mayChangeAnyShard; index++) {
            byte[] payload = log.getEntry(index).payload();
            if (ShardWrite.isWrite(payload)) {
                changedShardIds.add(ShardWrite.readShardId(payload));
            } else {
                mayChangeAnyShard = mayChangeShards(ControlEntry.decodePayload(payload));
            }
        }
    }

    boolean mayChangeShard(int shardId) {
        return mayChangeAnyShard || shardId < 0 || changedShardIds.contains(shardId);
    }

    private static boolean mayChangeShards(ControlEntry control) {
        return !(control instanceof ControlEntry.TermBegin
                || control instanceof ControlEntry.CommitSetChange
                || control instanceof ControlEntry.NoOperation);
    }
}
