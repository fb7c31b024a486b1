package io.shardgate.coordinator.state;

import io.shardgate.core.admin.ClusterStatus.TermChange;
import java.util.ArrayList;
import java.util.List;

/** Why this coordinator allocated the most recent terms of each group. One unstable group displaces no other's entries. */
public final class TermChanges {
    private static final int MAX_COUNT_PER_GROUP = 10;

    private final List<TermChange> changes = new ArrayList<>();

    public void recordChange(TermChange change) {
        List<TermChange> groupChanges = changes.stream()
                .filter(earlier -> earlier.groupId() == change.groupId())
                .toList();
        if (groupChanges.size() == MAX_COUNT_PER_GROUP) {
            changes.remove(groupChanges.getFirst());
        }
        if (change.term() > 1) {
            changes.add(change);
        }
    }

    public List<TermChange> listChanges() {
        return List.copyOf(changes);
    }
}
