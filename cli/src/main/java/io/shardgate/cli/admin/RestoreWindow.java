package io.shardgate.cli.admin;

import io.shardgate.backup.format.PointName;
import io.shardgate.cli.text.Output;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** The times of an archive's oldest and newest restore point. Both are 0 if it has none. */
record RestoreWindow(long earliestMillis, long latestMillis) {
    static RestoreWindow fromPoints(List<PointName> points) {
        List<PointName> consistent =
                points.stream().filter(PointName::isConsistent).toList();
        return consistent.isEmpty()
                ? new RestoreWindow(0, 0)
                : new RestoreWindow(
                        consistent.getFirst().timeMillis(), consistent.getLast().timeMillis());
    }

    static String formatTime(long timeMillis) {
        return Instant.ofEpochMilli(timeMillis).toString();
    }

    String formatText() {
        return latestMillis == 0
                ? "no restore point"
                : "restore points from " + formatTime(earliestMillis) + " to " + formatTime(latestMillis);
    }

    ObjectNode createJson() {
        return Output.createObject()
                .put("earliestRestoreTime", latestMillis == 0 ? null : formatTime(earliestMillis))
                .put("latestRestoreTime", latestMillis == 0 ? null : formatTime(latestMillis));
    }
}
