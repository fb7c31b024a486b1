package io.shardgate.server;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.FileDisk;
import io.shardgate.disk.file.StateFiles;
import io.shardgate.disk.store.StoreCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The quarantined stores of one shard. Invariant: each of them is either listed, or has a reason for its exclusion. */
final class SalvageCandidates {
    private static final Logger LOGGER = LoggerFactory.getLogger(SalvageCandidates.class);

    private final SalvageSource.History history;
    private final List<Path> paths = new ArrayList<>();
    private final List<String> exclusions = new ArrayList<>();

    SalvageCandidates(SalvageSource.History history) {
        this.history = history;
    }

    /** Adds the quarantined stores in the data directory {@code directory}, and those within its quarantined nodes. */
    void addQuarantines(Path directory, FileDisk disk) {
        for (Quarantine quarantine : disk.listQuarantines()) {
            Path path = directory.resolve(quarantine.name());
            if (quarantine.storeId() != null
                    && quarantine.storeId().shardId() != history.storeId().shardId()) {
                continue;
            }
            if (quarantine.hasDifferentContent()) {
                excludeStore(path, "its rows may differ from the group's: " + quarantine.reason());
            } else if (quarantine.storeId() == null) {
                addStoreOfNode(path);
            } else if (quarantine.storeId().equals(history.storeId())) {
                paths.add(path);
            } else {
                excludeStore(path, "it has " + quarantine.storeId() + ", expected " + history.storeId());
            }
        }
    }

    List<Path> listPaths() {
        return List.copyOf(paths);
    }

    void excludeStore(Path path, String reason) {
        paths.remove(path);
        exclusions.add(path + " is not used, because " + reason);
        LOGGER.warn("{}", exclusions.getLast());
    }

    /** Returns text to append to an error message. */
    String describeExclusions() {
        return exclusions.isEmpty() ? "" : "; " + String.join("; ", exclusions);
    }

    private void addStoreOfNode(Path quarantine) {
        try {
            byte[] content = StateFiles.inspectFile(quarantine.resolve("state"), SalvageSource.MEMBER_FILE_NAME);
            SalvageSource.GroupIdentity group =
                    content == null ? null : new RecordCodec<>(SalvageSource.GroupIdentity.class).decodeRecord(content);
            if (!history.group().equals(group)) {
                excludeStore(quarantine, "its member file has " + group + ", expected " + history.group());
                return;
            }
            // A longer name has a higher revision.
            String prefix = StoreCatalog.formatNamePrefix(history.storeId());
            DurableFiles.listDirectory(quarantine.resolve("stores")).stream()
                    .filter(path -> String.valueOf(path.getFileName()).startsWith(prefix))
                    .max(Comparator.<Path>comparingInt(path -> path.toString().length())
                            .thenComparing(Comparator.naturalOrder()))
                    .ifPresentOrElse(paths::add, () -> excludeStore(quarantine, "it lacks " + history.storeId()));
        } catch (IOException | CorruptionException e) {
            excludeStore(quarantine, "it cannot be read: " + e.getMessage());
        }
    }
}
