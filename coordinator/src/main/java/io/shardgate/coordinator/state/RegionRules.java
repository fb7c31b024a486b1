package io.shardgate.coordinator.state;

import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.PoolCatalog;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The rules that keep a bound pool's data in its region, and any other shard in the region where it is. */
public final class RegionRules {
    private RegionRules() {}

    /** Returns whether the shard has a known owner outside the region of its pool. */
    public static boolean isMisplaced(ClusterState state, Shard shard) {
        Group owner = state.getGroups().get(shard.getRoute().groupId());
        return owner != null && !owner.isInRegion(shard.getBoundRegion());
    }

    /** Returns the groups in {@code region}, or in any if that is empty, that are not draining. */
    public static List<Group> listReceivingGroups(ClusterState state, String region) {
        return state.getGroups().values().stream()
                .filter(group -> !group.isDraining() && group.isInRegion(region))
                .toList();
    }

    /** Returns the groups for a shard that must leave its owner. An unbound one changes region only with its region's last group. */
    public static List<Group> listEvacuationTargets(ClusterState state, Shard shard) {
        Group owner = state.getGroups().get(shard.getRoute().groupId());
        String ownerRegion = owner == null ? null : owner.findRegion();
        List<Group> permitted = listReceivingGroups(state, shard.getBoundRegion()).stream()
                .filter(group -> !group.equals(owner))
                .toList();
        List<Group> local = permitted.stream()
                .filter(group -> Objects.equals(group.findRegion(), ownerRegion))
                .toList();
        return local.isEmpty() ? permitted : local;
    }

    /** Returns why {@code newMember} may not take the position of {@code oldNodeId}, or an empty string. */
    public static String findMemberRefusal(ClusterState state, Group group, String oldNodeId, Member newMember) {
        String region = newMember.getLocation().region();
        if (region.equals(
                group.getMembership().getMember(oldNodeId).getLocation().region())) {
            return "";
        }
        PoolCatalog catalog = state.getPoolCatalog();
        return Stream.concat(
                        catalog.pools().stream()
                                .filter(pool ->
                                        state.listShards(pool).stream().anyMatch(shard -> shard.isInOrEntering(group))),
                        Stream.ofNullable(catalog.proposal())
                                .filter(pool -> pool.initialGroupIds().contains(group.id)))
                .filter(pool -> !pool.region().isEmpty() && !pool.region().equals(region))
                .findFirst()
                .map(pool -> "groupId=" + group.id + " holds pool '" + pool.name() + "', which is bound to region="
                        + pool.region() + ", but " + newMember.nodeId()
                        + (region.isEmpty() ? " has no --region" : " is in region=" + region))
                .orElse("");
    }

    /** Returns why the binding of the shard's pool forbids a move to {@code target}, or an empty string. */
    public static String findMoveRefusal(Shard shard, Group target) {
        return target.isInRegion(shard.getBoundRegion())
                ? ""
                : describeBinding(shard) + ", but groupId=" + target.id
                        + (target.findRegion() == null
                                ? " has no region that all of its members share"
                                : " is in region=" + target.findRegion());
    }

    /** Returns why a shard in or entering {@code source} has no other group to go to, or an empty string. */
    public static String findDrainRefusal(ClusterState state, Group source) {
        return state.getShards().stream()
                .filter(shard -> !shard.getBoundRegion().isEmpty() && shard.isInOrEntering(source))
                .filter(shard -> listReceivingGroups(state, shard.getBoundRegion()).stream()
                        .allMatch(source::equals))
                .findFirst()
                .map(shard -> describeBinding(shard) + ", and no other group there can receive shards")
                .orElse("");
    }

    public static String describeBinding(Shard shard) {
        return "shardId=" + shard.id + " is in pool '" + shard.getPoolName() + "', which is bound to region="
                + shard.getBoundRegion();
    }
}
