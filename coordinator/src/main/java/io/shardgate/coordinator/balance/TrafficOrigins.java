package io.shardgate.coordinator.balance;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.coordinator.state.SustainedLoad;
import io.shardgate.core.message.MapMessage.TrafficReport;
import io.shardgate.core.runtime.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the region from which most of each unbound shard's requests keep coming, from the routers' reports. */
final class TrafficOrigins {
    /** It is above one half, so that a shard with evenly divided traffic does not alternate between two regions. */
    private static final double MIN_SHARE = 0.6;

    /** The required excess over one half, in standard deviations of an even division. It protects quiet shards from noise. */
    private static final double MIN_STANDARD_DEVIATIONS = 6;

    private static final long REPORT_VALIDITY_MILLIS = 2 * TrafficReport.INTERVAL_MILLIS;

    private record ReceivedReport(TrafficReport report, long receivedAtMillis) {}

    /** The consecutive intervals in which {@code region} has sent more than half of a shard's requests. */
    record Majority(String region, int intervalCount, double regionRequestCount, double totalRequestCount) {
        boolean isSignificant() {
            double standardDeviation = 0.5 / Math.sqrt(totalRequestCount);
            return getShare() >= Math.max(MIN_SHARE, 0.5 + MIN_STANDARD_DEVIATIONS * standardDeviation);
        }

        double getShare() {
            return regionRequestCount / totalRequestCount;
        }
    }

    private final Map<Peer, ReceivedReport> reportsByRouter = new LinkedHashMap<>();
    private final Map<Integer, Majority> majoritiesByShardId = new HashMap<>();

    void recordReport(Peer router, TrafficReport report, long nowMillis) {
        reportsByRouter.put(router, new ReceivedReport(report, nowMillis));
    }

    /** Returns null unless one region has a significant majority, which may be recent. */
    @Nullable
    Majority findMajority(int shardId) {
        Majority majority = majoritiesByShardId.get(shardId);
        return majority != null && majority.isSignificant() ? majority : null;
    }

    /** Returns null unless that majority has lasted as long as a change of load must. */
    @Nullable
    Majority findSustainedMajority(int shardId) {
        Majority majority = findMajority(shardId);
        return majority != null && majority.intervalCount() >= SustainedLoad.MAJORITY_COUNT ? majority : null;
    }

    void closeInterval(ClusterState state, long intervalMillis, long nowMillis) {
        reportsByRouter.values().removeIf(received -> nowMillis - received.receivedAtMillis() > REPORT_VALIDITY_MILLIS);
        Map<String, Map<Integer, Double>> countsByRegion = sumRequestCounts(intervalMillis);
        for (Shard shard : state.getShards()) {
            String topRegion = "";
            double topCount = 0;
            double reportedCount = 0;
            for (Map.Entry<String, Map<Integer, Double>> region : countsByRegion.entrySet()) {
                double count = region.getValue().getOrDefault(shard.id, 0.0);
                reportedCount += count;
                if (count > topCount) {
                    topCount = count;
                    topRegion = region.getKey();
                }
            }
            // Routers that cannot reach this coordinator send no report, but the shard's group still counts their
            // requests.
            double totalCount = Math.max(reportedCount, shard.load.sustained.getLatestRate() * intervalMillis / 1000);
            // Routers do not tell an export from other requests, so it may have come from the top region.
            topCount -= shard.load.sustained.getLatestExportRate() * intervalMillis / 1000;
            Group owner = state.getGroups().get(shard.getRoute().groupId());
            if (!shard.getBoundRegion().isEmpty()
                    || owner == null
                    || !owner.isServing()
                    || (totalCount > 0 && (topRegion.isEmpty() || 2 * topCount <= totalCount))) {
                majoritiesByShardId.remove(shard.id);
            } else if (totalCount > 0) {
                majoritiesByShardId.merge(
                        shard.id, new Majority(topRegion, 1, topCount, totalCount), TrafficOrigins::extendMajority);
            }
        }
    }

    private static Majority extendMajority(Majority earlier, Majority latest) {
        return earlier.region().equals(latest.region())
                ? new Majority(
                        latest.region(),
                        earlier.intervalCount() + 1,
                        earlier.regionRequestCount() + latest.regionRequestCount(),
                        earlier.totalRequestCount() + latest.totalRequestCount())
                : latest;
    }

    /** Scales each router's latest report to {@code intervalMillis}. The inner maps are by shard ID. */
    private Map<String, Map<Integer, Double>> sumRequestCounts(long intervalMillis) {
        Map<String, Map<Integer, Double>> countsByRegion = new TreeMap<>();
        for (ReceivedReport received : reportsByRouter.values()) {
            TrafficReport report = received.report();
            Map<Integer, Double> counts = countsByRegion.computeIfAbsent(report.region(), _ -> new HashMap<>());
            for (int index = 0; index < report.shardIds().size(); index++) {
                counts.merge(
                        report.shardIds().get(index),
                        (double) report.requestCounts().get(index) * intervalMillis / report.elapsedMillis(),
                        Double::sum);
            }
        }
        return countsByRegion;
    }
}
