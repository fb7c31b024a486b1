package io.shardgate.backup.format;

/** Names the rows of a shard at one sequence. Members divide them into different parts, so each upload has its own ID. */
public record CheckpointName(int shardId, long sequence, long checkpointId) {
    static String formatDirectory(int shardId) {
        return "shards/" + shardId + "/checkpoints";
    }

    String formatPath(String suffix) {
        return formatDirectory(shardId) + "/" + formatPrefix() + suffix;
    }

    String formatPrefix() {
        return ClusterArchive.formatNumber(sequence) + "-" + Long.toHexString(checkpointId) + "-";
    }
}
