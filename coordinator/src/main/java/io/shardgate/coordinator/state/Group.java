package io.shardgate.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.GroupRecord.Downtime;
import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.Message;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The coordinator's view of a storage group. */
public final class Group {
    private static final long COMMIT_FLOOR_WRITE_INTERVAL_MILLIS = 5_000;

    public final int id;
    public final CompleteLogs completeLogs;
    public final NodeHosts hosts;
    public final GroupConfirmation confirmation;

    /** The shards that the map places in this group. */
    final Set<Integer> shardIds = new TreeSet<>();
    /** The running moves into and out of this group. */
    private final List<Move> moves = new ArrayList<>();
    /** The primary's latest shard reports; absent until it has sent them to this coordinator. */
    @Nullable
    List<ShardReport> shardReports;

    /** The term and log index up to which the primary may omit unchanged state from its shard reports. */
    private @Nullable LogPosition shardBase;

    private final Map<String, Node> nodes;
    private final MetadataWriter writer;
    private GroupRecord stored;
    private boolean hasUnwrittenCommitFloor;
    private long nextCommitFloorWriteMillis = COMMIT_FLOOR_WRITE_INTERVAL_MILLIS;

    Group(GroupRecord stored, Map<String, Node> nodes, MetadataWriter writer, long metadataEpoch, long uptimeId) {
        this.id = stored.groupId();
        this.stored = stored;
        this.nodes = nodes;
        this.hosts = new NodeHosts(nodes);
        this.writer = writer;
        this.completeLogs = new CompleteLogs(this, metadataEpoch);
        this.confirmation = new GroupConfirmation(this, metadataEpoch, uptimeId);
    }

    public Set<Integer> getShardIds() {
        return Collections.unmodifiableSet(shardIds);
    }

    public void addMove(Move move) {
        moves.add(move);
    }

    public void removeMove(Move move) {
        moves.remove(move);
    }

    public List<Move> getMoves() {
        return Collections.unmodifiableList(moves);
    }

    public @Nullable List<ShardReport> getShardReports() {
        return shardReports;
    }

    public void setShardReports(@Nullable List<ShardReport> shardReports) {
        this.shardReports = shardReports;
    }

    public @Nullable LogPosition getShardBase() {
        return shardBase;
    }

    public void setShardBase(LogPosition shardBase) {
        this.shardBase = shardBase;
    }

    GroupRecord getRecord() {
        return stored;
    }

    /** Replaces the record and stores it. Node IDs change through {@link ClusterState#setMembership}, which indexes them. */
    public void updateRecord(UnaryOperator<GroupRecord> change) {
        GroupRecord changed = change.apply(stored);
        if (changed.allocatedTerm() < stored.allocatedTerm() || changed.appointedTerm() > changed.allocatedTerm()) {
            throw new IllegalStateException(
                    "groupId=" + id + " cannot go from allocatedTerm=" + stored.allocatedTerm() + " to allocatedTerm="
                            + changed.allocatedTerm() + " with appointedTerm=" + changed.appointedTerm());
        }
        if (!changed.getPhase().canFollow(getPhase())) {
            throw new IllegalStateException(
                    "groupId=" + id + " cannot go from phase=" + getPhase() + " to phase=" + changed.getPhase());
        }
        if (!changed.equals(stored)) {
            stored = changed;
            writer.putEntry(changed);
        }
    }

    public void recordBlankFollowerExclusion() {
        updateRecord(current -> current.withBlankFollowerExclusion(true));
    }

    /** Returns whether a release that excludes no blank follower ran in the last appointed term. */
    boolean isBeingUpgraded() {
        return stored.appointedTerm() > 0 && !stored.excludesBlankFollowers();
    }

    /** The heartbeat lacks the term of the last committed entry, which is at least the floor's if the entry is a later one. */
    public void learnCommitOfFollower(Node follower, long nowMillis) {
        LogPosition floor = stored.commitFloor();
        if (floor != null
                && follower.isVerified()
                && !isRecovering()
                && follower.getHeartbeat().lastTerm() == getAppointedTerm()) {
            raiseCommitFloor(
                    new LogPosition(floor.term(), follower.getHeartbeat().commitIndex()), nowMillis);
        }
    }

