package io.shardgate.coordinator.zookeeper;

import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/**
 * What a member tells the others about its data.
 *
 * @param hasJoinedQuorum the member has accepted an epoch, which precedes logging anything in it
 * @param metadataId the creation time of the metadata's parent node, which is equal on all members of one installation;
 *     or {@link #NO_ENTRIES}, or {@link #NO_DATABASE}
 */
record MemberHistory(boolean hasJoinedQuorum, long metadataId) {
    static final long NO_DATABASE = -1;

    /** The parent node's creation is known to have committed only once it has an entry. */
    static final long NO_ENTRIES = 0;

    static long readMetadataId(@Nullable DataTree tree) {
        if (tree == null || tree.lastProcessedZxid < 0) {
            return NO_DATABASE;
        }
        DataNode parent = tree.getNode(FencedSession.METADATA_PATH);
        return parent == null || parent.stat.getCversion() == 0 ? NO_ENTRIES : parent.stat.getCtime();
    }

    boolean hasEntries() {
        return metadataId > NO_ENTRIES;
    }
}
