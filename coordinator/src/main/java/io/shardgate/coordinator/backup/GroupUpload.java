package io.shardgate.coordinator.backup;

import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.UploadContent;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Has one member of a group after another try an upload, the least busy first, until one completes it. */
final class GroupUpload {
    private final BackupContext context;
    private final Group group;
    private final long term;
    private final UploadContent content;
    private final Consumer<UploadReply> callback;
    private final List<Node> members;
    private int attemptCount;
    private UploadReply outcome;
    private boolean isLogMissing = true;

    /** {@code callback} receives {@code LOG_MISSING} only if every member that was asked lacks the entries. */
    GroupUpload(BackupContext context, Group group, long term, UploadContent content, Consumer<UploadReply> callback) {
        this.context = context;
        this.group = group;
        this.term = term;
        this.content = content;
        this.callback = callback;
        this.outcome =
                MemberUpload.createFailure(UploadState.FAILED, "groupId=" + group.id + " has too few verified members");
        this.members = group
                .listNodes(node -> node.isActive() && node.getHeartbeat().isLogVerified())
                .stream()
                .sorted(Comparator.comparing(Node::isLagging).thenComparingInt(this::rankRole))
                .toList();
    }

    void startUpload() {
        boolean needsConfirmation = content instanceof CheckpointContent
                && context.coordinator.writer.getFormatLevel() >= FormatLevels.CONFIRMED_CHECKPOINTS;
        if (attemptCount == members.size() || (needsConfirmation && members.size() < 2)) {
            context.scheduleTask(0, () -> callback.accept(outcome));
            return;
        }
        Node member = members.get(attemptCount++);
        if (needsConfirmation && content instanceof CheckpointContent checkpoint) {
            // Of three members, each pair gets its turn.
            Node confirmer = members.get(attemptCount % members.size());
            new ConfirmedUpload(context, group, term, checkpoint, member, confirmer, this::handleReply).startUpload();
        } else {
            new MemberUpload(context, member, term, content, this::handleReply).pollMember();
        }
    }

    private void handleReply(UploadReply reply) {
        if (reply.state() == UploadState.COMPLETED) {
            callback.accept(reply);
        } else if (reply.state() != UploadState.RUNNING) {
            if (isLogMissing || reply.state() == UploadState.FAILED) {
                isLogMissing = reply.state() == UploadState.LOG_MISSING;
                outcome = reply;
            }
            startUpload();
        }
    }

    private int rankRole(Node member) {
        GroupRoute route = group.getRoute();
        return route == null
                ? 0
                : Stream.of(route.asyncFollower(), route.syncFollower(), route.primary())
                        .map(Member::nodeId)
                        .toList()
                        .indexOf(member.getId());
    }
}
