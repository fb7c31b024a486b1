package io.shardgate.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.FaultMessage.LinkFaultReport;
import io.shardgate.core.message.FaultMessage.LinkFaultUpdate;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.LinkFaults;
import io.shardgate.core.topology.LinkFaults.LinkFault;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the link faults of a process from the coordinators. It needs an environment whose {@link ProcessIdentity} has
 * no fault injection, so that it can also receive the end of a fault that disconnects the process from the coordinators.
 */
public final class LinkFaultAgent implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(LinkFaultAgent.class);
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(800);

    private final Environment environment;
    private final ProcessIdentity affectedIdentity;
    private final List<String> coordinatorAddresses;
    private LinkFaults faults = LinkFaults.NONE;

    public LinkFaultAgent(
            Environment environment, ProcessIdentity affectedIdentity, List<String> coordinatorAddresses) {
        this.environment = environment;
        this.affectedIdentity = affectedIdentity;
        this.coordinatorAddresses = coordinatorAddresses;
    }

    @Override
    public void handleStart() {
        affectedIdentity.enableLinkFaults();
        reportPeriodically();
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        if (message instanceof LinkFaultUpdate(LinkFaults newFaults)
                && newFaults.version() >= faults.version()
                && !newFaults.equals(faults)) {
            faults = newFaults;
            Map<String, LinkFault> ownFaults = faults.selectFaults(affectedIdentity.getLinkFaultNodeId());
            affectedIdentity.setLinkFaults(ownFaults);
            LOGGER.info("Injected link faults of version={}: {}", faults.version(), ownFaults.values());
            sendReports();
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {}

    private void reportPeriodically() {
        sendReports();
        environment.scheduleTask(REPORT_INTERVAL_NANOS, this::reportPeriodically);
    }

    private void sendReports() {
        for (String address : environment.getCoordinatorAddresses(coordinatorAddresses)) {
            Peer coordinator = environment.getCoordinatorPeer(address);
            if (coordinator.isWritable()) {
                coordinator.sendMessage(new LinkFaultReport(affectedIdentity.getLinkFaultNodeId(), faults));
            }
        }
    }
}
