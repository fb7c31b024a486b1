package io.shardgate.server;

import io.shardgate.core.admin.BalancerStatus;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.NodeStatus;
import io.shardgate.core.admin.ClusterStatus.PoolStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.ClusterStatus.TermChange;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.admin.ProcessStatus;
import io.shardgate.core.admin.TransactionStatus;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.RebuildProgress;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of the cluster's status, for the command line and for {@code /status.json}. */
public final class StatusJson {
    private static final double NANOS_PER_MILLI = 1e6;

    private StatusJson() {}

    public static ObjectNode toJson(ClusterStatus status) {
        ObjectNode json = JsonMapper.shared()
                .createObjectNode()
                .put("clusterId", Long.toHexString(status.clusterId()))
                .put("coordinator", status.coordinatorId())
                .put("ready", status.isReady())
                .put("formatLevel", status.formatLevel())
                .put("routerConnectionCount", status.subscribedRouterCount());
        status.problems().forEach(json.putArray("problems")::add);
        json.putArray("routers")
                .addAll(status.routers().stream().map(StatusJson::toJson).toList());
        json.putArray("coordinators")
                .addAll(status.coordinators().stream()
                        .map(coordinator -> toJson(coordinator).put("address", coordinator.address()))
                        .toList());
        json.putArray("groups")
                .addAll(status.groups().stream().map(StatusJson::toJson).toList());
        json.putArray("pools")
                .addAll(status.pools().stream().map(StatusJson::toJson).toList());
        json.putArray("nodes")
                .addAll(status.nodes().stream().map(StatusJson::toJson).toList());
        Set<Integer> pinnedIds = Set.copyOf(status.balancer().pinnedShardIds());
        json.putArray("shards")
                .addAll(status.shards().stream()
                        .map(shard -> toJson(shard).put("pinned", pinnedIds.contains(shard.shardId())))
                        .toList());
        json.putArray("termChanges")
                .addAll(status.termChanges().stream().map(StatusJson::toJson).toList());
        json.putArray("unresolvedTransactions")
                .addAll(status.unresolvedTransactions().stream()
                        .map(StatusJson::toJson)
                        .toList());
        json.setAll(toJson(status.moves()));
        status.placement().spareIds().forEach(json.putArray("spares")::add);
        ObjectNode placement = json.putObject("placement")
                .put("primarySpread", status.placement().primarySpread());
        status.placement().recentActions().forEach(placement.putArray("recentActions")::add);
        return json.set("balancer", toJson(status.balancer()));
    }