    /** The floor applies at once, and is written at intervals. */
    public void raiseCommitFloor(LogPosition committed, long nowMillis) {
        LogPosition floor = stored.commitFloor();
        if (floor == null || committed.compareTo(floor) > 0) {
            stored = stored.withCommitFloor(committed);
            hasUnwrittenCommitFloor = true;
        }
        if (hasUnwrittenCommitFloor && nowMillis >= nextCommitFloorWriteMillis) {
            hasUnwrittenCommitFloor = false;
            // All groups use the same multiples of the interval, so that their records share writes.
            nextCommitFloorWriteMillis =
                    (nowMillis / COMMIT_FLOOR_WRITE_INTERVAL_MILLIS + 1) * COMMIT_FLOOR_WRITE_INTERVAL_MILLIS;
            writer.putEntry(stored);
        }
    }

    public Membership getMembership() {
        return stored.membership();
    }

    public long getAllocatedTerm() {
        return stored.allocatedTerm();
    }

    public @Nullable GroupRoute getRoute() {
        return stored.route();
    }

    public GroupPhase getPhase() {
        return stored.getPhase();
    }

    public void enterPhase(GroupPhase phase) {
        updateRecord(current -> current.withPhase(phase));
    }

    public boolean isCreated() {
        return getPhase().isCreated();
    }

    public boolean isDraining() {
        return stored.isDraining();
    }

    public boolean isRecovering() {
        return getPhase() instanceof GroupPhase.Recovering;
    }

    long getAppointedTerm() {
        return stored.appointedTerm();
    }

    public boolean isRebuilding() {
        return getPhase() instanceof GroupPhase.Rebuilding;
    }

    public @Nullable Downtime getDowntime() {
        return stored.downtime();
    }

    public List<String> listMemberIds() {
        return getMembership().members().stream().map(Member::nodeId).toList();
    }

    /** Returns the region that all three members share, if there is one. */
    public @Nullable String findRegion() {
        List<String> regions = getMembership().members().stream()
                .map(member -> member.getLocation().region())
                .distinct()
                .toList();
        return regions.size() == 1 && !regions.getFirst().isEmpty() ? regions.getFirst() : null;
    }

    /** Returns whether all three members are in {@code region}. Every group is in the empty region. */
    public boolean isInRegion(String region) {
        return region.isEmpty() || region.equals(findRegion());
    }

    /** Returns whether the serving primary has reported a committed catalog that includes all of {@code catalog}. */
    public boolean hasCommittedPools(PoolCatalog catalog) {
        Node primary = findServingPrimary();
        PoolCatalog reported = primary == null ? null : primary.pools;
        return reported != null
                && reported.isCompatibleWith(catalog)
                && reported.mergeWith(catalog).equals(reported);
    }

    /** Returns a member that has sent a heartbeat. */
    public Node getNode(String nodeId) {
        return requireNonNull(nodes.get(nodeId));
    }

    /** Returns the members that have sent a heartbeat and satisfy {@code filter}. */
    public List<Node> listNodes(Predicate<Node> filter) {
        List<Node> matches = new ArrayList<>(3);
        for (Member member : getMembership().members()) {
            Node node = nodes.get(member.nodeId());
            if (node != null && filter.test(node)) {
                matches.add(node);
            }
        }
        return matches;
    }

    /** Returns the node ID of the last known primary, or an empty string. */
    public String getPrimaryId() {
        GroupRoute route = getRoute();
        return route == null ? "" : route.primary().nodeId();
    }

    /** Returns the primary of the allocated term, if it is running and has committed an entry of that term. */
    public @Nullable Node findServingPrimary() {
        Node node = nodes.get(getPrimaryId());
        return node != null
                        && node.isActive()
                        && node.isPrimaryOf(getAllocatedTerm())
                        && node.getHeartbeat().isServing()
                ? node
                : null;
    }

    public boolean isServing() {
        return findServingPrimary() != null;
    }

    public boolean isHealthy() {
        return isServing() && listNodes(this::isIntactMember).size() == 3;
    }

    /** Returns whether the group serves, and at least two of its members are verified. */
    public boolean isLive() {
        return isServing() && listNodes(this::isCurrentMember).size() >= 2;
    }

    /** Returns whether the node's heartbeats count for a rebuild. */
    public boolean hasReported(Node node) {
        return node.getRefusalReason().isEmpty() && hasJoinedOnDisk(node.getHeartbeat());
    }

    /** Returns whether the listed incarnation has sent {@code heartbeat}, or is the last one that joined on its disk. */
    boolean hasJoinedOnDisk(Heartbeat heartbeat) {
        Membership reported = heartbeat.membership();
        long listedIncarnation = getMembership().getMember(heartbeat.nodeId()).incarnation();
        return heartbeat.incarnation() == listedIncarnation
                || (reported != null && reported.hasIncarnation(heartbeat.nodeId(), listedIncarnation));
    }

