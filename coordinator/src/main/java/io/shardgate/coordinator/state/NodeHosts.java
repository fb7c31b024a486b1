package io.shardgate.coordinator.state;

import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MemberIds;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the host and the process of a node. Its host is the {@code --host} of its last heartbeat, or else the host of its address. */
public final class NodeHosts {
    private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.\\d+){3}|\\[?::1]?");

    private final Map<String, Node> nodes;

    NodeHosts(Map<String, Node> nodes) {
        this.nodes = nodes;
    }

    /** Uses the form of {@code nodeId} if the node has sent no heartbeat to this coordinator. */
    public String getProcessId(String nodeId) {
        Node node = nodes.get(nodeId);
        return node == null
                ? MemberIds.guessProcessId(nodeId)
                : node.getProcess().processId();
    }

    /** Returns the name of the host, or else of the process, whose cores {@code member} uses. */
    public String getMachineName(Member member) {
        String hostName = findHostName(member);
        return hostName == null ? "process=" + getProcessId(member.nodeId()) : "host=" + hostName;
    }

    /** Returns null for a loopback address without {@code --host}, because the nodes of a local cluster stand for separate hosts. */
    public @Nullable String findHostName(Member member) {
        Node node = nodes.get(member.nodeId());
        Location location = node == null ? null : node.getHeartbeat().location();
        if (location != null && !location.host().isEmpty()) {
            return location.host().toLowerCase(Locale.ROOT);
        }
        int portIndex = member.address().lastIndexOf(':');
        String host =
                (portIndex < 0 ? member.address() : member.address().substring(0, portIndex)).toLowerCase(Locale.ROOT);
        return LOOPBACK_HOST.matcher(host).matches() ? null : host;
    }
}