    private static ObjectNode toJson(ProcessStatus process) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("id", process.id())
                .put("running", process.isRunning())
                .put("version", convertEmptyToNull(process.version()));
    }

    public static ObjectNode toJson(BalancerStatus balancer) {
        ObjectNode json = JsonMapper.shared()
                .createObjectNode()
                .put("enabled", balancer.isEnabled())
                .put("splitEnabled", balancer.isSplitEnabled())
                .put("imbalance", balancer.imbalance())
                .put("runningMoveCount", balancer.runningMoveCount())
                .put("lastDecision", balancer.lastDecision());
        balancer.pinnedShardIds().forEach(json.putArray("pinnedShards")::add);
        return json;
    }

    private static ObjectNode toJson(GroupStatus group) {
        ObjectNode json = JsonMapper.shared()
                .createObjectNode()
                .put("id", group.groupId())
                .put("term", group.term())
                .put("primary", group.primary())
                .put("syncFollower", group.syncFollower())
                .put("asyncFollower", group.asyncFollower())
                .put("healthy", group.isHealthy())
                .put("serving", group.isServing())
                .put("draining", group.isDraining())
                .put("region", group.region())
                .put("shardCount", group.shardCount())
                .put("problem", group.problem());
        group.memberIds().forEach(json.putArray("members")::add);
        return json;
    }

    private static ObjectNode toJson(NodeStatus node) {
        NodeCapacity capacity = node.capacity();
        return JsonMapper.shared()
                .createObjectNode()
                .put("id", node.nodeId())
                .put("process", node.processId().isEmpty() ? node.nodeId() : node.processId())
                .put("version", convertEmptyToNull(node.version()))
                .put("address", node.address())
                .put("zone", convertEmptyToNull(node.location().zone()))
                .put("region", convertEmptyToNull(node.location().region()))
                .put("maxFormatLevel", node.maxFormatLevel())
                .put("group", node.groupId())
                .put("role", getRoleName(node))
                .put("running", node.isRunning())
                .put("verified", node.isVerified())
                .put("silenceMillis", node.silenceMillis())
                .put("term", node.term())
                .put("lastIndex", node.lastIndex())
                .put("commitIndex", node.commitIndex())
                .put("lagEntries", node.lagEntryCount())
                .put("lagMillis", node.lagMillis())
                .put("unappliedEntries", node.unappliedEntryCount())
                .put("diskFreeBytes", capacity == null ? null : capacity.freeBytes())
                .put("diskSizeBytes", capacity == null ? null : capacity.totalBytes())
                .put("openDescriptors", capacity == null ? null : capacity.openDescriptorCount())
                .put("descriptorLimit", capacity == null ? null : capacity.descriptorLimit())
                .put("problem", node.problem())
                .set("rebuild", toJson(node.rebuild()));
    }

    private static ObjectNode toJson(TermChange change) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("group", change.groupId())
                .put("term", change.term())
                .put("time", Instant.ofEpochMilli(change.timeMillis()).toString())
                .put("reason", change.reason());
    }

    private static ObjectNode toJson(ShardStatus shard) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("id", shard.shardId())
                .put("pool", shard.pool())
                .put("group", shard.groupId())
                .put("generation", shard.generation())
                .put("firstSlot", shard.firstSlot())
                .put("lastSlot", shard.lastSlot())
                .put("served", shard.isServed())
                .put("sequence", shard.sequence())
                .put("sizeBytes", shard.sizeBytes())
                .put("readsPerSecond", Math.round(shard.readsPerSecond()))
                .put("writesPerSecond", Math.round(shard.writesPerSecond()));
    }

    public static String getRoleName(NodeStatus node) {
        return switch (node.role()) {
            case PRIMARY -> "primary";
            case SYNC_FOLLOWER -> "syncFollower";
            case ASYNC_FOLLOWER -> "asyncFollower";
            case NONE -> "none";
        };
    }

    public static @Nullable String convertEmptyToNull(String text) {
        return text.isEmpty() ? null : text;
    }

    public static ObjectNode toJson(List<MoveStatus> moves) {
        ObjectNode json = JsonMapper.shared().createObjectNode();
        json.putArray("moves").addAll(moves.stream().map(StatusJson::toJson).toList());
        return json;
    }

    public static ObjectNode toJson(MoveStatus move) {
        ObjectNode json = JsonMapper.shared()
                .createObjectNode()
                .put("id", move.moveId())
                .put("shard", move.shardId())
                .put("sourceGroup", move.sourceGroupId())
                .put("targetGroup", move.targetGroupId())
                .put("initiator", formatName(move.initiator()))
                .put("phase", formatName(move.phase()))
                .put("startedAt", Instant.ofEpochMilli(move.startedAtMillis()).toString())
                .put("durationMillis", move.durationMillis())
                .put("estimatedRemainingMillis", move.estimatedRemainingMillis())
                .put("copiedBytes", move.copiedBytes())
                .put("totalBytes", move.totalBytes())
                .put("backlogBytes", move.backlogBytes())
                .put("writeBytesPerSecond", move.writeBytesPerSecond())
                .put("drainBytesPerSecond", move.drainBytesPerSecond())
                .put("throttleBytesPerSecond", move.throttleBytesPerSecond())
                .put("maxFreezeMillis", move.maxFreezeNanos() / NANOS_PER_MILLI)
                .put("freezeAttempts", move.freezeNanos().size())
                .put("reason", move.reason());
        ArrayNode freezes = json.putArray("freezeMillis");
        move.freezeNanos().forEach(nanos -> freezes.add(nanos / NANOS_PER_MILLI));
        return json;
    }

    public static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static @Nullable ObjectNode toJson(@Nullable RebuildProgress progress) {
        return progress == null
                ? null
                : JsonMapper.shared()
                        .createObjectNode()
                        .put("remainingShardCount", progress.remainingShardCount())
                        .put("copiedBytes", progress.copiedBytes())
                        .put("totalBytes", progress.totalBytes())
                        .put("bytesPerSecond", progress.bytesPerSecond())
                        .put("remainingSeconds", progress.remainingSeconds());
    }

    public static ObjectNode toJson(PoolStatus pool) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("name", pool.name())
                .put("firstShard", pool.firstShardId())
                .put("shardCount", pool.shardCount())
                .put("region", pool.region())
                .put("misplacedShardCount", pool.misplacedShardCount());
    }

    private static ObjectNode toJson(TransactionStatus transaction) {
        ObjectNode json = JsonMapper.shared()
                .createObjectNode()
                .put("attemptId", transaction.attemptId())
                .put("shard", transaction.shardId())
                .put("ageMillis", transaction.ageMillis())
                .put("state", transaction.isCommitted() ? "committed" : "locked")
                .put("homeKey", transaction.homeKey());
        transaction.participantKeys().forEach(json.putArray("participantKeys")::add);
        return json;
    }
}
