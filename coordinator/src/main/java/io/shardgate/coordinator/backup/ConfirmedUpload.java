package io.shardgate.coordinator.backup;

import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.BackupMessage.CheckpointContent;
import io.shardgate.core.message.BackupMessage.MarkRequest;
import io.shardgate.core.message.BackupMessage.ScrubRequest;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has one member upload a checkpoint while another computes the digest of its own rows. Both read at one log entry, the mark, which the
 * primary appends once both await it. So a store that has changed without a checksum error reaches no point.
 */
final class ConfirmedUpload {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConfirmedUpload.class);

    private final Group group;
    private final int shardId;
    private final long markId;
    private final String subject;
    private final Consumer<UploadReply> callback;
    private final List<MemberUpload> uploads = new ArrayList<>();
    private @Nullable UploadReply upload;
    private @Nullable UploadReply confirmation;

    /** {@code callback} receives the uploader's completion, or a failure. */
    ConfirmedUpload(
            BackupContext context,
            Group group,
            long term,
            CheckpointContent content,
            Node uploader,
            Node confirmer,
            Consumer<UploadReply> callback) {
        this.group = group;
        this.shardId = content.shardId();
        this.markId = context.coordinator.createRandomId();
        this.subject = "shardId=" + content.shardId() + " on " + uploader.getId() + " and " + confirmer.getId();
        this.callback = callback;
        uploads.add(new MemberUpload(context, uploader, term, content.withMark(markId, false), reply -> {
            upload = reply;
            handleReply(reply);
        }));
        uploads.add(new MemberUpload(context, confirmer, term, content.withMark(markId, true), reply -> {
            confirmation = reply;
            handleReply(reply);
        }));
    }

    void startUpload() {
        uploads.forEach(MemberUpload::pollMember);
    }

    private void handleReply(UploadReply reply) {
        if (reply.state() == UploadState.FAILED) {
            endUpload(reply);
        } else if (upload == null || confirmation == null) {
            return;
        } else if (upload.isAwaitingMark() && confirmation.isAwaitingMark()) {
            group.sendToPrimary(new MarkRequest(markId));
        } else if (upload.state() == UploadState.COMPLETED && confirmation.state() == UploadState.COMPLETED) {
            endUpload(compareResults(upload, confirmation));
        }
    }

    private UploadReply compareResults(UploadReply upload, UploadReply confirmation) {
        String problem;
        if (upload.ranges().getFirst().lastSequence()
                != confirmation.ranges().getFirst().lastSequence()) {
            // After a repair, a store may be ahead of its member's log.
            problem = "the stores of " + subject + " are at different sequences";
        } else if (upload.digest() == confirmation.digest()) {
            return upload;
        } else {
            problem = "the stores of " + subject + " have different rows";
            LOGGER.warn("the backup discards a checkpoint, and requests a scrub: {}", problem);
            group.sendToPrimary(new ScrubRequest(shardId));
        }
        return MemberUpload.createFailure(UploadState.FAILED, problem);
    }

    private void endUpload(UploadReply outcome) {
        uploads.forEach(MemberUpload::cancelUpload);
        callback.accept(outcome);
    }
}