    /** Returns whether both members other than {@code nodeId} are verified and intact under a serving primary. */
    public boolean hasQuorumWithout(String nodeId) {
        return isServing()
                && listNodes(node -> isIntactMember(node) && !node.getId().equals(nodeId))
                                .size()
                        == 2;
    }

    /** Counts the members other than {@code nodeId} that can answer a fence. */
    public int countActivePeers(String nodeId) {
        return listNodes(node -> node.isActive() && !node.getId().equals(nodeId))
                .size();
    }

    public List<Move> listOutgoingMoves() {
        return moves.stream()
                .filter(move -> move.getPlan().source().groupId() == id)
                .toList();
    }

    public void sendToPrimary(Message message) {
        Node primary = findServingPrimary();
        if (primary != null) {
            primary.sendMessage(message);
        }
    }

    /** Returns why the group is not healthy, or an empty string. */
    public String describeProblem() {
        List<String> problems = new ArrayList<>();
        if (!isServing()) {
            problems.add("no primary is serving");
        }
        if (isRebuilding()) {
            problems.add(
                    "the coordinators are rebuilding the group, which needs all three members on their own disks, or else a forced recovery; a group without shards also waits until every shard has an owner");
        }
        for (String nodeId : listMemberIds()) {
            Node node = nodes.get(nodeId);
            if (node == null || !node.isRunning()) {
                problems.add(nodeId + " sends no heartbeats");
            } else if (!node.getRefusalReason().isEmpty()) {
                problems.add(node.getRefusalReason());
            } else if (isRebuilding()) {
                if (!hasReported(node)) {
                    problems.add(nodeId + " does not have the disk of the listed process");
                }
            } else if (node.getHeartbeat().missingLogEnd() instanceof LogPosition(long term, long index)) {
                problems.add(nodeId + " has started on an old disk, which lacks its log up to term=" + term + " index="
                        + index);
            } else if (!node.isVerified()) {
                problems.add(nodeId + (node.getHeartbeat().isBlank() ? " is blank" : " is not verified"));
            } else if (node.isDamaged()) {
                node.getStoreHealth()
                        .damagedStores()
                        .forEach(store -> problems.add(
                                nodeId + " is repairing shard " + store.shardId() + ": " + store.reason()));
            } else if (isExcluded(nodeId)) {
                problems.add(nodeId + " is excluded from commits until it has caught up");
            } else if (!isCurrentMember(node)) {
                problems.add(nodeId + " has term=" + node.getHeartbeat().term() + ", expected " + getAllocatedTerm());
            }
        }
        if (isJoinBlocked()
                || (isAppointmentBlocked() && listNodes(Node::isActive).size() >= 2)) {
            problems.add(describeBlockedAppointment());
        }
        return String.join("; ", problems);
    }

    /** Returns whether the group has no primary, and gets none without a further disk or a forced recovery. */
    public boolean isAppointmentBlocked() {
        return getRoute() != null
                && !isRebuilding()
                && !isRecovering()
                && listNodes(node -> node.isActive() && node.isPrimaryOf(getAllocatedTerm()))
                        .isEmpty()
                && !AppointmentRule.canAppoint(this);
    }

    /** Returns whether two members run, and cannot confirm the group without the third. */
    private boolean isJoinBlocked() {
        return confirmation.isPending()
                && !isRebuilding()
                && !isRecovering()
                && listNodes(Node::isRunning).size() >= 2;
    }

    private String describeBlockedAppointment() {
        List<String> runningIds =
                listNodes(Node::isRunning).stream().map(Node::getId).toList();
        String awaitedMember = listMemberIds().stream()
                .filter(nodeId -> !runningIds.contains(nodeId))
                .findFirst()
                .orElse("each member");
        return "no running member can prove that it has every committed write, so start " + awaitedMember
                + " on its current disk, or run "
                + (AppointmentRule.canResume(this)
                        ? "'group resume --group " + id
                                + "' if no disk was restored, as after a power loss, and otherwise 'group recover'"
                        : "'group recover' if that disk is lost");
    }

    private boolean isIntactMember(Node node) {
        return isCurrentMember(node) && !node.isDamaged();
    }

    boolean isCurrentMember(Node node) {
        return !isRebuilding()
                && node.isVerified()
                && node.getHeartbeat().term() == getAllocatedTerm()
                && !isExcluded(node.getId());
    }

    /** Returns whether the serving primary has excluded the member from the commit set. */
    public boolean isExcluded(String nodeId) {
        Node primary = findServingPrimary();
        return primary != null
                && primary.getHeartbeat().excludedPosition() == getMembership().findPosition(nodeId);
    }
}
