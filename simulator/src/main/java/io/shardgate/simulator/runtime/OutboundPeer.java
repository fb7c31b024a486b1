package io.shardgate.simulator.runtime;

import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import org.jspecify.annotations.Nullable;

/** Opens a connection on the first send, and again on the first send after a disconnect. */
final class OutboundPeer implements Peer {
    /** {@code nodeId} is null for a coordinator, which callers know only by its address. */
    record Target(@Nullable String nodeId, String address) {}

    private final SimulatedProcess process;
    private final Target target;
    private @Nullable Endpoint endpoint;

    OutboundPeer(SimulatedProcess process, Target target) {
        this.process = process;
        this.target = target;
    }

    @Override
    public void sendMessage(Message message) {
        if (endpoint == null || endpoint.isClosed()) {
            endpoint = openConnection();
        }
        endpoint.sendMessage(message);
    }

    private Endpoint openConnection() {
        Host remoteHost = process.host.network.resolveAddress(process.host, target.address());
        if (remoteHost == null) {
            return Endpoint.failConnection(process, this, process.host, Endpoint.CONNECT_TIMEOUT_NANOS);
        } else if (target.nodeId() != null && !target.nodeId().equals(remoteHost.getNodeId())) {
            process.host.context.recordEvent("network.wrongNode", remoteHost);
            return Endpoint.failConnection(process, this, remoteHost, 4 * process.host.network.chooseLatencyNanos());
        }
        return Endpoint.openConnection(process, this, remoteHost);
    }

    @Override
    public boolean isWritable() {
        return endpoint == null || endpoint.isClosed() || endpoint.isWritable();
    }

    @Override
    public String toString() {
        return target.address();
    }
}
