package io.shardgate.server;

import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.file.StateFiles;
import io.shardgate.disk.log.DamagedLog;
import io.shardgate.storage.state.GroupSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The states and the damaged logs of a group whose members have all quarantined their whole directories. */
final class QuarantinedLogs {
    private static final Logger LOGGER = LoggerFactory.getLogger(QuarantinedLogs.class);

    private record Node(Path quarantine, SalvageState state) {}

    /** The newest saved state. */
    final SalvageState state;

    private final List<Path> logDirectories;

    /** The lowest index at which any of the logs has each term. */
    private final NavigableMap<Long, Long> firstIndexesByTerm = new TreeMap<>();

    /** {@code quarantines} are those of whole nodes. */
    QuarantinedLogs(List<Path> quarantines, int shardId) throws IOException {
        List<Node> nodes = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        for (Path quarantine : quarantines) {
            Path stateDirectory = quarantine.resolve("state");
            try {
                nodes.add(new Node(
                        quarantine,
                        SalvageState.decodeState(
                                quarantine,
                                StateFiles.inspectFile(stateDirectory, SalvageSource.MEMBER_FILE_NAME),
                                StateFiles.inspectFile(stateDirectory, GroupSnapshot.FILE_NAME),
                                shardId)));
            } catch (IOException | CorruptionException e) {
                failures.add(String.valueOf(e.getMessage()));
                LOGGER.warn("The log of {} is not used: {}", quarantine, e.getMessage());
            }
        }
        if (nodes.isEmpty()) {
            throw new IOException("no quarantine has a group state with the shard: " + String.join("; ", failures));
        } else if (nodes.stream()
                        .map(node -> node.state().history().group())
                        .distinct()
                        .count()
                > 1) {
            throw new IOException("the quarantines " + quarantines + " are of different groups or clusters");
        }
        state = nodes.stream()
                .map(Node::state)
                .max(Comparator.comparingLong(
                                (SalvageState saved) -> saved.history().recoveryTerm())
                        .thenComparingLong(saved -> saved.shard().sequence()))
                .orElseThrow();
        logDirectories = nodes.stream()
                .filter(node -> node.state().history().equals(state.history()))
                .map(node -> node.quarantine().resolve("log"))
                .toList();
        for (Path directory : logDirectories) {
            DamagedLog.visitEntries(
                    directory, (entry, index) -> firstIndexesByTerm.merge(entry.term(), index, Math::min));
        }
    }

    /** Applies every logged write that continues {@code copy}, committed or not. One log may have the entries that another has lost. */
    void replayLogs(ShardStore copy) throws IOException {
        state.skipLostRanges(copy, Long.MAX_VALUE);
        long formerSequence;
        do {
            formerSequence = copy.getAppliedSequence();
            for (Path directory : logDirectories) {
                DamagedLog.visitEntries(directory, (entry, index) -> {
                    if (!isReplaced(entry, index)) {
                        state.applyEntry(copy, entry, Long.MAX_VALUE);
                    }
                });
            }
        } while (copy.getAppliedSequence() > formerSequence);
    }

    private boolean isReplaced(LogEntry entry, long index) {
        return firstIndexesByTerm.tailMap(entry.term(), false).values().stream()
                .anyMatch(firstIndex -> firstIndex <= index);
    }
}
