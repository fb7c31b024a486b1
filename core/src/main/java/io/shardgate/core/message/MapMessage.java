package io.shardgate.core.message;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.SurveyMessage.ObservedCommit;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MapChecksums;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import java.util.List;

/** Messages between a router and a coordinator. Only the elected coordinator answers. */
public sealed interface MapMessage extends Message {
    /**
     * Subscribes the connection to updates after {@code version} of {@code streamId}; both are 0 at first. The
     * coordinator always answers with a {@link MapUpdate}, so a router repeats it as a keep-alive.
     *
     * @param checksums the router's {@link MapChecksums}, which replace {@code version} in another stream
     * @param laterRoutes the routes that the router knew, and whose terms are above the published ones
     * @param lastCommits those of the primaries that the router has lost, and of which it knows no successor
     */
    @Tag(120)
    record MapSubscribe(
            @Tag(1) long streamId,
            @Tag(2) long version,
            @Tag(3) List<Integer> checksums,
            @Tag(4) int maxFormatLevel,
            @Tag(5) String routerId,
            @Tag(20) List<GroupRoute> laterRoutes,
            @Tag(21) List<ObservedCommit> lastCommits)
            implements MapMessage {
        /** Creates the subscription of a router of this release. */
        public MapSubscribe(long streamId, long version, List<Integer> checksums) {
            this(streamId, version, checksums, FormatLevels.MAX_SUPPORTED, "", List.of(), List.of());
        }
    }

    /**
     * Tells every coordinator that a router process is running, or is stopping after SIGTERM. It has no answer.
     *
     * @param problem what an operator must correct on the router, or an empty string
     */
    @Tag(135)
    record RouterHeartbeat(
            @Tag(1) String routerId,
            @Tag(2) boolean isStopping,
            @Tag(3) String problem,
            @Tag(1000) String version) implements MapMessage {}

    /** Tells every coordinator that a TLS certificate of a process expires soon, or has expired. It has no answer. */
    @Tag(value = 136, level = 4)
    record CertificateReport(
            @Tag(1) String nodeId,
            @Tag(2) String subject,
            @Tag(3) long expiryMillis) implements MapMessage {}

    /**
     * The routes that changed after {@code baseVersion}, or, if that is 0, all routes of the buckets whose checksums
     * differ from the subscription's. {@code streamId} changes with each coordinator election. Within one stream, a
     * router keeps the newer of its own route and the listed one.
     * {@code shardCount} is that of the default pool, or 0 before the cluster is initialized. {@code pools} is empty unless
     * it changed after {@code baseVersion}.
     *
     * @param minRecoveryTimeMillis exceeds the time of every past forced recovery, and of no later one; 0 from release 0.3.0
     */
    @Tag(121)
    record MapUpdate(
            @Tag(1) long clusterId,
            @Tag(2) int shardCount,
            @Tag(3) long streamId,
            @Tag(4) long baseVersion,
            @Tag(5) long version,
            @Tag(6) List<ShardRoute> shards,
            @Tag(7) List<GroupRoute> groups,
            @Tag(8) List<Integer> removedGroupIds,
            @Tag(9) PoolCatalog pools,
            @Tag(620) long minRecoveryTimeMillis)
            implements MapMessage {
        /** The {@code minRecoveryTimeMillis} of a cluster without a forced recovery. */
        public static final long NO_RECOVERY_TIME_MILLIS = 1;

        public MapUpdate(
                long clusterId,
                int shardCount,
                long streamId,
                long baseVersion,
                long version,
                List<ShardRoute> shards,
                List<GroupRoute> groups,
                List<Integer> removedGroupIds,
                PoolCatalog pools) {
            this(
                    clusterId,
                    shardCount,
                    streamId,
                    baseVersion,
                    version,
                    shards,
                    groups,
                    removedGroupIds,
                    pools,
                    NO_RECOVERY_TIME_MILLIS);
        }
    }

    /**
     * The requests that one event loop of a router has routed, by shard. Routers send it only in a cluster of several regions.
     *
     * @param region empty if the router has none
     */
    @Tag(401)
    record TrafficReport(
            @Tag(1) String region,
            @Tag(2) long elapsedMillis,
            @Tag(3) List<Integer> shardIds,
            @Tag(4) List<Integer> requestCounts)
            implements MapMessage {
        public static final long INTERVAL_MILLIS = 4_000;
    }

    /**
     * The shards that need an operator, or have not served for {@link #MIN_OUTAGE_MILLIS}. The coordinator repeats it while there are any.
     */
    @Tag(410)
    record OutageNotice(@Tag(1) long clusterId, @Tag(2) List<Integer> shardIds) implements MapMessage {
        public static final long MIN_OUTAGE_MILLIS = 15_000;
        public static final long INTERVAL_MILLIS = 500;
    }
}
