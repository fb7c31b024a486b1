package io.shardgate.storage.backup;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.storage.runtime.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest backup settings that this member has received, in a state file from which old or lost metadata is repaired. */
final class SavedBackupSettings {
    private static final Logger LOGGER = LoggerFactory.getLogger(SavedBackupSettings.class);
    private static final String FILE_NAME = "backup";
    private static final RecordCodec<BackupSettings> CODEC = new RecordCodec<>(BackupSettings.class);

    private final NodeContext context;
    private BackupSettings settings;

    /** Reads the file on the calling thread. A restored directory has the settings of another {@code clusterId}. */
    SavedBackupSettings(NodeContext context, long clusterId) {
        this.context = context;
        BackupSettings saved = readSettings(context);
        this.settings = saved.clusterId() == clusterId ? saved : BackupSettings.NONE;
    }

    BackupSettings getSettings() {
        return settings;
    }

    void saveSettings(BackupSettings newSettings) {
        if (!newSettings.equals(settings)) {
            settings = newSettings;
            byte[] content = CODEC.encodeRecord(newSettings);
            context.runBlocking(
                    WorkerLane.MAINTENANCE, () -> context.disk().writeStateFile(FILE_NAME, content), () -> {});
        }
    }

    /** The coordinator and every other member have a copy, so damage is no reason to rebuild the node. */
    private static BackupSettings readSettings(NodeContext context) {
        try {
            byte[] content = context.disk().readStateFile(FILE_NAME);
            return content == null ? BackupSettings.NONE : CODEC.decodeRecord(content);
        } catch (CorruptionException e) {
            LOGGER.warn("Ignoring the damaged state file={}: {}", FILE_NAME, e.getMessage());
            return BackupSettings.NONE;
        }
    }
}
