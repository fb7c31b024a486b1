package io.shardgate.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The cumulative clock ticks of each of the host's cores, by core number. */
record CoreTimes(Map<Integer, Ticks> ticksByCore) {
    record Ticks(long idleCount, long totalCount) {}

    static CoreTimes readTimes() throws IOException {
        return parseTimes(Files.readAllLines(Path.of("/proc/stat")));
    }

    static CoreTimes parseTimes(List<String> lines) {
        Map<Integer, Ticks> ticksByCore = new HashMap<>();
        for (String line : lines) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                // The fields are: core number, user, nice, system, idle, iowait, irq, softirq, steal.
                long[] fields = Arrays.stream(line.substring("cpu".length()).split(" ", -1))
                        .limit(9)
                        .mapToLong(Long::parseLong)
                        .toArray();
                ticksByCore.put(
                        (int) fields[0],
                        new Ticks(
                                fields[4] + fields[5],
                                Arrays.stream(fields).skip(1).sum()));
            }
        }
        return new CoreTimes(ticksByCore);
    }

    /** Returns the utilization of {@code cores} since {@code start}. */
    double computeBusyFraction(CoreTimes start, BitSet cores) {
        long idleCount = 0;
        long totalCount = 0;
        for (int core : cores.stream().toArray()) {
            Ticks first = start.ticksByCore.get(core);
            Ticks last = ticksByCore.get(core);
            if (first != null && last != null) {
                idleCount += last.idleCount - first.idleCount;
                totalCount += last.totalCount - first.totalCount;
            }
        }
        return (double) (totalCount - idleCount) / Math.max(1, totalCount);
    }

    /** Returns the host's load average of the last minute, divided by its core count. */
    double readLoadPerCore() throws IOException {
        return Double.parseDouble(Files.readString(Path.of("/proc/loadavg")).split(" ", 2)[0])
                / Math.max(1, ticksByCore.size());
    }
}
