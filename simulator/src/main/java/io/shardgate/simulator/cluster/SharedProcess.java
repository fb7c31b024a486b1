package io.shardgate.simulator.cluster;

import io.shardgate.core.topology.MemberIds;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ProcessShare;
import java.util.ArrayList;
import java.util.List;

/** The members of one storage process, and the budgets that they share until it exits. */
final class SharedProcess {
    private final List<StorageHost> members = new ArrayList<>();
    private final String processId;
    private List<ProcessShare> shares = List.of();

    SharedProcess(String processId) {
        this.processId = processId;
    }

    String getNextNodeId() {
        return MemberIds.formatNodeId(processId, members.size());
    }

    /** Requires that no member is running. */
    void addMember(StorageHost member) {
        members.add(member);
        Host.shareProcess(members);
    }

    /** Call it when {@code member} starts. */
    ProcessShare openShare(StorageHost member) {
        if (!members.contains(member)) {
            // A duplicate of a member runs in a second process, whose other members never start.
            int memberIndex = MemberIds.listNodeIds(processId, members.size()).indexOf(member.getNodeId());
            return ProcessShare.createShares(processId, members.size()).get(memberIndex);
        } else if (members.stream().noneMatch(other -> !other.equals(member) && other.isRunning())) {
            shares = ProcessShare.createShares(processId, members.size());
        }
        return shares.get(members.indexOf(member));
    }
}
