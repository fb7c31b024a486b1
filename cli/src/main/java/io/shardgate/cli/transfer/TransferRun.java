package io.shardgate.cli.transfer;

import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Units;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.transport.Deadline;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Passes a source's keys to a sink, and shows the progress. It saves a position only after the sink has flushed all before it. */
record TransferRun(KeySource source, KeySink sink, TransferReport report, ProgressFile progressFile) {
    private static final Duration DISPLAY_INTERVAL = Duration.ofMillis(250);

    /** Continues after {@code saved}, if it is not null. */
    void transferKeys(ProgressFile.@Nullable Progress saved) throws IOException {
        if (saved != null) {
            report.addCounts(saved.counts());
            TransferReport.printNotice("Resuming after " + saved.counts().keyCount() + " keys and "
                    + saved.counts().problemCount() + " problems; --restart begins again");
        }
        try (StopSignal stopSignal = new StopSignal(progressFile.isEnabled())) {
            source.readKeys(
                    saved == null ? KeySource.Position.START : saved.position(), new SourceListener(stopSignal));
        }
        long _ = sink.flushChanges();
        ProgressLine.TERMINAL.eraseLine();
    }

    private final class SourceListener implements KeySource.Listener {
        private final long startNanos = System.nanoTime();
        private final long startByteCount = report.getCounts().byteCount();
        private Deadline displayDeadline = new Deadline(DISPLAY_INTERVAL);
        private final StopSignal stopSignal;

        SourceListener(StopSignal stopSignal) {
            this.stopSignal = stopSignal;
        }

        @Override
        public void acceptChange(KeyChange change, long lineNumber) throws IOException {
            sink.acceptChange(change, lineNumber);
        }

        @Override
        public void acceptPosition(KeySource.Position position) throws IOException {
            if (displayDeadline.hasExpired()) {
                displayDeadline = new Deadline(DISPLAY_INTERVAL);
                showProgress();
            }
            // An import's own later writes would invalidate an earlier position.
            boolean isStopping = stopSignal.isReceived();
            if (isStopping || progressFile.isSaveDue()) {
                long outputBytes = sink.flushChanges();
                progressFile.saveProgress(position, outputBytes, report.getCounts());
            }
            if (isStopping) {
                throw new InterruptedIOException("the transfer was interrupted; repeat the command to resume");
            }
        }

        private void showProgress() throws IOException {
            TransferReport.Counts counts = report.getCounts();
            double fraction = source.estimateProgress();
            ProgressLine.TERMINAL.showText(String.format(
                    Locale.ROOT,
                    "%s%,d keys, %s, %s/s, %,d problems",
                    fraction < 0 ? "" : Math.min(99, (int) (100 * fraction)) + "%: ",
                    counts.keyCount(),
                    Units.formatSize(counts.byteCount()),
                    Units.formatSize(
                            (long) ((counts.byteCount() - startByteCount) * 1e9 / (System.nanoTime() - startNanos))),
                    counts.problemCount()));
        }
    }
}
