package io.shardgate.server.restore;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.disk.file.StateFiles;
import io.shardgate.disk.log.LogRange;
import io.shardgate.disk.store.StoreCatalog;
import io.shardgate.disk.store.StoreInspector;
import io.shardgate.server.MemberDirectories;
import io.shardgate.storage.state.GroupSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A storage directory is whole if it has the log entries and the stores that its group state names. */
final class DirectoryDefects {
    /** Each release that supports this format level writes the file {@code last-blocks}. */
    private static final int BLOCK_BACKUPS_LEVEL = 3;

    private DirectoryDefects() {}

    /** {@code fileNames} are the paths of the files in {@code directory}, relative to it. */
    static List<String> listDefects(Path directory, Set<String> fileNames) throws IOException {
        try {
            LogRange log = LogRange.inspectDirectory(directory.resolve("live/log"));
            byte[] content = StateFiles.inspectFile(
                    directory.resolve(MemberDirectories.STATE_DIRECTORY), GroupSnapshot.FILE_NAME);
            if (content == null) {
                return log.firstIndex() == 1 && log.lastIndex() > 0 ? List.of() : List.of("lacks its group state");
            }
            GroupSnapshot saved = GroupSnapshot.decodeSnapshot(content, FormatLevels.MAX_SUPPORTED);
            List<String> defects = new ArrayList<>();
            if (log.firstIndex() > saved.replayIndex() || log.lastIndex() < saved.index()) {
                defects.add("lacks log segments: it has indexes " + log.firstIndex() + ".." + log.lastIndex()
                        + ", and needs " + saved.replayIndex() + ".." + saved.index());
            }
            if (!log.hasBlockBackups() && saved.formatLevel() >= BLOCK_BACKUPS_LEVEL) {
                defects.add("lacks live/log/last-blocks or a part of it, so the end of its log is unknown");
            }
            for (GroupSnapshot.Shard shard : saved.listStoredShards()) {
                String prefix = "live/stores/" + StoreCatalog.formatNamePrefix(shard.getStoreId());
                if (fileNames.stream().noneMatch(name -> name.startsWith(prefix) && name.endsWith("/CURRENT"))) {
                    defects.add("lacks the store of shardId=" + shard.route().shardId());
                } else {
                    StoreInspector.findDefect(directory.resolve("live/stores"), shard.getStoreId())
                            .ifPresent(defect -> defects.add("has a damaged store of shardId="
                                    + shard.route().shardId() + ": " + defect));
                }
            }
            return defects;
        } catch (CorruptionException e) {
            // The manifest must not depend on the location of the copy.
            return List.of("is damaged: " + String.valueOf(e.getMessage()).replace(directory + "/", ""));
        }
    }
}
