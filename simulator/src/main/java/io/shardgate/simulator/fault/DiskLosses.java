package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The faults that lose durable state, kept within the design's limits: a group has at most one member that lost its
 * disk undetectably and is not verified again, and no old disk returns during or after a rollback of the coordinator's metadata.
 */
final class DiskLosses implements NetworkObserver {
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final ActiveFaults activeFaults;
    private final BlockedGroups blockedGroups;
    private final DisputedShards disputedShards;
    /** A new member is blank, and therefore counts as one that lost its disk. */
    private final Set<String> recoveringNodeIds = new HashSet<>();

    /** The recovering nodes of which no earlier disk or process can return. */
    private final Set<String> erasedNodeIds = new HashSet<>();

    /** The recovering nodes that lost nothing, because their disk is only unmounted. */
    private final Set<String> unmountedNodeIds = new HashSet<>();

    /** A node ID occurs once for each fault that can still change the node's disk or process. */
    private final List<String> suspendedNodeIds = new ArrayList<>();

    private final Map<String, DiskImage> replacementImagesByNodeId = new HashMap<>();
    private final Map<String, DiskImage> verifiedImagesByNodeId = new HashMap<>();
    private final Map<String, Host> lastGrantedHostsByNodeId = new HashMap<>();
    private final Set<StorageHost> replacedHosts = new HashSet<>();
    private final Map<String, List<DiskImage>> oldImagesByNodeId = new HashMap<>();
    private final List<Map<String, byte[]>> oldMetadata = new ArrayList<>();
    private final Map<DiskImage, DiskImage> lastCopiesByImage = new HashMap<>();
    private final Set<Host> outdatedHosts = new HashSet<>();
    private boolean isMetadataRolledBack;

    /** The hosts that stay down until their spare has joined. */
    private final Map<String, StorageHost> lostHostsBySpareId = new HashMap<>();

