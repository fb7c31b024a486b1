package io.shardgate.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.backup.store.ObjectStore;
import io.shardgate.coordinator.admin.CertificateRegistry;
import io.shardgate.coordinator.admin.ElectionCandidate;
import io.shardgate.coordinator.admin.RouterRegistry;
import io.shardgate.coordinator.health.UnansweredNodeRelay;
import io.shardgate.coordinator.metadata.MetadataImport;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.relay.CoordinatorMesh;
import io.shardgate.coordinator.relay.MessageRelay;
import io.shardgate.coordinator.relay.RelayedConnections;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.runtime.CoordinatorMetrics;
import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.core.admin.AdminCommand.RestoreCluster;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.NotElected;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.message.FaultMessage.LinkFaultReport;
import io.shardgate.core.message.MapMessage.CertificateReport;
import io.shardgate.core.message.MapMessage.RouterHeartbeat;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.core.message.RelayMessage.CoordinatorPing;
import io.shardgate.core.message.RelayMessage.RelayReply;
import io.shardgate.core.message.RelayMessage.RelayRequest;
import io.shardgate.core.message.RelayMessage.RouteProbe;
import io.shardgate.core.message.RelayMessage.RouteProbeReply;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.LinkFaults;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinator's state machine. All cluster state belongs to one election, and is rebuilt after the next. */
public final class Coordinator implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);

    private final Environment environment;
    private final MetadataStore store;
    private final CoordinatorSettings settings;
    private final CoordinatorMetrics metrics;
    private final ObjectStore.Factory objectStores;
    private final RouterRegistry routers;
    private final CertificateRegistry certificates;
    private final UnansweredNodeRelay relay;
    private final CoordinatorMesh mesh;
    private final MessageRelay messageRelay;
    private final RelayedConnections relayedConnections = new RelayedConnections(this);
    private List<ElectionCandidate> candidates = List.of();
    private @Nullable ElectedCoordinator elected;
    private long metadataEpoch;
    private long uptimeId;

    public Coordinator(
            Environment environment,
            MetadataStore store,
            CoordinatorSettings settings,
            ObjectStore.Factory objectStores) {
        this.objectStores = objectStores;
        this.environment = environment;
        this.store = store;
        this.settings = settings;
        this.mesh = new CoordinatorMesh(environment, store, () -> elected != null);
        this.messageRelay = new MessageRelay(mesh::listPeers);
        this.relay = new UnansweredNodeRelay(environment, mesh::listPeers);
        this.routers = new RouterRegistry(environment::getNanoTime);
        this.certificates = new CertificateRegistry(() -> NANOSECONDS.toMillis(environment.getNanoTime()));
        this.metrics = new CoordinatorMetrics(environment.getMetrics());
    }

    @Override
    public void handleStart() {
        CoordinatorGauges.registerGauges(environment.getMetrics(), () -> elected);
        store.joinElection(new ElectionListener());
        mesh.runTicks();
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        if (elected == null) {
            forwardReport(message);
        }
        if (message instanceof RelayMessage relayMessage) {
            handleRelayMessage(sender, relayMessage);
        } else if (message instanceof RouterHeartbeat heartbeat) {
            routers.handleHeartbeat(sender, heartbeat);
        } else if (message instanceof CertificateReport report) {
            certificates.recordReport(report);
        } else if (message instanceof AdminRequest request
                && request.command() instanceof RestoreCluster command
                && elected != null
                && elected.isEmpty()) {
            sender.sendMessage(new AdminReply(request.requestId(), importMetadata(command)));
        } else if (elected != null) {
            elected.handleMessage(sender, message);
            if (message instanceof LinkFaultReport report && report.nodeId().equals(settings.nodeId())) {
                resignIfIsolated(report.faults());
            } else if (message instanceof StallReport report
                    && elected.getIsolationDetector().recordReport(sender, report, isCandidate(report.nodeId()))) {
                LOGGER.info(
                        "coordinator {} resigns: another coordinator reaches more groups or storage nodes",
                        settings.nodeId());
                store.resignElection();
            }
        } else if (message instanceof Heartbeat heartbeat) {
            relay.recordHeartbeat(heartbeat);
        } else if (message instanceof StallReport report && !report.isUnanswered() && report.contacts() == null) {
            relay.recordContact(report.nodeId());
        } else if (message instanceof AdminRequest request) {
            sender.sendMessage(new AdminReply(request.requestId(), new NotElected()));
        }
    }

    @Override
    public void handleDisconnect(Peer peer) {
        routers.handleDisconnect(peer);
        messageRelay.handleDisconnect(peer);
        relayedConnections.handleDisconnect(peer);
        if (elected != null) {
            elected.handleDisconnect(peer);
        }
    }

    /** Returns a snapshot of the cluster if this coordinator is elected. Call it on the state machine's thread. */
    public Optional<ClusterStatus> getStatus() {
        return Optional.ofNullable(elected).map(ElectedCoordinator::getStatus);
    }

    /** Returns whether an appointment would take the log of {@code reply} as complete, beside its sender's {@code heartbeat}. Call it on the state machine's thread. */
    public boolean hasCompleteLog(FenceReply reply, Heartbeat heartbeat) {
        return elected != null && elected.hasCompleteLog(reply, heartbeat);
    }

    private void handleRelayMessage(Peer sender, RelayMessage message) {
        switch (message) {
            case CoordinatorPing ping -> mesh.recordPing(ping);
            case RouteProbe probe when elected == null -> messageRelay.forwardProbe(sender, probe);
            case RouteProbe probe -> sender.sendMessage(new RouteProbeReply(probe.probeId()));
            case RelayRequest request
            when request.connectionId() == RelayMessage.OWN_CONNECTION_ID ->
                messageRelay.forwardRequest(sender, request.payload());
            case RelayRequest request -> relayedConnections.handleRequest(sender, request, elected != null);
            case RelayReply reply -> messageRelay.forwardReply(sender, reply);
            case RouteProbeReply _ -> {}
        }
    }

    /** A process sends these reports to every coordinator, without a relay. */
    private void forwardReport(Message message) {
        switch (message) {
            case RouterHeartbeat report -> messageRelay.forwardReport(report.routerId(), report);
            case CertificateReport report -> messageRelay.forwardReport(report.nodeId(), report);
            case StallReport report when report.isStalled() -> messageRelay.forwardReport(report.nodeId(), report);
            default -> {}
        }
    }

    /**
     * Link faults do not affect the store's own connections, so this has the effect that a partition would have. Without a
     * connected quorum, the coordinator stays elected, so that the fault can be cleared.
     */
    private void resignIfIsolated(LinkFaults faults) {
        List<String> nodeIds =
                candidates.stream().map(ElectionCandidate::nodeId).distinct().toList();
        List<String> connectedIds = nodeIds.stream()
                .filter(nodeId -> faults.countReachable(nodeId, nodeIds) >= store.getQuorumSize())
                .toList();
        if (nodeIds.contains(settings.nodeId())
                && !connectedIds.isEmpty()
                && !connectedIds.contains(settings.nodeId())) {
            LOGGER.info(
                    "coordinator {} resigns: an injected link fault separates it from {}",
                    settings.nodeId(),
                    connectedIds);
            store.resignElection();
        }
    }

    /** Serves nothing during the import, and then resigns, so that the next election loads the new cluster. */
    private AdminResult importMetadata(RestoreCluster command) {
        MetadataImport metadata;
        try {
            metadata = new MetadataImport(
                    command,
                    environment.getMaxFormatLevel(),
                    environment.getRandom().nextLong());
        } catch (RuntimeException e) {
            return new AdminResult.Failed("cannot restore the metadata of the backup: " + e.getMessage());
        }
        stopElectedCoordinator();
        metadata.writeEntries(createContext().writer, store::resignElection);
        return new AdminResult.Pending("the coordinators are storing the metadata of the backup");
    }

    private CoordinatorContext createContext() {
        return new CoordinatorContext(environment, store, settings, metrics, objectStores, metadataEpoch, uptimeId);
    }

    private void stopElectedCoordinator() {
        if (elected != null) {
            LOGGER.info("coordinator {} is no longer elected", settings.nodeId());
            elected.stopServices();
            elected = null;
        }
    }

    private boolean isCandidate(String nodeId) {
        return candidates.stream().anyMatch(candidate -> candidate.nodeId().equals(nodeId));
    }

    private final class ElectionListener implements MetadataStore.Listener {
        @Override
        public void handleElected(Map<String, byte[]> contents, long newMetadataEpoch, long newUptimeId) {
            handleDeposed();
            metadataEpoch = newMetadataEpoch;
            uptimeId = newUptimeId;
            LOGGER.info("coordinator {} is elected: keyCount={}", settings.nodeId(), contents.size());
            metrics.elections.accept(1);
            CoordinatorContext context = createContext();
            int formatLevel = checkFormatLevel(contents.get(MetadataStore.FORMAT_KEY));
            context.writer.setFormatLevel(formatLevel);
            context.writer.addExistingKeys(contents.keySet());
            StoredMetadata stored = StoredMetadata.decodeEntries(contents);
            if (MetadataImport.isInterrupted(stored)) {
                MetadataImport.deleteEntries(stored, context.writer, store::resignElection);
                return;
            }
            StoredMetadata.listFormat1Entries(contents).forEach(context.writer::putEntry);
            elected = new ElectedCoordinator(
                    context, stored, formatLevel, () -> candidates, store, routers, certificates, mesh, entries -> {
                        ElectedCoordinator discarded = requireNonNull(elected);
                        handleDeposed();
                        context.writer.replaceCluster(entries, () -> {
                            discarded.announceDiscard();
                            store.resignElection();
                        });
                    });
        }

        @Override
        public void handleDeposed() {
            stopElectedCoordinator();
        }

        @Override
        public String getNodeId() {
            return settings.nodeId();
        }

        @Override
        public String getCandidateId() {
            return new ElectionCandidate(settings.nodeId(), environment.getMaxFormatLevel(), store.getOwnAddress())
                    .formatName();
        }

        @Override
        public void handleCandidates(List<String> newCandidateIds) {
            candidates =
                    newCandidateIds.stream().map(ElectionCandidate::parseName).toList();
            if (elected != null) {
                elected.handleCandidateChange();
            }
        }

        @Override
        public void handleFormatEntry(byte[] value) {
            checkFormatLevel(value);
        }

        private int checkFormatLevel(byte @Nullable [] formatEntry) {
            int formatLevel = StoredMetadata.decodeFormatLevel(formatEntry);
            FormatLevels.checkSupported("the cluster", formatLevel, environment.getMaxFormatLevel());
            return formatLevel;
        }
    }
}
