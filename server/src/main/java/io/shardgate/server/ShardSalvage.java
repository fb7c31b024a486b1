package io.shardgate.server;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.disk.DiskSettings;
import io.shardgate.disk.FileDisk;
import io.shardgate.disk.store.StoreMerger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Restores a shard that is damaged on every member, from the readable rows of their quarantines and from their logs. */
public final class ShardSalvage {
    private static final long DISK_MEMORY_BYTES = 32 << 20;

    private ShardSalvage() {}

    /** With {@code needsRecovery}, no member has a log, so the store may lack the last writes, and only a forced recovery uses it. */
    public record Result(long sequence, boolean needsRecovery) {}

    private interface Replay {
        void continueCopy(ShardStore copy) throws IOException;
    }

    /** Installs the complete store in the first of {@code dataDirectories}. Throws, and installs nothing, if any row may be missing. */
    public static Result salvageShard(int shardId, List<Path> dataDirectories) throws IOException {
        List<FileDisk> disks = new ArrayList<>();
        try {
            for (Path directory : dataDirectories) {
                if (!Files.isDirectory(directory.resolve("live"))) {
                    throw new IOException("path=" + directory + " is not the data directory of a storage node");
                }
                disks.add(FileDisk.openDisk(new DiskSettings(directory, DISK_MEMORY_BYTES, "salvage", "")));
            }
            if (disks.stream().allMatch(SalvageSource::isBlankAfterQuarantine)) {
                return new Result(salvageFromQuarantines(shardId, dataDirectories, disks), true);
            }
            return new Result(salvageFromMembers(shardId, dataDirectories, disks), false);
        } finally {
            disks.forEach(FileDisk::close);
        }
    }

    private static long salvageFromMembers(int shardId, List<Path> directories, List<FileDisk> disks)
            throws IOException {
        List<SalvageSource> sources = new ArrayList<>();
        for (int index = 0; index < disks.size(); index++) {
            if (index > 0 && SalvageSource.isBlankAfterQuarantine(disks.get(index))) {
                continue;
            }
            SalvageSource source = SalvageSource.readSource(directories.get(index), disks.get(index), shardId);
            sources.add(source);
            if (!source.history().equals(sources.getFirst().history())) {
                throw new IOException("dataDirectory=" + source.directory() + " has " + source.history() + ", expected "
                        + sources.getFirst().history());
            }
        }
        return mergeQuarantines(
                directories, disks, sources.stream().map(SalvageSource::state).toList(), copiesByPath -> {
                    List<CommittedLog> logs = sources.stream()
                            .map(source -> new CommittedLog(source, source.findCommittedSequence(copiesByPath)))
                            .sorted(Comparator.comparingLong(CommittedLog::lastSequence))
                            .toList();
                    return new ReplayPlan(
                            logs.getLast().lastSequence(),
                            copy -> logs.forEach(log -> log.source().replayLog(copy, log.lastSequence())));
                });
    }

    private static long salvageFromQuarantines(int shardId, List<Path> directories, List<FileDisk> disks)
            throws IOException {
        List<Path> quarantines = new ArrayList<>();
        for (int index = 0; index < disks.size(); index++) {
            Path directory = directories.get(index);
            disks.get(index).listQuarantines().stream()
                    .filter(quarantine -> quarantine.storeId() == null && !quarantine.hasDifferentContent())
                    .forEach(quarantine -> quarantines.add(directory.resolve(quarantine.name())));
        }
        QuarantinedLogs logs = new QuarantinedLogs(quarantines, shardId);
        SalvageSource.requireNoStore(
                directories.getFirst(), disks.getFirst(), logs.state.history().storeId());
        return mergeQuarantines(directories, disks, List.of(logs.state), _ -> new ReplayPlan(0, logs::replayLogs));
    }

    /** {@code planner} receives the copies before any replay. */
    private static long mergeQuarantines(
            List<Path> directories,
            List<FileDisk> disks,
            List<SalvageState> states,
            Function<Map<Path, ShardStore>, ReplayPlan> planner)
            throws IOException {
        SalvageSource.History history = states.getFirst().history();
        SalvageCandidates candidates = new SalvageCandidates(history);
        for (int index = 0; index < disks.size(); index++) {
            candidates.addQuarantines(directories.get(index), disks.get(index));
        }
        FileDisk target = disks.getFirst();
        try (StoreMerger merger = target.createMerger(candidates.listPaths())) {
            Map<Path, ShardStore> copiesByPath = openCopies(merger, states, candidates);
            long sequence = continueCopies(copiesByPath, planner.apply(copiesByPath), candidates);
            List<ShardStore> copies = candidates.listPaths().stream()
                    .map(path -> requireNonNull(copiesByPath.get(path)))
                    .toList();
            if (copies.isEmpty()) {
                throw new IOException("no quarantine can be opened and continued to sequence=" + sequence);
            }
            target.installStore(merger.mergeCopies(copies), history.storeId()).closeStore();
            return sequence;
        } catch (IOException e) {
            throw new IOException(e.getMessage() + candidates.describeExclusions(), e);
        }
    }

    private static Map<Path, ShardStore> openCopies(
            StoreMerger merger, List<SalvageState> states, SalvageCandidates candidates) {
        Map<Path, ShardStore> copiesByPath = new LinkedHashMap<>();
        for (Path path : candidates.listPaths()) {
            ShardStore copy = merger.findCopy(path).orElse(null);
            if (copy == null) {
                candidates.excludeStore(path, "it cannot be opened");
            } else if (states.stream().anyMatch(state -> state.isSequenceLost(copy.getAppliedSequence()))) {
                candidates.excludeStore(
                        path, "a forced recovery may have replaced its sequence=" + copy.getAppliedSequence());
            } else {
                copiesByPath.put(path, copy);
            }
        }
        return copiesByPath;
    }

    /** Returns the sequence of the result, and excludes the copies that have not reached it. */
    private static long continueCopies(
            Map<Path, ShardStore> copiesByPath, ReplayPlan plan, SalvageCandidates candidates) throws IOException {
        for (Map.Entry<Path, ShardStore> copy : copiesByPath.entrySet()) {
            try {
                plan.replay().continueCopy(copy.getValue());
            } catch (StoreDamageException e) {
                candidates.excludeStore(copy.getKey(), "it takes no writes: " + e.getMessage());
            }
        }
        long sequence = copiesByPath.values().stream()
                .mapToLong(ShardStore::getAppliedSequence)
                .reduce(plan.minSequence(), Math::max);
        for (Path path : candidates.listPaths()) {
            long appliedSequence = requireNonNull(copiesByPath.get(path)).getAppliedSequence();
            if (appliedSequence != sequence) {
                candidates.excludeStore(path, "no log continues it after sequence=" + appliedSequence);
            }
        }
        return sequence;
    }

    private record ReplayPlan(long minSequence, Replay replay) {}

    private record CommittedLog(SalvageSource source, long lastSequence) {}
}
