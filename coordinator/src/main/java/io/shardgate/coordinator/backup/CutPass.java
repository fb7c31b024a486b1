package io.shardgate.coordinator.backup;

import io.shardgate.backup.format.PointName;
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
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One {@link CutRequest} to every group. It counts only the replies in the terms that were allocated at its start. */
final class CutPass {
    final NavigableMap<Integer, GroupCut> cuts = new TreeMap<>();
    final long startMillis;
    private final long wallClockMillis;
    private final BackupContext context;
    private final long maxHoldNanos;
    private final boolean needsFollowers;
    private final Consumer<CutPass> endListener;
    private final Map<Integer, Long> terms;
    private final long servingGroupCount;
    private final Set<Integer> confirmedGroupIds = new HashSet<>();
    private final long requestId;
    private boolean isSwitching;

    /** The highest lower bound of this pass's start by the clocks of any group, or 0. */
    private long groupTimeMillis;

    /** The lowest upper bound of any group. */
    private long maxTimeMillis = Long.MAX_VALUE;

    /** The latest clock of the groups without a majority of clocks, or 0. */
    private long disputedTimeMillis;

    private CutPass(BackupContext context, long maxHoldNanos, boolean needsFollowers, Consumer<CutPass> endListener) {
        this.context = context;
        this.maxHoldNanos = maxHoldNanos;
        this.needsFollowers = needsFollowers;
        this.endListener = endListener;
        this.terms = listTerms();
        this.servingGroupCount = context.state.getGroups().values().stream()
                .filter(Group::isServing)
                .count();
        this.startMillis = context.getMillis();
        this.wallClockMillis = context.coordinator.getWallClockMillis();
        this.requestId = context.openRequest(CutReply.class, this::handleReply);
    }

    static void startPass(
            BackupContext context, long maxHoldNanos, boolean needsFollowers, Consumer<CutPass> endListener) {
        CutPass pass = new CutPass(context, maxHoldNanos, needsFollowers, endListener);
        CutRequest request = new CutRequest(pass.requestId, maxHoldNanos);
        Collection<Group> groups = context.state.getGroups().values();
        groups.forEach(group -> group.sendToPrimary(request));
        if (needsFollowers) {
            groups.forEach(group -> group.listNodes(node -> !node.getId().equals(group.getPrimaryId()))
                    .forEach(node -> node.sendMessage(request)));
        }
        context.scheduleTask(PointName.CUT_TIMEOUT_MILLIS, pass::endPass);
    }

    /** Returns whether a primary has refused to hold its commits, or would have. */
    boolean isSwitching() {
        return isSwitching;
    }

    /**
     * Returns the Unix time of this pass's start. The members' clocks outvote a wrong one of the coordinator. A disputed time is the
     * latest clock, so that no restore to an earlier time gets this pass's writes.
     */
    long getTimeMillis() {
        return isTimeDisputed()
                ? Math.max(wallClockMillis, disputedTimeMillis)
                : Math.max(groupTimeMillis, Math.min(wallClockMillis, maxTimeMillis));
    }

    /** The coordinator's clock settles no dispute, because it may be that of a member's host. */
    boolean isTimeDisputed() {
        return groupTimeMillis == 0 && disputedTimeMillis != 0;
    }

    boolean hasAllReplies() {
        return cuts.size() == terms.size() && (!needsFollowers || confirmedGroupIds.size() == terms.size());
    }

    /** Old metadata may lack a group or a pool, so the reported owners must also match the known shards. */
    boolean isComplete() {
        List<Integer> ownedShardIds = streamShards()
                .filter(ShardCut::isOwner)
                .map(ShardCut::shardId)
                .sorted()
                .toList();
        return terms.equals(listTerms())
                && cuts.size() == terms.size()
                && ownedShardIds.equals(List.copyOf(context.listShardIds()));
    }

    Stream<ShardCut> streamShards() {
        return cuts.values().stream().flatMap(cut -> cut.shards().stream());
    }

    private void handleReply(CutReply reply) {
        if (!Objects.equals(terms.get(reply.groupId()), reply.term())) {
            return;
        } else if (reply.cut() == null) {
            confirmedGroupIds.add(reply.groupId());
        } else {
            cuts.put(reply.groupId(), reply.cut());
        }
        if (reply.minTimeMillis() != 0) {
            long minStartMillis = reply.minTimeMillis() - (context.getMillis() - startMillis);
            groupTimeMillis = Math.max(groupTimeMillis, minStartMillis);
            maxTimeMillis = Math.min(maxTimeMillis, reply.maxTimeMillis());
        }
        disputedTimeMillis = Math.max(disputedTimeMillis, reply.disputedTimeMillis());
        isSwitching |= reply.isSwitching();
        boolean lacksOnlyStoppedGroups = servingGroupCount < terms.size() && cuts.size() == servingGroupCount;
        if (hasAllReplies() || lacksOnlyStoppedGroups || (isSwitching && maxHoldNanos != 0)) {
            endPass();
        }
    }

    private void endPass() {
        if (context.closeRequest(requestId)) {
            endListener.accept(this);
        }
    }

    private Map<Integer, Long> listTerms() {
        Map<Integer, Long> allocatedTerms = new HashMap<>();
        context.state.getGroups().forEach((groupId, group) -> allocatedTerms.put(groupId, group.getAllocatedTerm()));
        return allocatedTerms;
    }
}
