package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.BackupSettings;

/** The stored settings of the continuous backup. Its progress is stored in the archive alone. */
@Tag(value = 480, level = 4)
public record BackupRecord(@Tag(1) BackupSettings settings) implements StoredMetadata.Entry {
    @Override
    public String getKey() {
        return "backup";
    }
}
