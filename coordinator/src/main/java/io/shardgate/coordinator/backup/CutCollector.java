package io.shardgate.coordinator.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.coordinator.state.Group;
import io.shardgate.core.message.BackupMessage.CutReply;
import io.shardgate.core.message.BackupMessage.CutRequest;
import io.shardgate.core.message.BackupMessage.GroupCut;
import io.shardgate.core.message.BackupMessage.ShardCut;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds a state that the whole cluster had at one instant (P8). It collects every primary's commit index twice, and begins the
 * second pass after the first has ended. If no index has changed, all groups had that state between the passes. A follower of the
 * same term shows in the second pass that its primary had no successor. The primaries hold their commits between the passes.
 */
final class CutCollector {
    private static final long MIN_HOLD_MILLIS = 10;
    private static final long PASS_TIMEOUT_MILLIS = 1_000;
    private static final long MAX_RETRY_PERIOD_MILLIS = 10_000;
    private static final int ATTEMPT_COUNT = 20;

    /** Later attempts may hold for longer, up to the freeze budget of a move. */
    private static final int SHORT_ATTEMPT_COUNT = 10;

    private final BackupContext context;
    private final Consumer<ClusterCut> callback;
    private int attemptCount;

    /** One request to every group, and its replies. */
    private final class Pass {
        final Map<Integer, Long> terms = listTerms();
        final NavigableMap<Integer, GroupCut> cuts = new TreeMap<>();
        final Set<Integer> confirmedGroupIds = new HashSet<>();
        final long servingGroupCount = context.state.getGroups().values().stream()
                .filter(Group::isServing)
                .count();
        final long startMillis = context.getMillis();
        final long timeMillis = context.coordinator.getWallClockMillis();
        final long maxHoldNanos;
        final boolean needsFollowers;
        final Consumer<Pass> endListener;
        final long requestId;
        boolean isSwitching;

        Pass(long maxHoldNanos, boolean needsFollowers, Consumer<Pass> endListener) {
            this.maxHoldNanos = maxHoldNanos;
            this.needsFollowers = needsFollowers;
            this.endListener = endListener;
            this.requestId = context.openRequest(CutReply.class, this::handleReply);
        }

        void startPass() {
            CutRequest request = new CutRequest(requestId, maxHoldNanos);
            Collection<Group> groups = context.state.getGroups().values();
            groups.forEach(group -> group.sendToPrimary(request));
            if (needsFollowers) {
                groups.forEach(group -> group.listNodes(node -> !node.getId().equals(group.getPrimaryId()))
                        .forEach(node -> node.sendMessage(request)));
            }
            context.scheduleTask(PASS_TIMEOUT_MILLIS, this::endPass);
        }

        void handleReply(CutReply reply) {
            if (!Objects.equals(terms.get(reply.groupId()), reply.term())) {
                return;
            } else if (reply.cut() == null) {
                confirmedGroupIds.add(reply.groupId());
            } else {
                cuts.put(reply.groupId(), reply.cut());
            }
            isSwitching |= reply.isSwitching();
            boolean lacksOnlyStoppedGroups = servingGroupCount < terms.size() && cuts.size() == servingGroupCount;
            if (hasAllReplies() || lacksOnlyStoppedGroups || (isSwitching && maxHoldNanos > 0)) {
                endPass();
            }
        }

        boolean hasAllReplies() {
            return cuts.size() == terms.size() && (!needsFollowers || confirmedGroupIds.size() == terms.size());
        }

        void endPass() {
            if (context.closeRequest(requestId)) {
                endListener.accept(this);
            }
        }
    }

    /** {@code callback} receives a cut that is not consistent if every attempt fails. */
    CutCollector(BackupContext context, Consumer<ClusterCut> callback) {
        this.context = context;
        this.callback = callback;
    }

    /** A pass without a hold comes first, so that a group which cannot take part delays no other. */
    void startAttempt() {
        attemptCount++;
        new Pass(0, false, probe -> {
                    if (probe.hasAllReplies() && !probe.isSwitching) {
                        new Pass(
                                        computeHoldNanos(probe),
                                        false,
                                        held -> new Pass(0, true, released -> comparePasses(held, released))
                                                .startPass())
                                .startPass();
                    } else {
                        retryAttempt(probe);
                    }
                })
                .startPass();
    }

    private long computeHoldNanos(Pass probe) {
        long minNanos = MILLISECONDS.toNanos(MIN_HOLD_MILLIS);
        long extraNanos = Math.max(0, context.coordinator.settings.maxFreezeNanos() - minNanos)
                * Math.max(0, attemptCount - SHORT_ATTEMPT_COUNT)
                / (ATTEMPT_COUNT - SHORT_ATTEMPT_COUNT);
        long roundTripMillis = context.hasSeveralRegions() ? context.getMillis() - probe.startMillis : 0;
        return minNanos + extraNanos + MILLISECONDS.toNanos(roundTripMillis);
    }

    private void comparePasses(Pass held, Pass released) {
        if (held.cuts.equals(released.cuts) && released.hasAllReplies() && isComplete(released)) {
            finishCut(released, true);
        } else {
            context.coordinator.metrics.voidedHolds.accept(1);
            retryAttempt(released);
        }
    }

    private void retryAttempt(Pass lastPass) {
        if (attemptCount < ATTEMPT_COUNT) {
            context.scheduleTask(
                    lastPass.startMillis
                            + Math.min(context.settings.intervalMillis(), MAX_RETRY_PERIOD_MILLIS) / ATTEMPT_COUNT
                            - context.getMillis(),
                    this::startAttempt);
        } else {
            finishCut(lastPass, false);
        }
    }

    /** The write shows that no other coordinator has allocated a term or added a group. */
    private void finishCut(Pass pass, boolean isConsistent) {
        ClusterCut cut = new ClusterCut(
                pass.cuts,
                context.state.getPoolCatalog().pools(),
                listShardIds(),
                pass.timeMillis,
                isComplete(pass),
                isConsistent);
        context.coordinator.writer.runWhenDurable(() -> context.scheduleTask(0, () -> callback.accept(cut)));
    }

    /** Old metadata may lack a group or a pool, so the reported owners must match the known shards. */
    private boolean isComplete(Pass pass) {
        List<Integer> ownedShardIds = pass.cuts.values().stream()
                .flatMap(cut -> cut.shards().stream())
                .filter(ShardCut::isOwner)
                .map(ShardCut::shardId)
                .sorted()
                .toList();
        return pass.terms.equals(listTerms())
                && pass.cuts.size() == pass.terms.size()
                && ownedShardIds.equals(List.copyOf(listShardIds()));
    }

    private Set<Integer> listShardIds() {
        return context.state.getShards().stream().map(shard -> shard.id).collect(Collectors.toCollection(TreeSet::new));
    }

    private Map<Integer, Long> listTerms() {
        Map<Integer, Long> terms = new HashMap<>();
        context.state.getGroups().forEach((groupId, group) -> terms.put(groupId, group.getAllocatedTerm()));
        return terms;
    }
}
