package io.shardgate.core.admin;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.BackupSettings;

/**
 * The state of the continuous backup.
 *
 * @param earliestRestoreMillis the time of the archive's oldest restore point, or 0
 * @param latestRestoreMillis the time of the archive's newest restore point, or 0
 * @param hasOwnRestorePoint the newest restore point is from after the last start of the backup
 * @param missingCheckpointCount the number of shards without a checkpoint, which all prevent new restore points
 * @param problem why restore points are late, or an empty string
 */
public record BackupStatus(
        @Tag(1) BackupSettings settings,
        @Tag(2) long earliestRestoreMillis,
        @Tag(3) long latestRestoreMillis,
        @Tag(4) boolean hasOwnRestorePoint,
        @Tag(5) int missingCheckpointCount,
        @Tag(6) String problem) {}
