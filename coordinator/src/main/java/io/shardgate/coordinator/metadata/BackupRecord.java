package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.BackupSettings;

/**
 * The stored settings of the continuous backup, which continues from the archive alone.
 *
 * @param lastPointNumber that of the last point that was written under this backupId, or 0. An outdated archive lacks that point
 */
@Tag(value = 480, level = 4)
public record BackupRecord(
        @Tag(1) BackupSettings settings, @Tag(940) long lastPointNumber) implements StoredMetadata.Entry {
    @Override
    public String getKey() {
        return "backup";
    }
}
