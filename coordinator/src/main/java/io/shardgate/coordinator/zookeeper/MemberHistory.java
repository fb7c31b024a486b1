package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.codec.Tag;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;

/**
 * What a member tells the others about its data.
 *
 * @param hasJoinedQuorum the member has accepted an epoch, which precedes logging anything in it
 * @param metadataId the creation time of the metadata's parent node, which is equal on all members of one installation;
 *     or {@link #NO_PARENT_NODE}, or {@link #NO_DATABASE}
 * @param hasEntries the parent node has had an entry, so its creation is known to have committed
 */
record MemberHistory(
        @Tag(1) boolean hasJoinedQuorum,
        @Tag(2) long metadataId,
        @Tag(3) boolean hasEntries) {
    static final long NO_DATABASE = -1;
    static final long NO_PARENT_NODE = 0;
    static final MemberHistory EMPTY = new MemberHistory(false, NO_DATABASE, false);

    static MemberHistory readHistory(boolean hasJoinedQuorum, @Nullable DataTree tree) {
        if (tree == null || tree.lastProcessedZxid < 0) {
            return new MemberHistory(hasJoinedQuorum, NO_DATABASE, false);
        }
        DataNode parent = tree.getNode(FencedSession.METADATA_PATH);
        return parent == null
                ? new MemberHistory(hasJoinedQuorum, NO_PARENT_NODE, false)
                : new MemberHistory(hasJoinedQuorum, parent.stat.getCtime(), parent.stat.getCversion() > 0);
    }

    boolean hasDatabase() {
        return metadataId != NO_DATABASE;
    }

    boolean isSameInstallation(MemberHistory other) {
        return hasDatabase()
                && other.hasDatabase()
                && (metadataId == other.metadataId || (!hasEntries && !other.hasEntries));
    }

    /** The tree is empty while ZooKeeper reloads it, so a {@code later} reading never removes data from this one. */
    MemberHistory mergeHistory(MemberHistory later) {
        MemberHistory data = hasEntries || !later.hasDatabase() ? this : later;
        return new MemberHistory(hasJoinedQuorum || later.hasJoinedQuorum, data.metadataId, data.hasEntries);
    }
}
