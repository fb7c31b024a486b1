package io.shardgate.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.Retention;
import io.shardgate.backup.ShardChains;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.coordinator.state.Group;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.GroupCut;
import io.shardgate.core.message.BackupMessage.ShardCut;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.message.BackupMessage.UploadedRange;
import io.shardgate.protocol.ShardIds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs at most one checkpoint upload in each group, first for the shards that have none or a suspect one. */
final class CheckpointScheduler {
    /** The uploads for the erasures of one shard take at most this fraction of the time, like the purges of its store. */
    private static final int ERASURE_DUTY_DIVISOR = 10;

    private final BackupContext context;
    private final ShardChains chains;
    private final Runnable completionListener;
    private final Map<Integer, Integer> runningShardIdsByGroupId = new HashMap<>();

    /** These shards wait for the next round, so that they delay no other. */
    private final Set<Integer> failedShardIds = new HashSet<>();

    private final NavigableMap<Integer, String> problemsByShardId = new TreeMap<>();
    private final Map<Integer, GroupCut> lastCutsByGroupId = new HashMap<>();

    /** {@code completionListener} runs when the last missing checkpoint is uploaded. */
    CheckpointScheduler(BackupContext context, ShardChains chains, Runnable completionListener) {
        this.context = context;
        this.chains = chains;
        this.completionListener = completionListener;
    }

    /** Takes a cut whose differences the chains reflect. */
    void recordCut(ClusterCut cut) {
        lastCutsByGroupId.putAll(cut.groups());
        lastCutsByGroupId.keySet().removeIf(context.state::isRemoved);
    }

    void handleRoundEnd() {
        failedShardIds.clear();
        // No later upload clears the problem of a shard that was split.
        problemsByShardId.keySet().removeIf(shardId -> chains.findChain(shardId) == null);
        context.state.getGroups().values().forEach(this::startNextUpload);
    }

    /** A new child has no chain until the next round ends, and then continues that of its ancestor. */
    int countMissingCheckpoints() {
        return (int) context.state.getShards().stream()
                .filter(shard -> ShardIds.streamPath(shard.id).allMatch(this::isMissing))
                .count();
    }

    /** Returns why some shard's last upload has failed, or an empty string. */
    String findProblem() {
        return problemsByShardId.isEmpty() ? "" : problemsByShardId.firstEntry().getValue();
    }

    private boolean isMissing(int shardId) {
        ShardChain chain = chains.findChain(shardId);
        return chain == null || (needsCheckpoint(chain) && !chains.hasPendingCheckpoint(shardId));
    }

    private static boolean needsCheckpoint(ShardChain chain) {
        return chain.checkpoint() == null || chain.hasSuspectCheckpoint();
    }

    private void startNextUpload(Group group) {
        GroupCut cut = lastCutsByGroupId.get(group.id);
        if (runningShardIdsByGroupId.containsKey(group.id)
                || !group.isServing()
                || cut == null
                || cut.term() != group.getAllocatedTerm()) {
            return;
        }
        // The uploader waits for this log index, which another group's log, or another term's, may never reach.
        Map<Integer, Long> differenceIndexes =
                cut.shards().stream().collect(Collectors.toMap(ShardCut::shardId, ShardCut::differenceIndex));
        group.getShardIds().stream()
                .filter(shardId -> !failedShardIds.contains(shardId) && !chains.hasPendingCheckpoint(shardId))
                .filter(differenceIndexes::containsKey)
                .flatMap(shardId -> Stream.ofNullable(chains.findChain(shardId)))
                .filter(chain -> isDue(chain) && !runningShardIdsByGroupId.containsValue(chain.shardId()))
                .min(Comparator.comparingLong(chain -> needsCheckpoint(chain)
                        ? 0
                        : requireNonNull(chain.checkpoint()).timeMillis()))
                .ifPresent(chain -> {
                    runningShardIdsByGroupId.put(group.id, chain.shardId());
                    long differenceIndex = requireNonNull(differenceIndexes.get(chain.shardId()));
                    new GroupUpload(
                                    context,
                                    group,
                                    group.getAllocatedTerm(),
                                    new CheckpointContent(chain.shardId(), chain.sequence(), differenceIndex),
                                    reply -> handleEnd(group, chain.shardId(), differenceIndex, reply))
                            .startUpload();
                });
    }

    private boolean isDue(ShardChain chain) {
        if (needsCheckpoint(chain)) {
            return true;
        }
        ArchivedCheckpoint checkpoint = requireNonNull(chain.checkpoint());
        long ageMillis = Math.abs(context.coordinator.getWallClockMillis() - checkpoint.timeMillis());
        long uploadMillis = checkpoint.byteCount() * 1_000 / context.settings.checkpointBytesPerSecond();
        if (chain.erasureSequence() > chain.firstSequence() && ageMillis >= ERASURE_DUTY_DIVISOR * uploadMillis) {
            return true;
        }
        boolean hasMinAge = ageMillis > Retention.computeMinCheckpointAgeMillis(context.settings.intervalMillis());
        boolean hasMaxAge = ageMillis > Retention.computeMaxCheckpointAgeMillis(context.settings.retentionMillis());
        // A bucket's lifecycle rule deletes by age, also the checkpoint of a shard without writes.
        return chain.sequence() > chain.firstSequence()
                ? hasMaxAge || (hasMinAge && chain.segmentBytes() > checkpoint.byteCount())
                : hasMaxAge && hasMinAge;
    }

    private void handleEnd(Group group, int shardId, long differenceIndex, UploadReply reply) {
        runningShardIdsByGroupId.remove(group.id);
        boolean wasMissing = isMissing(shardId);
        if (reply.state() == UploadState.COMPLETED) {
            UploadedRange range = reply.ranges().getFirst();
            problemsByShardId.remove(shardId);
            chains.addCheckpoint(
                    shardId,
                    range.lastSequence(),
                    new ArchivedCheckpoint(
                            reply.uploadId(),
                            range.byteCount(),
                            context.coordinator.getWallClockMillis(),
                            0,
                            differenceIndex,
                            false));
        } else {
            failedShardIds.add(shardId);
            problemsByShardId.put(shardId, reply.problem());
        }
        startNextUpload(group);
        if (wasMissing && countMissingCheckpoints() == 0) {
            completionListener.run();
        }
    }
}
