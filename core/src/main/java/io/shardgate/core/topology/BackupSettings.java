package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * The configuration of a cluster's continuous backup. Each member stores a copy, from which old or lost metadata is repaired.
 *
 * @param clusterId the only cluster that may use these settings; a restored copy of the metadata must not
 * @param version increases with each change
 * @param backupId random; it changes when a stopped backup starts again
 * @param url empty while the backup is stopped, which keeps the other options for its next start
 * @param checkpointBytesPerSecond the rate at which each group reads rows for checkpoints
 * @param startVersion the first version with this {@code backupId}, or 0 if release 0.3.0 has stored these settings
 * @param stoppedUrls the archives of this cluster's stopped backups, which must still learn of a scrub's difference
 */
public record BackupSettings(
        @Tag(1) long clusterId,
        @Tag(2) long version,
        @Tag(3) long backupId,
        @Tag(4) String url,
        @Tag(5) long intervalMillis,
        @Tag(6) long retentionMillis,
        @Tag(7) long checkpointBytesPerSecond,
        @Tag(640) long startVersion,
        @Tag(1020) List<String> stoppedUrls) {
    public static final BackupSettings NONE = new BackupSettings(0, 0, 0, "", 0, 0, 0, 0, List.of());

    public BackupSettings createStopped(long newClusterId, long newVersion, List<String> newStoppedUrls) {
        return new BackupSettings(
                newClusterId,
                newVersion,
                0,
                "",
                intervalMillis,
                retentionMillis,
                checkpointBytesPerSecond,
                0,
                newStoppedUrls);
    }

    public long getStartVersion() {
        return startVersion == 0 ? version : startVersion;
    }

    public boolean isRunning() {
        return !url.isEmpty();
    }
}
