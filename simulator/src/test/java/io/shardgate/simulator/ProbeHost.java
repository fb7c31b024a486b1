package io.shardgate.simulator;

import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.simulator.runtime.ClientHost;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import java.util.ArrayList;
import java.util.List;

/** Sends a message to a chosen host, as a router with an arbitrarily stale map could, and collects the answers. */
final class ProbeHost extends ClientHost {
    final List<Message> answers = new ArrayList<>();

    ProbeHost(Network network, String nodeId) {
        super(network, nodeId);
        startProcess();
    }

    void sendMessage(Host receiver, Message message) {
        getProcess().getPeer(receiver.getNodeId(), receiver.getAddress()).sendMessage(message);
    }

    @Override
    protected boolean isExemptFromLinkFaults() {
        return true;
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        answers.add(message);
    }
}
