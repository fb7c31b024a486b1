package io.shardgate.coordinator.backup;

import io.shardgate.backup.ShardChains;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.coordinator.state.Group;
import io.shardgate.core.message.BackupMessage.GroupCut;
import io.shardgate.core.message.BackupMessage.LogContent;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.message.BackupMessage.UploadedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rounds of the backup under one coordinator and one version of the settings. A round takes a cut, has each group upload its
 * log up to there, and writes a point. The members may discard their log only after that.
 */
final class BackupRun {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupRun.class);

    private final BackupContext context;
    private final PointCatalog catalog;
    private final ShardChains chains;
    private final CheckpointScheduler checkpoints;
    private final Map<Integer, Long> uploadedIndexes = new TreeMap<>();

    /** The last round whose point has every write that the group had committed at its cut. */
    private final Map<Integer, Long> archivedRoundNumbers = new TreeMap<>();

    /** The last round whose point has every write of every shard, and thus of the absent groups too. */
    private long completeRoundNumber;

    private Map<Integer, Long> archivedIndexes;
    private long roundNumber;
    private long roundStartMillis;
    private boolean isRoundRunning;
    private boolean isNextRoundDue;
    private String problem = "";

    /** The uploads of one cut. */
    private final class Round {
        final ClusterCut cut;
        final List<SegmentName> uploadedSegments = new ArrayList<>();
        int runningUploadCount;
        String failure = "";

        Round(ClusterCut cut) {
            this.cut = cut;
        }

        void startUploads() {
            String obstacle = cut.groups().isEmpty() ? describeCutProblem() : catalog.findForeignWrites(cut);
            if (!obstacle.isEmpty()) {
                catalog.recordConflict(cut, () -> endRound(obstacle));
                return;
            }
            boolean isFirstRound = uploadedIndexes.isEmpty();
            cut.groups().forEach((groupId, groupCut) -> {
                Group group = context.state.getGroups().get(groupId);
                long firstIndex = uploadedIndexes.getOrDefault(groupId, 0L) + 1;
                if (group == null || isFirstRound || firstIndex > groupCut.commitIndex()) {
                    uploadedIndexes.put(groupId, groupCut.commitIndex());
                } else {
                    runningUploadCount++;
                    new GroupUpload(
                                    context,
                                    group,
                                    groupCut.term(),
                                    new LogContent(firstIndex, groupCut.commitIndex()),
                                    reply -> handleUploadEnd(groupId, groupCut, reply))
                            .startUpload();
                }
            });
            writePointIfUploaded();
        }

        void handleUploadEnd(int groupId, GroupCut groupCut, UploadReply reply) {
            if (reply.state() == UploadState.FAILED) {
                failure = reply.problem();
            } else {
                uploadedIndexes.put(groupId, groupCut.commitIndex());
                for (UploadedRange range : reply.ranges()) {
                    chains.addRange(range);
                    uploadedSegments.add(
                            new SegmentName(range.shardId(), range.previousSequence(), range.lastSequence()));
                }
            }
            if (reply.state() == UploadState.LOG_MISSING) {
                LOGGER.warn("the backup of groupId={} continues from new checkpoints: {}", groupId, reply.problem());
            }
            runningUploadCount--;
            writePointIfUploaded();
        }

        void writePointIfUploaded() {
            if (runningUploadCount > 0) {
                return;
            }
            chains.setShards(cut.shardIds());
            cut.listShards().forEach(shard -> chains.advanceChain(shard, cut.isComplete() && failure.isEmpty()));
            cut.listNewDifferences(catalog.listKnownDifferences()).forEach(chains::applyDifference);
            checkpoints.recordCut(cut);
            uploadedIndexes.keySet().removeIf(context.state::isRemoved);
            List<ShardChain> shards = chains.listChains();
            Map<Integer, Long> indexes = new TreeMap<>(uploadedIndexes);
            chains.setPublished(false);
            catalog.writePoint(
                    cut,
                    chooseKind(shards),
                    shards,
                    uploadedSegments,
                    indexes,
                    () -> {
                        chains.setPublished(true);
                        archivedIndexes = indexes;
                        cut.groups().forEach((groupId, groupCut) -> {
                            if (getArchivedIndex(groupId) == groupCut.commitIndex()) {
                                archivedRoundNumbers.put(groupId, roundNumber);
                            }
                        });
                        if (cut.isCoveredBy(shards)) {
                            completeRoundNumber = roundNumber;
                        }
                        checkpoints.handleRoundEnd();
                        endRound(failure.isEmpty() ? describeCutProblem() : failure);
                    },
                    BackupRun.this::endRound);
        }

        PointName.Kind chooseKind(List<ShardChain> shards) {
            if (shards.stream().anyMatch(chain -> chain.checkpoint() == null)
                    || !shards.stream()
                            .map(ShardChain::shardId)
                            .collect(Collectors.toSet())
                            .equals(cut.shardIds())) {
                return PointName.Kind.INCOMPLETE;
            }
            return cut.isConsistent()
                            && failure.isEmpty()
                            && shards.stream().noneMatch(ShardChain::hasSuspectCheckpoint)
                    ? PointName.Kind.CONSISTENT
                    : PointName.Kind.INCONSISTENT;
        }

        String describeCutProblem() {
            if (cut.isConsistent()) {
                return "";
            } else if (cut.isComplete() && cut.isTimeDisputed()) {
                return "no group has two members whose clocks agree, so the time of a restore point is unknown";
            }
            return cut.isComplete()
                    ? "the primaries do not all answer within the limit of a hold"
                    : "some group or shard has no serving primary";
        }
    }

    /** Continues the newest point of {@code catalog}, unless the backup was stopped after it. */
    BackupRun(BackupContext context, PointCatalog catalog) {
        this.context = context;
        this.catalog = catalog;
        Optional<RestorePoint> lastPoint = catalog.findContinuedPoint();
        lastPoint.ifPresent(
                point -> point.groups().forEach(log -> uploadedIndexes.put(log.groupId(), log.lastIndex())));
        this.archivedIndexes = Map.copyOf(uploadedIndexes);
        this.chains = new ShardChains(catalog.listContinuedChains());
        this.checkpoints = new CheckpointScheduler(context, chains, this::startRound);
    }

    long getArchivedIndex(int groupId) {
        return archivedIndexes.getOrDefault(groupId, 0L);
    }

    long getArchivedRoundNumber(int groupId) {
        return Math.max(completeRoundNumber, archivedRoundNumbers.getOrDefault(groupId, 0L));
    }

    /** Starts a round like {@link #startRound}, and returns its number. */
    long requestRound() {
        long nextNumber = roundNumber + 1;
        startRound();
        return nextNumber;
    }

    int countMissingCheckpoints() {
        return checkpoints.countMissingCheckpoints();
    }

    /** Returns the failure of the last round or checkpoint, or an empty string. */
    String findProblem() {
        return problem.isEmpty() ? checkpoints.findProblem() : problem;
    }

    /** Starts a round now, or directly after the running one. */
    void startRound() {
        isNextRoundDue = isRoundRunning;
        if (!isRoundRunning) {
            isRoundRunning = true;
            roundNumber++;
            roundStartMillis = context.getMillis();
            new CutCollector(context, cut -> new Round(cut).startUploads()).startAttempt();
        }
    }

    private void endRound(String newProblem) {
        if (problem.isEmpty() && !newProblem.isEmpty()) {
            LOGGER.warn("the backup has missed a restore point: {}", newProblem);
        }
        problem = newProblem;
        isRoundRunning = false;
        long endedRoundNumber = roundNumber;
        context.scheduleTask(
                isNextRoundDue ? 0 : roundStartMillis + context.settings.intervalMillis() - context.getMillis(), () -> {
                    if (roundNumber == endedRoundNumber) {
                        startRound();
                    }
                });
    }
}
