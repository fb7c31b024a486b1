package io.shardgate.cli.session;

import static io.shardgate.cli.text.Units.formatDuration;
import static io.shardgate.cli.text.Units.formatSize;
import static io.shardgate.server.StatusJson.formatName;

import io.shardgate.cli.text.Table;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.topology.MoveProgress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Renders moves as text. */
public final class MoveReport {

    private MoveReport() {}

    public static String formatList(List<MoveStatus> moves) {
        Table table = new Table("MOVE", "SHARD", "GROUPS", "PHASE", "COPIED", "BACKLOG", "TIME", "FREEZES", "REASON");
        for (MoveStatus move : moves) {
            table.addRow(
                    move.moveId(),
                    move.shardId(),
                    move.sourceGroupId() + " -> " + move.targetGroupId(),
                    formatName(move.phase()),
                    formatCopiedBytes(move),
                    formatSize(move.backlogBytes()),
                    formatMillis(move.durationMillis()),
                    formatFreezes(move),
                    move.reason());
        }
        return table.toString();
    }

    public static String formatDetails(MoveStatus move) {
        boolean isThrottled = move.throttleBytesPerSecond() > 0;
        return new Table("Move", move.moveId() + " (" + formatName(move.initiator()) + ")")
                .addRow("Shard", move.shardId())
                .addRow("Groups", move.sourceGroupId() + " -> " + move.targetGroupId())
                .addRow("Phase", formatName(move.phase()))
                .addRow("Started", Instant.ofEpochMilli(move.startedAtMillis()))
                .addRow("Duration", formatMillis(move.durationMillis()))
                .addRow("Remaining", formatMillis(move.estimatedRemainingMillis()))
                .addRow("Copied", formatCopiedBytes(move))
                .addRow("Backlog", formatSize(move.backlogBytes()))
                .addRow("Write rate", formatSize(move.writeBytesPerSecond()) + "/s")
                .addRow("Drain rate", formatSize(move.drainBytesPerSecond()) + "/s")
                .addRow("Throttle", isThrottled ? formatSize(move.throttleBytesPerSecond()) + "/s" : "none")
                .addRow("Freeze bound", formatDuration(Duration.ofNanos(move.maxFreezeNanos())))
                .addRow("Freezes", formatFreezes(move))
                .addRow("Reason", move.reason().isEmpty() ? null : move.reason())
                .toString();
    }

    public static String formatProgress(MoveStatus move) {
        String detail = move.reason().isEmpty()
                ? "copied " + formatCopiedBytes(move) + ", backlog " + formatSize(move.backlogBytes())
                : move.reason();
        return "Move " + move.moveId() + " " + formatName(move.phase()) + ": " + detail;
    }

    public static String formatOutcome(MoveStatus move) {
        boolean isBudgetMissed =
                move.phase() == MoveProgress.Phase.COMPLETED && !move.reason().isEmpty();
        return "Move %d of shard %d from group %d to group %d %s after %s; copied %s; freezes: %s"
                .formatted(
                        move.moveId(),
                        move.shardId(),
                        move.sourceGroupId(),
                        move.targetGroupId(),
                        formatName(move.phase()),
                        formatMillis(move.durationMillis()),
                        formatSize(move.copiedBytes()),
                        formatFreezes(move) + (isBudgetMissed ? "; " + move.reason() : ""));
    }

    private static String formatCopiedBytes(MoveStatus move) {
        return formatSize(move.copiedBytes()) + " of " + formatSize(move.totalBytes());
    }

    private static String formatFreezes(MoveStatus move) {
        return move.freezeNanos().isEmpty()
                ? "none"
                : move.freezeNanos().stream()
                        .map(nanos -> formatDuration(Duration.ofNanos(nanos)))
                        .collect(Collectors.joining(", "));
    }

    private static @Nullable String formatMillis(long millis) {
        return millis < 0 ? null : formatDuration(Duration.ofMillis(millis));
    }
}
