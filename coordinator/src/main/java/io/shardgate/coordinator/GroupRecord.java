package io.shardgate.coordinator;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Membership;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of a group; {@link Group} describes the components.
 */
@Tag(2)
record GroupRecord(
        @Tag(1) int groupId,
        @Tag(2) Membership membership,
        @Tag(3) long allocatedTerm,
        @Tag(4) @Nullable GroupRoute route,
        @Tag(5) boolean isCreated,
        @Tag(6) boolean isDraining,
        @Tag(7) boolean isRecovering,
        @Tag(8) long lastRequestId)
        implements StoredMetadata.Entry {
    static GroupRecord createInitial(int groupId, Membership membership) {
        return new GroupRecord(groupId, membership, 0, null, false, false, false, 0);
    }

    @Override
    public String getKey() {
        return "group-" + groupId;
    }
}
