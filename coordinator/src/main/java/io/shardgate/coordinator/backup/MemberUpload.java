package io.shardgate.coordinator.backup;

import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.BackupMessage.LogContent;
import io.shardgate.core.message.BackupMessage.UploadContent;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.BackupMessage.UploadState;
import java.util.List;
import java.util.function.Consumer;

/** Polls one member's upload until it ends, makes no progress, or is cancelled. */
final class MemberUpload {
    private static final long POLL_INTERVAL_MILLIS = 500;
    private static final long PROGRESS_TIMEOUT_MILLIS = 30_000;

    /** Another member may reach the archive. A checkpoint gets the longer timeout, because its successor starts from the first row. */
    private static final long FAILURE_TIMEOUT_MILLIS = 2_000;

    private final BackupContext context;
    private final Node member;
    private final long term;
    private final UploadContent content;
    private final Consumer<UploadReply> listener;
    private final long uploadId;
    private long progressMillis;
    private long objectCount;
    private String problem = "";
    private boolean hasEnded;

    /** {@code listener} receives each reply. The problem of a failed one names the member. */
    MemberUpload(BackupContext context, Node member, long term, UploadContent content, Consumer<UploadReply> listener) {
        this.context = context;
        this.member = member;
        this.term = term;
        this.content = content;
        this.listener = listener;
        this.uploadId = context.openRequest(UploadReply.class, this::handleReply);
        this.progressMillis = context.getMillis();
    }

    static UploadReply createFailure(UploadState state, String problem) {
        return new UploadReply(0, state, 0, problem, List.of(), 0, false);
    }

    void pollMember() {
        if (hasEnded) {
            return;
        }
        boolean isReplaceable = !problem.isEmpty() && (objectCount == 0 || content instanceof LogContent);
        if (!member.isActive()
                || context.getMillis() - progressMillis
                        > (isReplaceable ? FAILURE_TIMEOUT_MILLIS : PROGRESS_TIMEOUT_MILLIS)) {
            handleReply(
                    createFailure(UploadState.FAILED, problem.isEmpty() ? "the upload makes no progress" : problem));
        } else {
            member.sendMessage(new UploadRequest(uploadId, term, context.settings, content, context.lastPointName));
            context.scheduleTask(POLL_INTERVAL_MILLIS, this::pollMember);
        }
    }

    /** The member ends an upload that is no longer polled. */
    void cancelUpload() {
        hasEnded = true;
        context.closeRequest(uploadId);
    }

    private void handleReply(UploadReply reply) {
        problem = reply.problem();
        if (reply.objectCount() > objectCount) {
            objectCount = reply.objectCount();
            progressMillis = context.getMillis();
        }
        if (reply.state() != UploadState.RUNNING) {
            cancelUpload();
        }
        listener.accept(
                reply.state() == UploadState.RUNNING || reply.state() == UploadState.COMPLETED
                        ? reply
                        : createFailure(reply.state(), member.getId() + ": " + reply.problem()));
    }
}
