package io.shardgate.server;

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
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores a shard that is damaged on every member, from the readable rows of their quarantines and from their logs. */
public final class ShardSalvage {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardSalvage.class);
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
                SalvageSource source = SalvageSource.readSource(directory, disks.getLast(), shardId);
                sources.add(source);
                if (!source.history().equals(sources.getFirst().history())) {
                    throw new IOException("dataDirectory=" + directory + " has " + source.history() + ", expected "
                            + sources.getFirst().history());
                }
            }
            return mergeSources(sources);
        } finally {
            disks.forEach(FileDisk::close);
        }
    }

    private static long mergeSources(List<SalvageSource> sources) throws IOException {
        SalvageSource target = sources.getFirst();
        List<Path> quarantines = sources.stream()
                .flatMap(source -> source.listQuarantines().stream())
                .toList();
        try (StoreMerger merger = target.disk().createMerger(quarantines)) {
            List<CommittedLog> logs = sources.stream()
                    .map(source -> new CommittedLog(source, source.findCommittedSequence(merger)))
                    .sorted(Comparator.comparingLong(CommittedLog::lastSequence))
                    .toList();
            long sequence = logs.getLast().lastSequence();
            List<ShardStore> copies = new ArrayList<>();
            sources.forEach(source -> copies.addAll(source.listCopies(merger)));
            copies.removeIf(copy -> !replayLogs(copy, logs));
            if (copies.isEmpty()) {
                throw new IOException(
                        "none of quarantines=" + quarantines + " can be opened and continued to sequence=" + sequence);
            }
            target.disk()
                    .installStore(merger.mergeCopies(copies), target.history().storeId())
                    .closeStore();
            return sequence;
        }
    }

    /** Returns whether {@code copy} has reached the end of the last of {@code logs}. */
    private static boolean replayLogs(ShardStore copy, List<CommittedLog> logs) {
        try {
            logs.forEach(log -> log.source().replayLog(copy, log.lastSequence()));
            return copy.getAppliedSequence() == logs.getLast().lastSequence();
        } catch (StoreDamageException e) {
            LOGGER.warn("Ignoring a quarantine that takes no writes: {}", e.getMessage());
            return false;
        }
    }

    private record CommittedLog(SalvageSource source, long lastSequence) {}
}
