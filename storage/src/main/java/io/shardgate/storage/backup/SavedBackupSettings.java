package io.shardgate.storage.backup;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.BackupSettings;
import io.shardgate.storage.runtime.NodeContext;

/** The newest backup settings that this member has received, in a state file from which old or lost metadata is repaired. */
final class SavedBackupSettings {
    private static final String FILE_NAME = "backup";
    private static final RecordCodec<BackupSettings> CODEC = new RecordCodec<>(BackupSettings.class);

    private final NodeContext context;
    private BackupSettings settings;

    /** Reads the file on the calling thread. A restored directory has the settings of another {@code clusterId}. */
    SavedBackupSettings(NodeContext context, long clusterId) {
        this.context = context;
        BackupSettings saved = context.readOptionalStateFile(FILE_NAME, CODEC, BackupSettings.NONE);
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
}
