package io.shardgate.coordinator.admin;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.admin.AdminCommand.SetLinkFault;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.message.FaultMessage.LinkFaultReport;
import io.shardgate.core.message.FaultMessage.LinkFaultUpdate;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.LinkFaults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Executes {@code fault link}, and keeps the link faults equal on all processes with fault injection. */
public final class LinkFaultService {
    /** Covers two reports. A process that is silent for longer is stopped, paused or without fault injection. */
    private static final long REPORT_TIMEOUT_MILLIS = 2_000;

    private static final long MAX_DELAY_SECONDS = 60;

    private record Agent(Peer peer, long version, long reportedAtMillis) {}

    private final CoordinatorContext context;
    private final Map<String, Agent> agentsByNodeId = new TreeMap<>();

    /** A request is executed repeatedly until it ends, and must not undo a later one. */
    private final Map<Long, Long> versionsByRequestId = new HashMap<>();

    private LinkFaults faults = LinkFaults.NONE;

    public LinkFaultService(CoordinatorContext context) {
        this.context = context;
    }

    public void handleReport(Peer sender, LinkFaultReport report) {
        agentsByNodeId.put(report.nodeId(), new Agent(sender, report.faults().version(), context.getMillis()));
        if (report.faults().version() > faults.version()) {
            faults = report.faults();
        } else if (!report.faults().equals(faults)) {
            sender.sendMessage(new LinkFaultUpdate(faults));
        }
    }

    AdminResult setLinkFault(long requestId, SetLinkFault command) throws AdminCommandException {
        Set<String> nodeIds = new TreeSet<>(command.firstNodeIds());
        nodeIds.addAll(command.secondNodeIds());
        Long version = versionsByRequestId.get(requestId);
        if (version == null) {
            validateCommand(command, nodeIds);
            faults = faults.replaceFaults(
                    command.firstNodeIds(), command.secondNodeIds(), command.delayNanos(), command.isDropping());
            version = faults.version();
            versionsByRequestId.put(requestId, version);
            agentsByNodeId.values().forEach(agent -> agent.peer().sendMessage(new LinkFaultUpdate(faults)));
        }
        List<String> silentNodeIds = new ArrayList<>();
        for (String nodeId : nodeIds) {
            Agent agent = agentsByNodeId.get(nodeId);
            if (agent == null || context.getMillis() - agent.reportedAtMillis() >= REPORT_TIMEOUT_MILLIS) {
                silentNodeIds.add(nodeId);
            } else if (agent.version() < version) {
                return new Pending(nodeId + " has not answered");
            }
        }
        return new Done(describeFault(command)
                + (silentNodeIds.isEmpty() ? "" : "; " + silentNodeIds + " will apply this when running again"));
    }

    private void validateCommand(SetLinkFault command, Set<String> nodeIds) throws AdminCommandException {
        if (command.firstNodeIds().isEmpty() || command.secondNodeIds().isEmpty() || nodeIds.size() < 2) {
            throw new AdminCommandException("a link needs two different processes, but the lists are "
                    + command.firstNodeIds() + " and " + command.secondNodeIds());
        } else if (command.delayNanos() < 0 || command.delayNanos() > SECONDS.toNanos(MAX_DELAY_SECONDS)) {
            throw new AdminCommandException("delay=" + NANOSECONDS.toMillis(command.delayNanos())
                    + " ms must be from 0 to " + MAX_DELAY_SECONDS + " s");
        }
        for (String nodeId : nodeIds) {
            if (!agentsByNodeId.containsKey(nodeId)
                    && faults.selectFaults(nodeId).isEmpty()) {
                throw new AdminCommandException("nodeId=" + nodeId
                        + " is not a running process that was started with --enable-fault-injection");
            }
        }
    }

    private static String describeFault(SetLinkFault command) {
        String links = "The links between " + command.firstNodeIds() + " and " + command.secondNodeIds();
        if (command.isDropping()) {
            return links + " drop all traffic";
        }
        return command.delayNanos() == 0
                ? links + " have no fault"
                : links + " delay each direction by " + NANOSECONDS.toMillis(command.delayNanos()) + " ms";
    }
}
