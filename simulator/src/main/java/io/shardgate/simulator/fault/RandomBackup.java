package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.Checkers;
import io.shardgate.simulator.check.RestorePointChecker;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A backup that runs during the faults, to an archive that at times fails, writes late, or is unmounted on a host. */
public final class RandomBackup {
    private static final long MAX_FAULT_NANOS = 3 * SECOND;
    private static final int DAMAGE_COUNT = 2;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final RestorePointChecker checker;
    private final AdminCommand.StartBackup command;
    private final List<Fault> unmounts = new ArrayList<>();

    /** Of a command in each step, and of that command being a stop. */
    private final double commandProbability;

    private boolean isStopped;

    public RandomBackup(SimulatedCluster cluster, Checkers checkers) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.checker = new RestorePointChecker(cluster, checkers.shards());
        SeededRandom random = context.random();
        // A backup that is stopped for long enough leaves a gap.
        commandProbability = random.nextBoolean(0.3) ? 0.4 : 0.1;

        this.command = new AdminCommand.StartBackup(
                SimulatedArchive.URL,
                random.nextLogUniform(100, 1_000),
                random.nextLogUniform(1_000, 20_000),
                1_000_000);
        // No write is in transit for as long as the retention.
        cluster.getArchive()
                .setMaxWriteDelayNanos(
                        random.nextBoolean(0.3)
                                ? 0
                                : Math.min(MAX_FAULT_NANOS, command.retentionMillis() * MILLISECOND / 2));
    }

    /** The command fails until the cluster is initialized, and a later one changes only the settings' version. */
    public void scheduleSteps() {
        SeededRandom random = context.random();
        context.scheduler().scheduleAction(random.nextLong(SECOND), () -> {
            if (isStopped) {
                return;
            }
            cluster.getArchive()
                    .setFailureProbability(random.nextBoolean(0.8) ? 0 : random.chooseElement(List.of(0.05, 1.0)));
            SimulatedProcess process = random.chooseElement(cluster.getHosts()).getProcess();
            if (process != null && random.nextBoolean(0.2)) {
                context.scheduler()
                        .scheduleAction(
                                random.nextLong(MAX_FAULT_NANOS), process.stallLane(WorkerLane.ARCHIVE)::endFault);
            }
            if (random.nextBoolean(0.15)) {
                Fault unmount = cluster.getArchive().unmountDirectory(random.chooseElement(cluster.getHosts()));
                unmounts.add(unmount);
                context.scheduler().scheduleAction(random.nextLong(MAX_FAULT_NANOS), unmount::endFault);
            }
            if (cluster.getArchive().getObjects().size() <= 1 || random.nextBoolean(commandProbability)) {
                AdminCommand next = random.nextBoolean(commandProbability) ? new AdminCommand.StopBackup() : command;
                cluster.getAdmin()
                        .sendCommand(next, SECOND, result -> cluster.getAdmin().recordResult(next, result));
            }
            scheduleSteps();
        });
    }

    /** Requires a restore point from after this call, and an intact archive. */
    public void checkRecovery() {
        isStopped = true;
        cluster.getArchive().setFailureProbability(0);
        unmounts.forEach(Fault::endFault);
        context.scheduler()
                .runUntil(() -> !cluster.getAdmin().hasRunningCommand(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        long formerCount = checker.getConsistentPointCount();
        cluster.waitUntilResolved(() -> {
            BackupStatus status = cluster.runCommand(new AdminCommand.GetBackup(), AdminResult.Backup.class)
                    .backup();
            if (!status.settings().isRunning()) {
                cluster.runCommand(command, AdminResult.Done.class);
            }
            return checker.getConsistentPointCount() > formerCount + 1
                            && status.problem().isEmpty()
                    ? Optional.empty()
                    : Optional.of("the backup has not recovered: " + status);
        });
        checker.checkRemainingPoints();
        ClusterArchive archive =
                new ClusterArchive(cluster.getArchive(), cluster.fetchStatus().clusterId());
        List<String> problems = findProblems(archive);
        if (!problems.isEmpty()) {
            throw new InvariantViolation("IntactArchive", problems.toString());
        }
        for (int count = 0; count < DAMAGE_COUNT; count++) {
            checkDamagedArchive(archive);
        }
    }

    /** Deletes, truncates, extends or alters one object for a moment. Unless the verifier then has a problem, every point must restore as before. */
    private void checkDamagedArchive(ClusterArchive archive) {
        SeededRandom random = context.random();
        Map<String, byte[]> objects = cluster.getArchive().getObjects();
        String name = random.chooseElement(List.copyOf(objects.keySet()));
        byte[] content = requireNonNull(objects.remove(name));
        if (random.nextBoolean()) {
            byte[] damagedContent = Arrays.copyOf(
                    content, random.nextBoolean() ? content.length : random.nextInt(2 * content.length + 2));
            if (damagedContent.length == content.length && content.length > 0) {
                damagedContent[random.nextInt(content.length)] ^= 1;
            }
            objects.put(name, damagedContent);
        }
        boolean isIntact = findProblems(archive).isEmpty();
        context.recordEvent(isIntact ? "verifier.harmlessDamage" : "verifier.reportedDamage", name);
        if (isIntact) {
            checker.checkRemainingPoints();
        }
        objects.put(name, content);
    }

    /** A scrub's difference is no damage of the archive. */
    private static List<String> findProblems(ClusterArchive archive) {
        try {
            return ArchiveVerifier.verifyArchive(archive, _ -> {}).problems().stream()
                    .filter(problem -> !problem.startsWith("a scrub has found"))
                    .toList();
        } catch (IOException e) {
            return List.of(String.valueOf(e.getMessage()));
        }
    }
}
