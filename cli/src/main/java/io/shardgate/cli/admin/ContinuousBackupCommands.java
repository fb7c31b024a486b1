package io.shardgate.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.transport.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The subcommands of {@code backup} that control and verify the continuous backup. */
final class ContinuousBackupCommands {
    private ContinuousBackupCommands() {}

    @Command(
            name = "start",
            description =
                    "Start the continuous backup or change its options, and wait for a restore point. An omitted option keeps its last value.")
    static final class StartCommand implements Runnable {
        private static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
        private static final long DEFAULT_CHECKPOINT_BYTES_PER_SECOND = 32_000_000;
        private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(30);
        private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

        @Option(
                names = "--to",
                required = true,
                paramLabel = "URL",
                description =
                        "The archive: s3://BUCKET/PREFIX?endpoint=URL, or file:///DIRECTORY on a shared file system.")
        private String url;

        @Option(
                names = "--interval",
                paramLabel = "DURATION",
                description = "The time between restore points. Default: 10s, or 60s with several regions.")
        private Duration interval = Duration.ZERO;

        @Option(
                names = "--retention",
                paramLabel = "DURATION",
                description = "How far back restore points are kept. Default: 7d.")
        private @Nullable Duration retention;

        @Option(
                names = "--checkpoint-rate",
                paramLabel = "RATE",
                converter = Units.SizeConverter.class,
                description = "The rate at which each group reads shards for full copies. Default: 32MB/s.")
        private @Nullable Long checkpointBytesPerSecond;

        @Mixin
        private AdminOptions admin;

        @Override
        public void run() {
            try (AdminSession session = admin.openSession()) {
                session.executeCommand(createCommand(fetchStatus(session).settings()), AdminResult.Done.class);
                BackupStatus status = waitForRestorePoint(session);
                ProgressLine.TERMINAL.eraseLine();
                printStatus(admin, status);
            }
        }

        /** The numbers of {@code last} are 0 before the first start. */
        private AdminCommand createCommand(BackupSettings last) {
            Duration lastRetention =
                    last.retentionMillis() == 0 ? DEFAULT_RETENTION : Duration.ofMillis(last.retentionMillis());
            long lastRate = last.checkpointBytesPerSecond() == 0
                    ? DEFAULT_CHECKPOINT_BYTES_PER_SECOND
                    : last.checkpointBytesPerSecond();
            return new AdminCommand.StartBackup(
                    url,
                    interval.isZero() ? last.intervalMillis() : interval.toMillis(),
                    requireNonNullElse(retention, lastRetention).toMillis(),
                    requireNonNullElse(checkpointBytesPerSecond, lastRate));
        }

        private static BackupStatus waitForRestorePoint(AdminSession session) {
            Deadline deadline = new Deadline(session.getWaitTimeout(), POLL_INTERVAL);
            Deadline failureDeadline = new Deadline(FAILURE_TIMEOUT);
            while (true) {
                BackupStatus status = fetchStatus(session);
                String reason = status.problem().isEmpty()
                        ? status.missingCheckpointCount() + " shards await their checkpoints"
                        : status.problem();
                if (status.hasOwnRestorePoint()) {
                    return status;
                } else if (!status.settings().isRunning()) {
                    throw new CliException("the backup was stopped before its first restore point");
                } else if (status.problem().isEmpty()) {
                    failureDeadline = new Deadline(FAILURE_TIMEOUT);
                }
                ProgressLine.TERMINAL.showText("Waiting: " + reason);
                if (failureDeadline.hasExpired() || !deadline.waitForRetry()) {
                    throw new CliException(
                            "the backup has no restore point yet, and continues until 'backup stop': " + reason);
                }
            }
        }
    }

    @Command(name = "stop", description = "Stop the continuous backup. Its archive stays.")
    static final class StopCommand implements Runnable {
        @Mixin
        private AdminOptions admin;

        @Override
        public void run() {
            try (AdminSession session = admin.openSession()) {
                admin.printSummary(session.executeCommand(new AdminCommand.StopBackup(), AdminResult.Done.class)
                        .summary());
            }
        }
    }

    @Command(name = "status", description = "Show the times that the running backup can restore, and any problem.")
    static final class BackupStatusCommand implements Runnable {
        @Mixin
        private AdminOptions admin;

        @Override
        public void run() {
            try (AdminSession session = admin.openSession()) {
                printStatus(admin, fetchStatus(session));
            }
        }
    }

    @Command(name = "verify", description = "Read and check every object that an archive's restore points need.")
    static final class VerifyArchiveCommand implements Callable<Integer> {
        @Mixin
        private ArchiveOptions archive;

