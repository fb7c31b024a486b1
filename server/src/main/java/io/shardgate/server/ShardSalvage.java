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
import java.util.Optional;

/** Restores a shard that is damaged on every member, from the readable rows of their quarantines and from their logs. */
public final class ShardSalvage {
    private static final long DISK_MEMORY_BYTES = 32 << 20;

    private ShardSalvage() {}

    /**
     * Installs the complete store in the first of {@code dataDirectories}, and returns its sequence. Throws, and installs nothing,
     * if any row may be missing.
     */
    public static long salvageShard(int shardId, List<Path> dataDirectories) throws IOException {
        List<FileDisk> disks = new ArrayList<>();
        try {
            List<SalvageSource> sources = new ArrayList<>();
            for (Path directory : dataDirectories) {
                if (!Files.isDirectory(directory.resolve("live"))) {
                    throw new IOException("path=" + directory + " is not the data directory of a storage node");
                }
                disks.add(FileDisk.openDisk(new DiskSettings(directory, DISK_MEMORY_BYTES, "salvage", "")));
                if (!sources.isEmpty() && SalvageSource.isBlankAfterQuarantine(disks.getLast())) {
                    continue;
                }
                SalvageSource source = SalvageSource.readSource(directory, disks.getLast(), shardId);
                sources.add(source);
                if (!source.history().equals(sources.getFirst().history())) {
                    throw new IOException("dataDirectory=" + directory + " has " + source.history() + ", expected "
                            + sources.getFirst().history());
                }
            }
            SalvageCandidates candidates =
                    new SalvageCandidates(sources.getFirst().history());
            for (int index = 0; index < disks.size(); index++) {
                candidates.addQuarantines(dataDirectories.get(index), disks.get(index));
            }
            try {
                return mergeSources(sources, candidates);
            } catch (IOException e) {
                throw new IOException(e.getMessage() + candidates.describeExclusions(), e);
            }
        } finally {
            disks.forEach(FileDisk::close);
        }
    }

    private static long mergeSources(List<SalvageSource> sources, SalvageCandidates candidates) throws IOException {
        SalvageSource target = sources.getFirst();
        try (StoreMerger merger = target.disk().createMerger(candidates.listPaths())) {
            Map<Path, ShardStore> copiesByPath = openCopies(merger, sources, candidates);
            List<CommittedLog> logs = sources.stream()
                    .map(source -> new CommittedLog(source, source.findCommittedSequence(copiesByPath)))
                    .sorted(Comparator.comparingLong(CommittedLog::lastSequence))
                    .toList();
            long sequence = copiesByPath.values().stream()
                    .mapToLong(ShardStore::getAppliedSequence)
                    .reduce(logs.getLast().lastSequence(), Math::max);
            copiesByPath.forEach((path, copy) ->
                    replayLogs(copy, logs, sequence).ifPresent(problem -> candidates.excludeStore(path, problem)));
            List<ShardStore> copies = candidates.listPaths().stream()
                    .map(path -> requireNonNull(copiesByPath.get(path)))
                    .toList();
            if (copies.isEmpty()) {
                throw new IOException("no quarantine can be opened and continued to sequence=" + sequence);
            }
            target.disk()
                    .installStore(merger.mergeCopies(copies), target.history().storeId())
                    .closeStore();
            return sequence;
        }
    }

    private static Map<Path, ShardStore> openCopies(
            StoreMerger merger, List<SalvageSource> sources, SalvageCandidates candidates) {
        Map<Path, ShardStore> copiesByPath = new LinkedHashMap<>();
        for (Path path : candidates.listPaths()) {
            ShardStore copy = merger.findCopy(path).orElse(null);
            if (copy == null) {
                candidates.excludeStore(path, "it cannot be opened");
            } else if (sources.stream().anyMatch(source -> source.isSequenceLost(copy.getAppliedSequence()))) {
                candidates.excludeStore(
                        path, "a forced recovery may have replaced its sequence=" + copy.getAppliedSequence());
            } else {
                copiesByPath.put(path, copy);
            }
        }
        return copiesByPath;
    }

    /** Returns why {@code copy} has not reached {@code sequence}, if it has not. */
    private static Optional<String> replayLogs(ShardStore copy, List<CommittedLog> logs, long sequence) {
        try {
            logs.forEach(log -> log.source().replayLog(copy, log.lastSequence()));
            return copy.getAppliedSequence() == sequence
                    ? Optional.empty()
                    : Optional.of("no log continues it after sequence=" + copy.getAppliedSequence());
        } catch (StoreDamageException e) {
            return Optional.of("it takes no writes: " + e.getMessage());
        }
    }

    private record CommittedLog(SalvageSource source, long lastSequence) {}
}
