package io.shardgate.storage.backup;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.store.ArchiveCall;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.core.message.BackupMessage.UploadedRange;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.storage.state.LocalMember;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One upload of committed data. It reads only while the member is verified in the request's term, so its data is of the history
 * that the coordinator has seen. It repeats a failed call for as long as the coordinator polls it.
 */
abstract class Upload {
    static final long RETRY_DELAY_NANOS = 500 * MILLISECOND;
    private static final long COMMIT_POLL_NANOS = 20 * MILLISECOND;
    private static final long POLL_TIMEOUT_NANOS = 5 * SECOND;

    /** Writes one object. */
    interface ObjectWriter {
        void writeObject(ClusterArchive archive) throws IOException;
    }

    final UploadContext context;
    final UploadRequest request;
    private Peer requester;
    private long pollNanos;
    private @Nullable ClusterArchive archive;
    private UploadState state = UploadState.RUNNING;
    private List<UploadedRange> ranges = List.of();
    private String problem = "";
    private long objectCount;
    private int runningCallCount;

    Upload(UploadContext context, Peer requester, UploadRequest request) {
        this.context = context;
        this.requester = requester;
        this.request = request;
        this.pollNanos = context.node().getNanoTime();
    }

    /** Begins to read and write, once the archive is open. */
    abstract void readContent();

    /** Runs once, when the upload has ended in any way. */
    void releaseResources() {}

    long getDigest() {
        return 0;
    }

    boolean isAwaitingMark() {
        return false;
    }

    boolean needsArchive() {
        return true;
    }

    final void startUpload() {
        checkPolls();
        if (!needsArchive()) {
            readContent();
            return;
        }
        callArchive(this::openArchive, opened -> {
            archive = opened;
            readContent();
        });
    }

    final long getUploadId() {
        return request.uploadId();
    }

    final boolean isRunning() {
        return state == UploadState.RUNNING;
    }

    final boolean hasRunningCall() {
        return runningCallCount > 0;
    }

    final void handlePoll(Peer sender) {
        requester = sender;
        pollNanos = context.node().getNanoTime();
        sendReply();
    }

    /** Fails the upload if the member has left the term, and returns whether it may read. */
    final boolean checkMember() {
        LocalMember member = context.data().member();
        if (!member.isLogVerified()
                || member.getTerm() != request.term()
                || member.getClusterId() != request.settings().clusterId()) {
            failUpload("the member is not verified in term=" + request.term());
        }
        return isRunning();
    }

    /** Calls {@link #readContent} again when the member may have learned of further commits. */
    final void waitForCommit() {
        scheduleStep(COMMIT_POLL_NANOS, this::readContent);
    }

    final void writeObject(ObjectWriter writer, long byteCount, Runnable callback) {
        ClusterArchive target = requireNonNull(archive);
        callArchive(
                () -> {
                    writer.writeObject(target);
                    return true;
                },
                _ -> {
                    countProgress();
                    context.byteCounter().accept(byteCount);
                    callback.run();
                });
    }

    final void countProgress() {
        objectCount++;
    }

    final void scheduleStep(long delayNanos, Runnable step) {
        context.node().environment().scheduleTask(delayNanos, () -> {
            if (isRunning()) {
                step.run();
            }
        });
    }

    final void completeUpload(List<UploadedRange> uploadedRanges) {
        ranges = uploadedRanges;
        endUpload(UploadState.COMPLETED, "");
    }

    final void failUpload(String reason) {
        endUpload(UploadState.FAILED, reason);
    }

    final void endUpload(UploadState finalState, String reason) {
        if (isRunning()) {
            state = finalState;
            problem = reason;
            releaseResources();
            sendReply();
        }
    }

    private ClusterArchive openArchive() throws IOException {
        BackupSettings settings = request.settings();
        ClusterArchive opened = ClusterArchive.openArchive(context.stores(), settings.url(), settings.clusterId());
        PointName point = PointName.parseName(request.pointName()).orElse(null);
        if (point != null && !opened.hasPoint(point)) {
            throw new IOException("url=" + settings.url() + " lacks point=" + request.pointName()
                    + "; every process must reach the same archive");
        }
        return opened;
    }

    private void checkPolls() {
        if (context.node().getNanoTime() - pollNanos > POLL_TIMEOUT_NANOS) {
            failUpload("the coordinator has stopped polling the upload");
        }
        scheduleStep(SECOND, this::checkPolls);
    }

    private <T> void callArchive(ArchiveCall<T> call, Consumer<T> callback) {
        runningCallCount++;
        ArchiveCall.startCall(
                context.node().environment(),
                call,
                result -> {
                    runningCallCount--;
                    if (isRunning()) {
                        problem = "";
                        callback.accept(result);
                    }
                },
                reason -> {
                    runningCallCount--;
                    problem = reason;
                    scheduleStep(RETRY_DELAY_NANOS, () -> callArchive(call, callback));
                });
    }

    final void sendReply() {
        requester.sendMessage(new UploadReply(
                request.uploadId(), state, objectCount, problem, ranges, getDigest(), isAwaitingMark()));
    }
}
