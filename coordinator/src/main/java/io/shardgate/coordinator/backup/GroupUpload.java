package io.shardgate.coordinator.backup;

import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.BackupMessage.LogContent;
import io.shardgate.core.message.BackupMessage.UploadContent;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has one member of a group after another try an upload, the least busy first, until one completes it. */
final class GroupUpload {
    private static final long POLL_INTERVAL_MILLIS = 500;
    private static final long PROGRESS_TIMEOUT_MILLIS = 30_000;

    /** Another member may reach the archive. A checkpoint gets the longer timeout, because its successor starts from the first row. */
    private static final long FAILURE_TIMEOUT_MILLIS = 2_000;

    private final BackupContext context;
    private final Group group;
    private final long term;
    private final UploadContent content;
    private final Consumer<UploadReply> callback;
    private final ArrayDeque<Node> remainingMembers;
    private UploadReply outcome;
    private boolean isLogMissing = true;

    /** One member's upload. */
    private final class Attempt {
        final Node member;
        final long uploadId = context.openRequest(UploadReply.class, this::handleReply);
        long progressMillis = context.getMillis();
        long objectCount;
        String problem = "";
        boolean hasEnded;

        Attempt(Node member) {
            this.member = member;
        }

        void pollMember() {
            if (hasEnded) {
                return;
            }
            boolean isReplaceable = !problem.isEmpty() && (objectCount == 0 || content instanceof LogContent);
            if (!member.isActive()
                    || context.getMillis() - progressMillis
                            > (isReplaceable ? FAILURE_TIMEOUT_MILLIS : PROGRESS_TIMEOUT_MILLIS)) {
                handleReply(createFailure(
                        UploadState.FAILED, problem.isEmpty() ? "the upload makes no progress" : problem));
            } else {
                member.sendMessage(new UploadRequest(uploadId, term, context.settings, content, context.lastPointName));
                context.scheduleTask(POLL_INTERVAL_MILLIS, this::pollMember);
            }
        }

        void handleReply(UploadReply reply) {
            problem = reply.problem();
            if (reply.objectCount() > objectCount) {
                objectCount = reply.objectCount();
                progressMillis = context.getMillis();
            }
            if (reply.state() != UploadState.RUNNING) {
                hasEnded = true;
                context.closeRequest(uploadId);
                handleEnd(member, reply);
            }
        }
    }

    /** {@code callback} receives {@code LOG_MISSING} only if every member that was asked lacks the entries. */
    GroupUpload(BackupContext context, Group group, long term, UploadContent content, Consumer<UploadReply> callback) {
        this.context = context;
        this.group = group;
        this.term = term;
        this.content = content;
        this.callback = callback;
        this.outcome = createFailure(UploadState.FAILED, "groupId=" + group.id + " has no verified member");
        this.remainingMembers = group
                .listNodes(node -> node.isActive() && node.getHeartbeat().isLogVerified())
                .stream()
                .sorted(Comparator.comparing(Node::isLagging).thenComparingInt(this::rankRole))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    void startUpload() {
        Node member = remainingMembers.poll();
        if (member == null) {
            context.scheduleTask(0, () -> callback.accept(outcome));
        } else {
            new Attempt(member).pollMember();
        }
    }

    private void handleEnd(Node member, UploadReply reply) {
        if (reply.state() == UploadState.COMPLETED) {
            callback.accept(reply);
            return;
        }
        if (isLogMissing || reply.state() == UploadState.FAILED) {
            isLogMissing = reply.state() == UploadState.LOG_MISSING;
            outcome = createFailure(reply.state(), member.getId() + ": " + reply.problem());
        }
        startUpload();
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

    private static UploadReply createFailure(UploadState state, String problem) {
        return new UploadReply(0, state, 0, problem, List.of());
    }
}
