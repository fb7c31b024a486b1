package io.shardgate.bench.report;

import org.jspecify.annotations.Nullable;

/**
 * The disk traffic of all storage processes during a phase, as {@code tools/storage_monitor.py} reports it.
 *
 * @param tableBytes the size of the table files of all replicas, at the end
 */
public record DiskUsage(long readBytes, long writtenBytes, long tableBytes) {
    public static final int REPLICA_COUNT = 3;

    private static final String TABLE_BYTES = "storage_table_bytes";

    /** Returns null unless there are monitors, and each one answered both times. */
    public static @Nullable DiskUsage computeUsage(ServerSample start, ServerSample end) {
        var monitors = end.metricsByProcess().keySet();
        if (monitors.isEmpty()
                || !monitors.stream()
                        .allMatch(monitor ->
                                start.hasMetric(monitor, TABLE_BYTES) && end.hasMetric(monitor, TABLE_BYTES))) {
            return null;
        }
        return new DiskUsage(
                (long) ServerUsage.sumIncrease(start, end, _ -> true, "storage_read_bytes_total"),
                (long) ServerUsage.sumIncrease(start, end, _ -> true, "storage_written_bytes_total"),
                (long) monitors.stream()
                        .mapToDouble(monitor -> end.getValue(monitor, TABLE_BYTES))
                        .sum());
    }
}
