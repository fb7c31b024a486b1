package io.shardgate.simulator.recovery;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.Checkers;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RandomPlacement;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.FeatureLoad;
import io.shardgate.simulator.workload.Players;
import io.shardgate.simulator.workload.TagValues;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Restores a random consistent point into a new cluster, with faults of its hosts and of the archive. Each key must get its archived value. */
public final class ArchiveRestoreSimulation {
    private final SimulatedCluster original;
    private final SimulationContext context;
    private final SeededRandom random;
    private final SimulatedCluster target;
    private final ClusterArchive archive;

    /** Copies the archive of {@code original}, which must have a consistent point. */
    public ArchiveRestoreSimulation(SimulatedCluster original, RandomPlacement placement) {
        this.original = original;
        context = original.getContext();
        random = context.random();
        ClusterSettings settings = original.getSettings();
        // A pool's region needs a group.
        int groupCount =
                placement.listRegions(settings.groupCount()).isEmpty() ? random.nextInt(1, 4) : settings.groupCount();
        target = new SimulatedCluster(
                context,
                ClusterSettings.createDefault(groupCount, 2, groupCount)
                        .withBehavior(settings.timing(), settings.disk(), settings.limits()));
        placement.assignLocations(target);
        target.setRecordLifetime(original.getRecordLifetime());
        target.getArchive().getObjects().putAll(original.getArchive().getObjects());
        archive = new ClusterArchive(target.getArchive(), original.fetchStatus().clusterId());
    }

    /** Stops the original cluster. */
    public void runPhases(Players players, List<FeatureLoad> featureLoads) {
        for (Host host : original.getHosts()) {
            host.setExitListener(() -> {});
            host.killProcess();
        }
        Checkers.attachTo(target);
        target.createCluster();
        target.waitUntilHealthy();
        try {
            PointName name = random.chooseElement(archive.listPoints().stream()
                    .filter(PointName::isConsistent)
                    .toList());
            RestorePoint point = archive.readPoint(name);
            restoreWithFaults(new AdminCommand.RestoreArchive(
                    new RestoreSource(SimulatedArchive.URL, archive.clusterId(), name.formatName()),
                    point.pools(),
                    point.listShardIds()));
            context.recordEvent("restore.archiveRestored", name.formatName());
            featureLoads.forEach(load -> load.checkRestoredCluster(target));
            TagValues.readPoint(archive, point, players.listWithExtraPlayers())
                    .values()
                    .forEach(values -> values.valuesByKey().forEach(this::checkKey));
        } catch (IOException e) {
            throw new InvariantViolation("RestorablePoint", String.valueOf(e.getMessage()), e);
        }
        ConvergenceChecker.waitUntilConverged(target);
    }

    private void restoreWithFaults(AdminCommand command) {
        FaultInjector faults = FaultInjector.createWithoutDataLoss(target);
        target.getAdmin()
                .sendCommand(command, 4 * SECOND, result -> target.getAdmin().recordResult(command, result));
        faults.startInjection();
        target.getArchive().setFailureProbability(random.nextBoolean() ? 0 : 0.05);
        Fault unmount = random.nextBoolean(0.7)
                ? () -> {}
                : target.getArchive().unmountDirectory(random.chooseElement(target.getHosts()));
        context.scheduler().runFor(random.nextLong(4 * SECOND));
        unmount.endFault();
        faults.stopInjection();
        // The command names an object that an unmounted host lacks, while the restore continues.
        target.waitUntilResolved(() -> Optional.of(target.runCommand(command, AdminResult.class))
                .filter(result -> !(result instanceof AdminResult.Done))
                .map(result -> command + " returned " + result));
        target.waitUntilHealthy();
    }

    /** A key with a deadline may have expired. */
    private void checkKey(String key, TagValues.KeyValue expected) {
        Reply steps = target.readUntilAnswered(
                        List.of("TXN", "2", expected.text() == null ? "HGETALL" : "GET", key, "2", "PEXPIRETIME", key))
                .getElement(1);
        long deadlineMillis = Long.parseLong(steps.getElement(1).getText());
        boolean hasDeadline = expected.deadlineMillis() != KeyHead.NO_DEADLINE;
        boolean isExpected = deadlineMillis == -2
                ? hasDeadline && expected.deadlineMillis() <= target.getAdmin().getWallClockMillis()
                : deadlineMillis == (hasDeadline ? expected.deadlineMillis() : -1)
                        && (expected.text() == null
                                ? steps.getElement(0).getFields().equals(expected.fields())
                                : expected.text().equals(steps.getElement(0).text()));
        if (!isExpected) {
            throw new InvariantViolation("RestoredRows", "key=" + key + " has " + steps + ", expected " + expected);
        }
    }
}