    DiskLosses(
            SimulatedCluster cluster,
            ActiveFaults activeFaults,
            BlockedGroups blockedGroups,
            DisputedShards disputedShards) {
        this.disputedShards = disputedShards;
        this.blockedGroups = blockedGroups;
        this.cluster = cluster;
        this.random = cluster.getContext().random();
        this.activeFaults = activeFaults;
        if (random.nextBoolean()) {
            cluster.dropCommitReports();
        }
        cluster.getMetadata().setExternal(random.nextBoolean());
        cluster.listStorageHosts().forEach(host -> recoveringNodeIds.add(host.getNodeId()));
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.sender() instanceof StorageHost host
                && outdatedHosts.contains(host)
                && envelope.message() instanceof ReplicationMessage) {
            // A follower is verified directly after the acknowledgement that it sends.
            cluster.getContext().scheduler().scheduleAction(0, () -> {
                if (host.isRunning() && host.getStatus().isLogVerified()) {
                    outdatedHosts.remove(host);
                }
            });
        }
        if (envelope.message() instanceof JoinGrant) {
            lastGrantedHostsByNodeId.put(envelope.receiver().getNodeId(), envelope.receiver());
            restartLostHost(envelope.receiver().getNodeId());
        } else if (envelope.message() instanceof JoinRefusal refusal
                && envelope.receiver() instanceof StorageHost host) {
            cluster.getContext().scheduler().scheduleAction(0, () -> followAdvice(host, refusal));
        } else if (envelope.message() instanceof Heartbeat heartbeat
                && heartbeat.isVerified()
                && !heartbeat.isBlank()
                && envelope.sender() instanceof StorageHost host
                && host.equals(lastGrantedHostsByNodeId.get(host.getNodeId()))
                && !suspendedNodeIds.contains(host.getNodeId())
                && cluster.getGroupHosts(host.getGroupId()).contains(host)
                && !host.isCorrupt()) {
            replacementImagesByNodeId.remove(host.getNodeId());
            verifiedImagesByNodeId.put(host.getNodeId(), host.getImage());
            unmountedNodeIds.remove(host.getNodeId());
            erasedNodeIds.remove(host.getNodeId());
            recoveringNodeIds.remove(host.getNodeId());
        }
    }

    /**
     * A former disk is refused once its replacement is listed. The operator then mounts the replacement again if it still
     * exists, and otherwise a new one, as the refusal advises.
     */
    private void followAdvice(StorageHost host, JoinRefusal refusal) {
        if (!refusal.reason().contains("was replaced by")
                || !host.isRunning()
                || !cluster.getGroupHosts(host.getGroupId()).contains(host)
                || host.getStatus().incarnation() != refusal.incarnation()) {
            return;
        }
        if (!recoveringNodeIds.contains(host.getNodeId())
                && !replacedHosts.contains(host)
                && host.getImage().equals(verifiedImagesByNodeId.get(host.getNodeId()))) {
            throw new InvariantViolation("CurrentDiskIsAdmitted", host + " has lost no disk, but got " + refusal);
        }
        DiskImage replacement = replacementImagesByNodeId.remove(host.getNodeId());
        cluster.getContext()
                .recordEvent(replacement != null ? "operator.mountReplacement" : "operator.emptyReplacedDisk", host);
        host.replaceImage(replacement != null ? replacement : new DiskImage());
        host.startProcess();
    }

    void saveDiskImage(StorageHost host) {
        getOldImages(host).add(host.getImage().createCopy());
        lastCopiesByImage.put(host.getImage(), getOldImages(host).getLast());
    }

    /** Call it only after the cluster is initialized. */
    void saveMetadata() {
        oldMetadata.add(cluster.getMetadata().copyContents());
    }

    boolean restoreEmptyDisk(StorageHost host) {
        boolean isAllowed = reserveErasure(host);
        if (isAllowed) {
            host.replaceImage(new DiskImage());
        }
        return isAllowed;
    }

    boolean restoreOldDisk(StorageHost host) {
        DiskImage image = chooseOldImage(host);
        return image != null && replaceImage(host, image);
    }

    /** Needs records that no power loss erases. */
    boolean restoreSeveralOldDisks(StorageHost host) {
        List<StorageHost> members = new ArrayList<>(cluster.getGroupHosts(host.getGroupId()));
        boolean isAllowed = cluster.getRecordLifetime() == RecordLifetime.PERMANENT
                && !isMetadataRolledBack
                && members.size() == 3
                && members.stream().allMatch(member -> canLoseDisk(member) && hasIntactCopy(member.getImage()));
        if (isAllowed) {
            if (random.nextBoolean(0.7)) {
                members.remove(random.chooseElement(members));
            }
            members.forEach(this::mountLastCopy);
        }
        return isAllowed;
    }

    private boolean hasIntactCopy(DiskImage image) {
        DiskImage copy = lastCopiesByImage.get(image);
        return copy != null
                && copy.listDamagedShardIds().isEmpty()
                && copy.listAlteredStores().isEmpty();
    }

    /** The operator later mounts the current disk again, unless the log of the copy has been verified. */
    private void mountLastCopy(StorageHost host) {
        recoveringNodeIds.add(host.getNodeId());
        Fault suspension = suspendRecovery(host);
        DiskImage currentImage = host.getImage();
        outdatedHosts.add(host);
        host.replaceImage(requireNonNull(lastCopiesByImage.get(currentImage)).createCopy());
        host.startProcess();
        activeFaults.scheduleEnd(() -> {
            if (outdatedHosts.remove(host)) {
                host.replaceImage(currentImage);
            }
            suspension.endFault();
        });
    }

    @Nullable
    DiskImage chooseOldImage(StorageHost host) {
        List<DiskImage> images = getOldImages(host);
        return images.isEmpty() ? null : chooseMostlyRecent(images).createCopy();
    }

    /** Any number of a group's members may be blank in this way at once. */
    boolean unmountDisk(StorageHost host) {
        boolean isAllowed = !isMetadataRolledBack
                && !replacedHosts.contains(host)
                && !recoveringNodeIds.contains(host.getNodeId())
                && listOtherRecoveringNodeIds(host).allMatch(unmountedNodeIds::contains);
        if (isAllowed) {
            recoveringNodeIds.add(host.getNodeId());
            unmountedNodeIds.add(host.getNodeId());
            Fault suspension = suspendRecovery(host);
            DiskImage formerImage = host.getImage();
            host.replaceImage(new DiskImage());
            host.startProcess();
            activeFaults.scheduleEnd(() -> {
                replacementImagesByNodeId.put(host.getNodeId(), host.getImage());
                host.replaceImage(formerImage);
                suspension.endFault();
            });
        }
        return isAllowed;
    }

    /** Until the fault ends, the node of {@code host} counts as recovering even if it is verified, and loses no disk. */
    Fault suspendRecovery(StorageHost host) {
        suspendedNodeIds.add(host.getNodeId());
        return () -> suspendedNodeIds.remove(host.getNodeId());
    }

    boolean corruptDisk(StorageHost host) {
        if (!reserveErasure(host)) {
            return false;
        }
        host.setCorrupt(true);
        activeFaults.scheduleEnd(() -> host.setCorrupt(false));
        return true;
    }

    /** The old member may be stopped or running, and returns in either case. */
    boolean replaceMember(StorageHost oldHost) {
        if (isMetadataRolledBack
                || replacedHosts.contains(oldHost)
                || !canLoseDisk(oldHost)
                || !lostHostsBySpareId.isEmpty()) {
            return false;
        }
        StorageHost newHost = cluster.addStorageHost(oldHost.getGroupId());
        recoveringNodeIds.add(newHost.getNodeId());
        activeFaults.superviseHost(newHost);
        newHost.setLocation(oldHost.getLocation());
        newHost.startProcess();
        if (cluster.getSettings().usesSpares()) {
            replacedHosts.add(oldHost);
            lostHostsBySpareId.put(newHost.getNodeId(), oldHost);
            activeFaults.retireHost(oldHost);
            oldHost.cutPower();
            scheduleLostHostCheck(oldHost, newHost);
            return true;
        }
        if (random.nextBoolean(0.7)) {
            oldHost.cutPower();
        }
        replacedHosts.add(oldHost);
        AdminCommand command = new AdminCommand.ReplaceNode(oldHost.getNodeId(), newHost.getNodeId(), false);
        cluster.getAdmin().sendCommand(command, 120 * SECOND, result -> {
            cluster.getAdmin().recordResult(command, result);
            if (result instanceof AdminResult.Done) {
                recoveringNodeIds.remove(oldHost.getNodeId());
            }
        });
        return true;
    }

    private void scheduleLostHostCheck(StorageHost lostHost, StorageHost spare) {
        cluster.getContext().scheduler().scheduleAction(20 * SECOND, () -> {
            // No spare replaces a member during a dispute.
            if (blockedGroups.isBlockedWithout(lostHost)
                    || blockedGroups.isUnconfirmedWithout(lostHost)
                    || disputedShards.hasOpenDispute(lostHost.getGroupId())) {
                restartLostHost(spare.getNodeId());
            }
        });
    }

    private void restartLostHost(String spareId) {
        StorageHost oldHost = lostHostsBySpareId.remove(spareId);
        if (oldHost != null) {
            activeFaults.superviseHost(oldHost);
            activeFaults.scheduleEnd(oldHost::startProcess);
        }
    }

    boolean rollBackMetadata() {
        if (oldMetadata.isEmpty() || !erasedNodeIds.containsAll(recoveringNodeIds)) {
            return false;
        }
        isMetadataRolledBack = true;
        if (random.nextBoolean()) {
            cluster.getCoordinators().forEach(Host::cutPower);
        }
        cluster.getMetadata()
                .restoreContentsThrough(
                        random.chooseElement(cluster.getCoordinators()), chooseMostlyRecent(oldMetadata));
        blockedGroups.recordMetadataRollback();
        return true;
    }

    private boolean replaceImage(StorageHost host, DiskImage image) {
        boolean isAllowed = reserveLoss(host);
        if (isAllowed) {
            host.replaceImage(image);
        }
        return isAllowed;
    }

    /** Reserves a loss after which the node may run on an old disk, or beside its former process. */
    boolean reserveLoss(StorageHost host) {
        boolean isAllowed = !isMetadataRolledBack && markRecovering(host);
        if (isAllowed) {
            erasedNodeIds.remove(host.getNodeId());
        }
        return isAllowed;
    }

    private boolean reserveErasure(StorageHost host) {
        boolean wasRecovering = recoveringNodeIds.contains(host.getNodeId());
        boolean isAllowed = markRecovering(host);
        if (isAllowed && !wasRecovering) {
            erasedNodeIds.add(host.getNodeId());
        }
        return isAllowed;
    }

    private boolean markRecovering(StorageHost host) {
        boolean isAllowed = canLoseDisk(host) && !replacedHosts.contains(host);
        if (isAllowed) {
            recoveringNodeIds.add(host.getNodeId());
        }
        return isAllowed;
    }

    /** For its shard, a damaged store counts as a lost disk. */
    boolean canDamageStore(StorageHost host) {
        return listOtherRecoveringNodeIds(host).findAny().isEmpty();
    }

    private boolean canLoseDisk(StorageHost host) {
        return StoreFaults.listDamagedShardIdsOfPeers(cluster, host).isEmpty()
                && !suspendedNodeIds.contains(host.getNodeId())
                && !unmountedNodeIds.contains(host.getNodeId())
                && listOtherRecoveringNodeIds(host).findAny().isEmpty();
    }

    private Stream<String> listOtherRecoveringNodeIds(StorageHost host) {
        return cluster.getGroupHosts(host.getGroupId()).stream()
                .map(Host::getNodeId)
                .filter(nodeId -> !nodeId.equals(host.getNodeId()) && recoveringNodeIds.contains(nodeId));
    }

    private <T> T chooseMostlyRecent(List<T> versions) {
        return versions.get(versions.size() - (int) random.nextLogUniform(1, versions.size()));
    }

    private List<DiskImage> getOldImages(StorageHost host) {
        return oldImagesByNodeId.computeIfAbsent(host.getNodeId(), _ -> new ArrayList<>());
    }
}
