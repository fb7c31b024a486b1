package io.shardgate.coordinator.backup;

import io.shardgate.coordinator.metadata.RestoreRecord;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.BackupMessage.DownloadReply;
import io.shardgate.core.message.BackupMessage.DownloadRequest;
import io.shardgate.core.runtime.ByteSizes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has every member of a restored cluster build its stores, and allows the first terms only once all of them have. */
final class RestoreDownloads {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDownloads.class);
    private static final long POLL_INTERVAL_MILLIS = 250;

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<Long, DownloadReply> repliesByIncarnation = new HashMap<>();

    RestoreDownloads(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    void pollMembers() {
        RestoreRecord restore = state.restore.findRecord();
        if (restore == null || restore.isDownloaded()) {
            return;
        }
        boolean isComplete = true;
        for (Group group : state.getGroups().values()) {
            DownloadRequest request = new DownloadRequest(
                    restore.clusterId(), restore.source(), restore.clockSequence(), List.copyOf(group.getShardIds()));
            group.listNodes(Node::isActive).forEach(member -> member.sendMessage(request));
            List<DownloadReply> finalReplies = streamReplies(group)
                    .filter(reply -> reply.shards().size() == request.shardIds().size())
                    .toList();
            if (finalReplies.size() == group.listMemberIds().size()) {
                state.restore.saveGroup(group, finalReplies.getFirst().shards());
            } else {
                // Only old metadata has a created group here.
                isComplete &= group.isCreated();
            }
        }
        if (isComplete) {
            LOGGER.info("every member has restored {}", restore.source());
            state.restore.saveRecord(restore.withCompleteDownload());
        }
        context.scheduleTask(POLL_INTERVAL_MILLIS, this::pollMembers);
    }

    void handleReply(DownloadReply reply) {
        if (reply.clusterId() == state.getClusterId()) {
            repliesByIncarnation.put(reply.incarnation(), reply);
        }
    }

    String describeProgress() {
        List<DownloadReply> replies =
                state.getGroups().values().stream().flatMap(this::streamReplies).toList();
        int storeCount = state.getGroups().values().stream()
                .mapToInt(group ->
                        group.getShardIds().size() * group.listMemberIds().size())
                .sum();
        return "restored "
                + replies.stream().mapToInt(reply -> reply.shards().size()).sum() + " of " + storeCount + " stores, "
                + ByteSizes.formatSize(
                        replies.stream().mapToLong(DownloadReply::byteCount).sum());
    }

    /** Returns why some member makes no progress. */
    Optional<String> findProblem() {
        for (Group group : state.getGroups().values()) {
            for (String nodeId : group.listMemberIds()) {
                Node member = state.getNodes().get(nodeId);
                String problem = member == null || !member.isRunning()
                        ? "it sends no heartbeats; start or replace it"
                        : findReply(member).map(DownloadReply::problem).orElse(member.getRefusalReason());
                if (!problem.isEmpty()) {
                    return Optional.of(nodeId + ": " + problem);
                }
            }
        }
        return Optional.empty();
    }

    private Stream<DownloadReply> streamReplies(Group group) {
        return group.listNodes(Node::isActive).stream().flatMap(member -> findReply(member).stream());
    }

    private Optional<DownloadReply> findReply(Node member) {
        return Optional.ofNullable(
                repliesByIncarnation.get(member.getHeartbeat().incarnation()));
    }
}
