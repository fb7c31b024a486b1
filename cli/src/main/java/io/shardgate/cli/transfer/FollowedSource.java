package io.shardgate.cli.transfer;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.transport.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a server that is being written. Each key is read again after each change, and the last reads follow the operator's
 * fence, so the last state that is yielded of a key is its final one.
 */
record FollowedSource(ServerSource source, SourceFence fence, ChangeTracker tracker, KeySink sink)
        implements KeySource {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(5);

    @Override
    public @Nullable String readIdentity() {
        return null;
    }

    @Override
    public double estimateProgress() {
        return source.estimateProgress();
    }

    @Override
    public void readKeys(Position start, Listener listener) throws IOException {
        source.readKeys(start, new Listener() {
            @Override
            public void acceptChange(KeyChange change, long lineNumber) throws IOException {
                listener.acceptChange(change, lineNumber);
            }

            // Copying the changes during the scan bounds their memory.
            @Override
            public void acceptPosition(Position position) throws IOException {
                int _ = copyChangedKeys(listener);
                listener.acceptPosition(position);
            }
        });
        followChanges(listener);
    }

    private void followChanges(Listener listener) throws IOException {
        Deadline noticeDeadline = new Deadline(Duration.ZERO);
        while (true) {
            long startNanos = System.nanoTime();
            boolean isFenced = fence.completeFence();
            int keyCount = copyChangedKeys(listener);
            long _ = sink.flushChanges();
            source.checkDatabaseNotSwapped();
            if (isFenced && fence.completeFence()) {
                return;
            } else if (noticeDeadline.hasExpired()) {
                TransferReport.printNotice("Following the source: " + keyCount + " changed keys took "
                        + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() + " ms. "
                        + fence.describeFirstStep());
                noticeDeadline = new Deadline(NOTICE_INTERVAL);
            }
            if (keyCount == 0) {
                boolean _ = new Deadline(POLL_INTERVAL, POLL_INTERVAL).waitForRetry();
            }
        }
    }

    private int copyChangedKeys(Listener listener) throws IOException {
        List<byte[]> keys = tracker.takeChangedKeys();
        for (int index = 0; index < keys.size(); index += ServerReader.MAX_BATCH_SIZE) {
            source.getReader()
                    .readKeys(
                            keys.subList(index, Math.min(keys.size(), index + ServerReader.MAX_BATCH_SIZE)), listener);
        }
        return keys.size();
    }
}
