package io.shardgate.simulator.check;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.ArchiveReplay;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Checks that each point in the archive restores the rows that the stores had, and that a consistent one keeps P8. */
public final class RestorePointChecker implements NetworkObserver {
    private record WriteId(int shardId, long sequence) {}

    private record ChainId(PointName point, int shardId) {}

    private final SimulatedCluster cluster;
    private final ShardChecker shards;
    private final Map<Integer, Long> shownSequences = new TreeMap<>();

    /** The highest sequence of each shard in any reply before the write was first replicated. */
    private final Map<WriteId, Map<Integer, Long>> dependencies = new HashMap<>();

    private final Map<ChainId, Long> restoredDigests = new HashMap<>();

    /** The mark of each upload of a checkpoint that a second member must confirm. */
    private final Map<Long, Long> markIdsByUploadId = new HashMap<>();

    /** For each mark, the members that had an altered store when they completed their part. */
    private final Map<Long, Set<Host>> alteredHostsByMarkId = new HashMap<>();

    private long consistentPointCount;

    public RestorePointChecker(SimulatedCluster cluster, ShardChecker shards) {
        this.cluster = cluster;
        this.shards = shards;
        cluster.getNetwork().addObserver(this);
        cluster.getArchive().addPutListener(name -> {
            if (name.contains("/points/")) {
                checkPoints(point -> name.endsWith(point.formatName()), true);
            }
        });
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof UploadRequest request
                && request.content() instanceof CheckpointContent content
                && content.markId() != 0) {
            markIdsByUploadId.put(request.uploadId(), content.markId());
        } else if (envelope.message() instanceof UploadReply reply
                && reply.state() == UploadState.COMPLETED
                && markIdsByUploadId.containsKey(reply.uploadId())
                && envelope.sender() instanceof StorageHost host
                && !host.getImage().listAlteredStores().isEmpty()) {
            alteredHostsByMarkId
                    .computeIfAbsent(markIdsByUploadId.get(reply.uploadId()), _ -> new HashSet<>())
                    .add(host);
        } else if (envelope.message() instanceof Append append) {
            for (LogEntry entry : append.entries()) {
                if (ShardWrite.isWrite(entry.payload())) {
                    WriteId write = new WriteId(
                            ShardWrite.readShardId(entry.payload()), ShardWrite.readSequence(entry.payload()));
                    shownSequences.putIfAbsent(write.shardId(), 0L);
                    shownSequences.replaceAll((shardId, _) -> shards.getShownSequence(shardId));
                    dependencies.computeIfAbsent(write, _ -> Map.copyOf(shownSequences));
                }
            }
        }
    }

    public long getConsistentPointCount() {
        return consistentPointCount;
    }

    /** Checks that later uploads and deletions have changed none of the remaining points. */
    public void checkRemainingPoints() {
        checkPoints(_ -> true, false);
    }

    private void checkPoints(Predicate<PointName> filter, boolean isNew) {
        try {
            for (long clusterId : ClusterArchive.listClusterIds(cluster.getArchive())) {
                ClusterArchive archive = new ClusterArchive(cluster.getArchive(), clusterId);
                for (PointName name : archive.listPoints()) {
                    if (name.kind() != PointName.Kind.INCOMPLETE && filter.test(name)) {
                        checkPoint(archive, name, isNew);
                    }
                }
            }
        } catch (IOException e) {
            throw new InvariantViolation("RestorablePoint", String.valueOf(e.getMessage()), e);
        }
    }

    private void checkPoint(ClusterArchive archive, PointName name, boolean isNew) throws IOException {
        List<ShardChain> chains = archive.readPoint(name).shards();
        for (ShardChain chain : chains) {
            NavigableMap<Long, Long> digests = ArchiveReplay.computeDigests(new ChainReader(archive, chain));
            Long digest = digests.lastEntry().getValue();
            boolean isEqual = isNew
                    ? digests.entrySet().stream()
                            .allMatch(state -> matchesStores(chain, state.getKey(), state.getValue()))
                    : digest.equals(restoredDigests.get(new ChainId(name, chain.shardId())));
            if (!isEqual) {
                throw new InvariantViolation(
                        "RestoredRows", name + " restores other rows than the stores had: " + chain);
            }
            restoredDigests.put(new ChainId(name, chain.shardId()), digest);
            checkConfirmation(name, new ChainReader(archive, chain));
        }
        if (isNew) {
            cluster.getContext().recordEvent("backup.point." + name.kind(), name.formatName());
            if (name.isConsistent()) {
                consistentPointCount++;
                chains.forEach(chain -> checkDependencies(name, chain, chains));
            }
        }
    }

    private void checkConfirmation(PointName name, ChainReader reader) throws IOException {
        Long markId = markIdsByUploadId.get(reader.getCheckpointName().checkpointId());
        if (markId != null
                && alteredHostsByMarkId.getOrDefault(markId, Set.of()).size() == 1
                && ArchiveReplay.hasAlteredCheckpoint(reader)) {
            throw new InvariantViolation(
                    "ConfirmedCheckpoint", name + " has the rows of a single altered store: " + reader.chain());
        }
    }

    private boolean matchesStores(ShardChain chain, long sequence, Long digest) {
        return digest.equals(Objects.requireNonNullElse(shards.findDigest(chain.shardId(), sequence), digest));
    }

    private void checkDependencies(PointName name, ShardChain chain, List<ShardChain> chains) {
        Map<Integer, Long> requiredSequences =
                dependencies.getOrDefault(new WriteId(chain.shardId(), chain.sequence()), Map.of());
        for (ShardChain other : chains) {
            if (ShardIds.streamPath(other.shardId())
                    .anyMatch(shardId -> other.sequence() < requiredSequences.getOrDefault(shardId, 0L))) {
                throw new InvariantViolation(
                        "ConsistentRestorePoint",
                        name + " has " + chain + ", whose last write followed sequences="
                                + new TreeMap<>(requiredSequences) + ", and " + other);
            }
        }
    }
}
