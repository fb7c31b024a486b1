package io.shardgate.cli.admin;

import io.shardgate.cli.text.Table;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.ClusterStatus.NodeStatus;
import io.shardgate.core.topology.RebuildProgress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Renders the progress of the members that are copying stores from their peers. */
final class RebuildReport {
    private RebuildReport() {}

    static List<String> formatRebuilds(List<NodeStatus> nodes) {
        return nodes.stream()
                .flatMap(node ->
                        Stream.ofNullable(node.rebuild()).map(progress -> formatRebuild(node.nodeId(), progress)))
                .toList();
    }

    private static String formatRebuild(String nodeId, RebuildProgress progress) {
        return String.format(
                Locale.ROOT,
                "Rebuilding %s: %s of %s at %s/s; shards left: %d; time left: %s",
                Table.escapeControlCharacters(nodeId),
                Units.formatSize(progress.copiedBytes()),
                Units.formatSize(progress.totalBytes()),
                Units.formatSize(progress.bytesPerSecond()),
                progress.remainingShardCount(),
                progress.remainingSeconds() < 0
                        ? "unknown"
                        : Units.formatDuration(Duration.ofSeconds(progress.remainingSeconds())));
    }
}
