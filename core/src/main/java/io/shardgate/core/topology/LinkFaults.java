package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The injected faults of the links between processes. Every process with fault injection holds a copy, so the faults
 * outlast an election and the restart of a process.
 */
public record LinkFaults(@Tag(1) long version, @Tag(2) List<LinkFault> faults) {
    public static final LinkFaults NONE = new LinkFaults(0, List.of());

    /** Applies to both directions. */
    public record LinkFault(
            @Tag(1) String firstNodeId,
            @Tag(2) String secondNodeId,
            @Tag(3) long delayNanos,
            @Tag(4) boolean isDropping) {
        private boolean isBetween(List<String> firstNodeIds, List<String> secondNodeIds) {
            return (firstNodeIds.contains(firstNodeId) && secondNodeIds.contains(secondNodeId))
                    || (firstNodeIds.contains(secondNodeId) && secondNodeIds.contains(firstNodeId));
        }
    }

    /** Returns the next version, in which the links between the two lists have only the given fault, if any. */
    public LinkFaults replaceFaults(
            List<String> firstNodeIds, List<String> secondNodeIds, long delayNanos, boolean isDropping) {
        List<LinkFault> newFaults = new ArrayList<>(faults);
        newFaults.removeIf(fault -> fault.isBetween(firstNodeIds, secondNodeIds));
        for (String firstNodeId : firstNodeIds) {
            for (String secondNodeId : secondNodeIds) {
                if ((delayNanos > 0 || isDropping) && !firstNodeId.equals(secondNodeId)) {
                    newFaults.add(new LinkFault(firstNodeId, secondNodeId, delayNanos, isDropping));
                }
            }
        }
        return new LinkFaults(version + 1, List.copyOf(newFaults));
    }

    /** Returns the faults of the links of {@code nodeId}, by the node ID at their other end. */
    public Map<String, LinkFault> selectFaults(String nodeId) {
        Map<String, LinkFault> faultsByNodeId = new HashMap<>();
        for (LinkFault fault : faults) {
            if (fault.firstNodeId().equals(nodeId)) {
                faultsByNodeId.put(fault.secondNodeId(), fault);
            } else if (fault.secondNodeId().equals(nodeId)) {
                faultsByNodeId.put(fault.firstNodeId(), fault);
            }
        }
        return faultsByNodeId;
    }

    /** Returns how many of {@code otherNodeIds} have a link to {@code nodeId} that drops nothing. */
    public long countReachable(String nodeId, List<String> otherNodeIds) {
        Map<String, LinkFault> ownFaults = selectFaults(nodeId);
        return otherNodeIds.stream()
                .map(ownFaults::get)
                .filter(fault -> fault == null || !fault.isDropping())
                .count();
    }
}