        @Mixin
        private AdminOptions admin;

        @Override
        public Integer call() throws IOException {
            if (!admin.isClusterSpecified()) {
                return verifyArchive(archive.openArchive(), 0);
            }
            long clusterId;
            long expectedMillis;
            try (AdminSession session = admin.openSession()) {
                clusterId = session.getStatus().clusterId();
                expectedMillis = fetchStatus(session).latestRestoreMillis();
            }
            return verifyArchive(archive.openArchiveOf(clusterId), expectedMillis);
        }

        /** {@code expectedMillis} is the time of the last restore point that a running backup has written, or 0. */
        private int verifyArchive(ClusterArchive clusterArchive, long expectedMillis) throws IOException {
            ArchiveVerifier.Result result = ArchiveVerifier.verifyArchive(
                    clusterArchive, count -> ProgressLine.TERMINAL.showText("Reading object " + count));
            ProgressLine.TERMINAL.eraseLine();
            RestoreWindow window = RestoreWindow.fromPoints(result.points());
            List<String> problems = new ArrayList<>(
                    window.latestMillis() == 0 ? List.of("the archive has no restore point") : result.problems());
            if (window.latestMillis() < expectedMillis
                    && result.points().stream().noneMatch(point -> point.timeMillis() == expectedMillis)) {
                problems.add("the archive lacks the newest restore points: the cluster has written one with time="
                        + RestoreWindow.formatTime(expectedMillis));
            }
            ObjectNode json =
                    window.createJson().put("intact", problems.isEmpty()).put("objectCount", result.objectCount());
            problems.forEach(json.putArray("problems")::add);
            String ageText = "";
            if (window.latestMillis() != 0) {
                long ageMillis = Math.max(0, System.currentTimeMillis() - window.latestMillis());
                json.put("latestRestoreAgeMillis", ageMillis);
                ageText = "\nThe newest restore point is " + Units.formatDuration(Duration.ofMillis(ageMillis)) + " old"
                        + (expectedMillis == 0
                                ? ". Only a cluster with a running backup can show that no later one was deleted."
                                : "");
            }
            admin.printResult(
                    json,
                    "The archive is " + (problems.isEmpty() ? "intact" : "not intact") + ": " + result.objectCount()
                            + " objects, " + window.formatText() + ageText);
            if (!problems.isEmpty()) {
                throw new CliException(String.join("\n", problems));
            }
            return 0;
        }
    }

    /** A coordinator of an earlier release would drop the command without an answer. */
    static void requireFormatLevel(AdminSession session, int formatLevel) {
        ClusterStatus status = session.getStatus();
        if (status.clusterId() != 0 && status.formatLevel() < formatLevel) {
            throw new CliException("the cluster has formatLevel=" + status.formatLevel() + ", and this backup needs "
                    + formatLevel + "; run 'cluster upgrade' first");
        }
    }

    private static BackupStatus fetchStatus(AdminSession session) {
        return session.executeCommand(new AdminCommand.GetBackup(), AdminResult.Backup.class)
                .backup();
    }

    private static String formatOption(long durationMillis) {
        Duration duration = Duration.ofMillis(durationMillis);
        return duration.equals(Duration.ofDays(duration.toDays()))
                ? duration.toDays() + "d"
                : Units.formatExactDuration(duration);
    }

    private static void printStatus(AdminOptions admin, BackupStatus status) {
        BackupSettings settings = status.settings();
        RestoreWindow window = new RestoreWindow(status.earliestRestoreMillis(), status.latestRestoreMillis());
        ObjectNode json = window.createJson()
                .put("running", settings.isRunning())
                .put("url", settings.url())
                .put("intervalMillis", settings.intervalMillis())
                .put("retentionMillis", settings.retentionMillis())
                .put("checkpointBytesPerSecond", settings.checkpointBytesPerSecond())
                .put("missingCheckpointCount", status.missingCheckpointCount())
                .put("problem", status.problem());
        String text = "The backup to " + settings.url() + " has " + window.formatText()
                + "\nInterval: " + formatOption(settings.intervalMillis()) + ", retention: "
                + formatOption(settings.retentionMillis())
                + ", checkpoint rate: " + Units.formatSize(settings.checkpointBytesPerSecond()) + "/s"
                + (status.missingCheckpointCount() == 0
                        ? ""
                        : "\n" + status.missingCheckpointCount() + " shards await their checkpoints");
        admin.printResult(
                json,
                (settings.isRunning() ? text : "No backup is running")
                        + (status.problem().isEmpty() ? "" : "\nProblem: " + status.problem()));
    }
}
