package io.shardgate.core.message;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.ClockReading;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ProcessDescription;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.core.topology.StoreHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages between a storage node and a coordinator. The node connects; the coordinator sends on that connection. A
 * node sends to every coordinator until one answers, and only the elected one answers.
 */
public sealed interface ControlMessage extends Message {
    /**
     * Sent every 100 ms (300 ms while the node is idle), and at once after a change of role, verification, primary
     * contact or shard ownership.
     *
     * @param clusterId 0, and {@code groupId} -1, on a blank disk that has not joined
     * @param hasJoined false until this incarnation has received a {@link JoinGrant}
     * @param isBlank the stored member list does not name {@code diskId}
     * @param route the roles in {@code term}; absent while the node knows no primary of that term
     * @param isServing the node is the primary, and an entry of its term has committed
     * @param primarySilenceMillis on a follower, the time since the last message of the primary, without its own stalls
     * @param isPrimaryDisconnected on a follower, the primary's connection closed after its last message
     * @param commitStallMillis on a primary, the time for which entries have waited without commit progress
     * @param shards from a serving primary once a second, after a change, and when asked
     * @param joinListVersion until the node has joined, the version of the member list that its join replaces
     * @param minListVersion see {@link ListFence}
     * @param excludedPosition as in {@link FenceReply}
     * @param needsNewTerm the node is a primary that can commit only with the follower that it has excluded
     * @param storedShardIds the shards with a store in the data directory; present once a second, and until the join
     * @param storeHealth absent if no file of the node needs attention
     * @param formatLevel the level in the member's committed state
     * @param maxFormatLevel the newest level that the process supports, or 0 to ask only for the cluster's level
     * @param appliedIndex every entry up to it is committed and applied to its store
     * @param isLagging the verdict of the last {@link HeartbeatAck}, which a newly elected coordinator starts from
     * @param location the host, zone and region of the process
     * @param pools the member's committed catalog; present once a second
     * @param isLogVerified as {@link FenceReply#isVerified}. {@code isVerified} implies it, and also needs every store
     * @param excludesBlankFollowers false only for an earlier release
     * @param continuityId equals that of the preceding process on the data directory only if the directory has everything that process
     *     had made durable; 0 from an earlier release
     * @param missingLogEnd an entry that an earlier process had made durable, and that the log did not reach at the
     *     start; absent once the log is verified
     * @param shardBaseIndex if positive, {@code shards} omits the former shards, ended moves and lost ranges that no later entry has changed
     * @param commonFormatLevel the newest level that the process and all its connected clients support; 0 from an earlier release
     * @param retainedContinuityId the ID in the record that the process has locked and cannot continue, until its first log write replaces
     *     that record; otherwise 0
     * @param emptyDirectoryId identifies the data directory until its first join, which stores {@code diskId}; otherwise 0
     * @param peerSilenceMillis for each position of {@code membership}, the age of that member's last store report; empty from release 0.3.0
     * @param process absent from release 0.4.0
     */
    @Tag(70)
    record Heartbeat(
            @Tag(1) String nodeId,
            @Tag(2) String address,
            @Tag(3) long incarnation,
            @Tag(4) long clusterId,
            @Tag(5) int groupId,
            @Tag(6) long term,
            @Tag(7) @Nullable Membership membership,
            @Tag(8) boolean hasJoined,
            @Tag(9) boolean isVerified,
            @Tag(10) boolean isBlank,
            @Tag(11) @Nullable GroupRoute route,
            @Tag(12) boolean isServing,
            @Tag(13) long lastIndex,
            @Tag(14) long commitIndex,
            @Tag(15) long unappliedEntryCount,
            @Tag(16) long primarySilenceMillis,
            @Tag(17) boolean isPrimaryDisconnected,
            @Tag(18) long commitStallMillis,
            @Tag(19) boolean isShuttingDown,
            @Tag(20) @Nullable List<ShardReport> shards,
            @Tag(21) long diskId,
            @Tag(22) long joinListVersion,
            @Tag(23) long minListVersion,
            @Tag(24) long lastTerm,
            @Tag(25) int excludedPosition,
            @Tag(26) boolean needsNewTerm,
            @Tag(27) @Nullable List<Integer> storedShardIds,
            @Tag(40) @Nullable StoreHealth storeHealth,
            @Tag(50) int formatLevel,
            @Tag(51) int maxFormatLevel,
            @Tag(60) @Nullable Location location,
            @Tag(90) @Nullable NodeCapacity capacity,
            @Tag(80) long durableIndex,
            @Tag(81) long appliedIndex,
            @Tag(82) boolean isLagging,
            @Tag(130) @Nullable PoolCatalog pools,
            @Tag(28) boolean isLogVerified,
            @Tag(29) boolean excludesBlankFollowers,
            @Tag(66) long continuityId,
            @Tag(67) @Nullable LogPosition missingLogEnd,
            @Tag(140) long shardBaseIndex,
            @Tag(141) int commonFormatLevel,
            @Tag(700) long retainedContinuityId,
            @Tag(740) long emptyDirectoryId,
            @Tag(805) List<Integer> peerSilenceMillis,
            @Tag(1000) @Nullable ProcessDescription process)
            implements ControlMessage {}

    /**
     * Sent to every coordinator on a separate connection, and never answered.
     *
     * @param isStalled the process is running, but its event loop has not completed an iteration in time. If false, the
     *     message only keeps the connection open
     * @param isUnanswered the sender is a coordinator that is not elected, and has received the node's heartbeats
     * @param contacts sent by such a coordinator in a report with its own node ID
     */
    @Tag(71)
    record StallReport(
            @Tag(1) String nodeId,
            @Tag(2) boolean isStalled,
            @Tag(3) boolean isUnanswered,
            @Tag(4) @Nullable RelayContacts contacts)
            implements ControlMessage {
        public StallReport(String nodeId, boolean isStalled, boolean isUnanswered) {
            this(nodeId, isStalled, isUnanswered, null);
        }
    }

    /**
     * The storage nodes that reach a coordinator that is not elected.
     *
     * @param connectedNodeIds those that keep a connection open
     * @param joiningNodeIds those that wait to join their group or a new term
     */
    record RelayContacts(
            @Tag(1) List<String> connectedNodeIds, @Tag(2) List<String> joiningNodeIds) {}

    /**
     * Tells a node that this coordinator is elected. After 1 s without any message from it, the node sends to every
     * coordinator again, so the coordinator acknowledges a heartbeat at least every 700 ms.
     *
     * @param contestedShardIds the shards that two groups claim, and that no node may serve; null keeps the node's list
     * @param shardBase to a primary, its term and the highest {@link Heartbeat#shardBaseIndex} that this coordinator accepts
     * @param heartbeatIntervalMillis the interval for a busy node without evidence of a failure; 0 for a heartbeat at every tick
     * @param isSpare whether no group lists the node and its disk is empty, which an emptied member cannot tell by itself
     */
    @Tag(72)
    record HeartbeatAck(
            @Tag(1) boolean needsShardReports,
            @Tag(10) boolean isLagging,
            @Tag(11) @Nullable ClockReading clock,
            @Tag(60) @Nullable List<Integer> contestedShardIds,
            @Tag(70) @Nullable LogPosition shardBase,
            @Tag(71) long heartbeatIntervalMillis,
            @Tag(840) boolean isSpare)
            implements ControlMessage {}

    /** Tells a process that asks to join which version of the member list its heartbeats must name. */
    @Tag(86)
    record JoinOffer(@Tag(1) long incarnation, @Tag(2) long listVersion) implements ControlMessage {}

    /**
     * From coordinators that have lost the group or have begun a metadata epoch: the member must ignore every member list below
     * {@code minListVersion} from now on. Its heartbeats confirm that once it is stored.
     */
    @Tag(87)
    record ListFence(@Tag(1) long incarnation, @Tag(2) long minListVersion) implements ControlMessage {}

    /**
     * Answers a heartbeat that has not joined, once {@code membership} lists its incarnation. {@code allocatedTerm} is read
     * linearizably after that heartbeat arrived.
     */
    @Tag(73)
    record JoinGrant(
            @Tag(1) long incarnation,
            @Tag(2) long clusterId,
            @Tag(3) int groupId,
            @Tag(4) long allocatedTerm,
            @Tag(5) Membership membership)
            implements ControlMessage {}

    /** Sends the member list to a joined process whose heartbeat has an older one. A superseded process then exits. */
    @Tag(74)
    record MembershipUpdate(
            @Tag(1) long clusterId,
            @Tag(2) int groupId,
            @Tag(3) Membership membership) implements ControlMessage {}

    /**
     * Tells a node why it cannot join, such as a disk from another cluster. The node logs it and stays idle.
     *
     * @param isOutdatedClone a running member has the node's disk ID, and committed entries that the node lacks. The node takes
     *     a new disk ID, which makes it blank
     */
    @Tag(75)
    record JoinRefusal(
            @Tag(1) long incarnation,
            @Tag(2) String reason,
            @Tag(3) boolean isOutdatedClone) implements ControlMessage {}

    /** Ends every term before {@code term} on a joined member. It is repeated, with the same attempt ID, if the list changes. */
    @Tag(76)
    record Fence(
            @Tag(1) long clusterId,
            @Tag(2) int groupId,
            @Tag(3) long term,
            @Tag(4) long attemptId,
            @Tag(5) Membership membership)
            implements ControlMessage {}

    /**
     * The member's durable log end. The member acknowledges no entry of an earlier term afterwards.
     *
     * @param isVerified the member's log is verified; it may lack stores
     * @param isBlank the fence's member list does not name the member's disk
     * @param listVersion the version of that list, which the member has stored
     * @param excludedPosition the follower that an entry of {@code lastTerm} excludes from the commit set at the end of the
     *     log, or {@link Membership#NO_POSITION}
     */
    @Tag(77)
    record FenceReply(
            @Tag(1) String nodeId,
            @Tag(2) long incarnation,
            @Tag(3) long term,
            @Tag(4) long attemptId,
            @Tag(5) long lastTerm,
            @Tag(6) long lastIndex,
            @Tag(7) boolean isVerified,
            @Tag(8) boolean isBlank,
            @Tag(9) long listVersion,
            @Tag(10) int excludedPosition)
            implements ControlMessage {}

    /** The member has a later term, or has answered another attempt in this term. */
    @Tag(78)
    record FenceRefusal(
            @Tag(1) String nodeId,
            @Tag(2) long attemptId,
            @Tag(3) long term,
            @Tag(4) Membership membership) implements ControlMessage {}

    /**
     * Makes the member that answered the fence the primary. It may be repeated, to the same incarnation only.
     *
     * @param initialShardIds the shards that the group creates if the appointee's log is empty
     * @param recovery present only for a forced recovery
     * @param pools logged with the first entry of the term, so that a new or recovered group never serves without them
     * @param excludedNodeId a follower to exclude together with that entry, or an empty string
     * @param formatLevel the cluster's level, which that entry logs too
     * @param restartSequence the clock's bound for sequences if the members' disks may be restored copies, or else 0
     * @param restoredShards those of {@code initialShardIds} whose stores come from an archive
     */
    @Tag(79)
    record Appoint(
            @Tag(1) long incarnation,
            @Tag(2) long term,
            @Tag(3) long attemptId,
            @Tag(4) String syncFollowerId,
            @Tag(5) List<Integer> initialShardIds,
            @Tag(6) @Nullable ForcedRecovery recovery,
            @Tag(7) PoolCatalog pools,
            @Tag(8) String excludedNodeId,
            @Tag(20) int formatLevel,
            @Tag(value = 21, level = 3) long restartSequence,
            @Tag(value = 86, level = 4) List<ShardLoss> restoredShards)
            implements ControlMessage {}

    /**
     * The outcome of a forced recovery, which the appointee logs. It ends every move of the group.
     *
     * @param droppedRoutes the owners of the other shards of which a member may have state or files
     * @param keptEnd the appointee's log is the group's history up to this entry
     * @param stores one for each shard that the group owns afterwards
     * @param highestMoveId no copy for a move up to this one is needed any longer
     */
    record ForcedRecovery(
            @Tag(6) List<ShardRoute> droppedRoutes,
            @Tag(2) List<GroupRoute> groups,
            @Tag(3) LogPosition keptEnd,
            @Tag(4) List<RecoveredStore> stores,
            @Tag(5) long highestMoveId) {}

    /** The last of {@code lostRanges} is new. If it starts at sequence 1, the store is created empty. */
    record RecoveredStore(
            @Tag(1) ShardRoute route,
            @Tag(2) long storeMoveId,
            @Tag(3) List<SequenceRange> lostRanges) {}

    /** Asks the primary to hold writes, for at most 250 ms, and to answer when {@code nodeId} has its whole log. */
    @Tag(80)
    record PrepareSwitchover(@Tag(1) long term, @Tag(2) String nodeId) implements ControlMessage {
        /** How long the primary holds writes while the follower catches up. */
        public static final long HOLD_MILLIS = 250;
    }

    @Tag(81)
    record SwitchoverReady(
            @Tag(1) int groupId, @Tag(2) long term, @Tag(3) String nodeId) implements ControlMessage {}

    /**
     * Asks the source primary to begin a move. It is ignored unless the group owns the shard in the plan's generation,
     * without another move, and the move ID is above {@link ShardReport#highestMoveId}. Repeat it until a report shows
     * the move, or shows that it can no longer begin.
     */
    @Tag(82)
    record StartMove(@Tag(1) MovePlan plan) implements ControlMessage {}

    /** Asks the source primary to abort. Ignored after the handoff is appended. A move that has not begun never will. */
    @Tag(83)
    record AbortMove(@Tag(1) MovePlan plan, @Tag(2) String reason) implements ControlMessage {}

    /**
     * Asks a member to keep the stores of the children of {@code route} ready, for as long as the request is repeated.
     *
     * @param isSwitchDue the primary is to log the split
     * @param switchTerm if positive, only the primary of that term may do so
     */
    @Tag(value = 520, level = FormatLevels.SHARD_SPLITS)
    record SplitRequest(
            @Tag(1) ShardRoute route,
            @Tag(2) boolean isSwitchDue,
            @Tag(3) long switchTerm) implements ControlMessage {}

    /** {@code refusal} is empty unless the member cannot take part in the split. */
    @Tag(value = 521, level = FormatLevels.SHARD_SPLITS)
    record SplitReply(
            @Tag(1) ShardRoute route,
            @Tag(2) long incarnation,
            @Tag(3) boolean isReady,
            @Tag(4) String refusal) implements ControlMessage {}

    /** The cluster's durable format level. A primary logs it, and a storage node or router that does not support it stops. */
    @Tag(119)
    record FormatNotice(@Tag(1) int formatLevel) implements ControlMessage {}

    /** Asks a storage node to send a {@link TimingMessage.ConnectionProbe} to each client of an earlier release. */
    @Tag(809)
    record ProbeOutdatedClients() implements ControlMessage {}

    /** Asks the primary of {@code term} to log {@code decision}, if the shard's dispute still has {@code changeIndex}. */
    @Tag(value = 450, level = ShardDispute.DECISION_FORMAT_LEVEL)
    record DecisionNotice(
            @Tag(1) long term,
            @Tag(2) int shardId,
            @Tag(3) long changeIndex,
            @Tag(4) ShardDispute.Decision decision) implements ControlMessage {}

    /** Asks the primary of {@code term} to merge {@code pools} into its group's catalog. {@code listVersion} is that of the sender's member list, or 0 from an earlier release. */
    @Tag(400)
    record PoolNotice(
            @Tag(1) long term,
            @Tag(2) PoolCatalog pools,
            @Tag(3) long listVersion) implements ControlMessage {}

    /** Asks the primary to append an entry without effect, unless its log has reached {@code index}. */
    @Tag(315)
    record CommitProbe(@Tag(1) long term, @Tag(2) long index) implements ControlMessage {}

    /**
     * A node asks whether it may delete its unused stores of these shards.
     *
     * @param requestNanos the node's monotonic time
     */
    @Tag(316)
    record DeletionRequest(
            @Tag(1) long clusterId,
            @Tag(2) long incarnation,
            @Tag(3) long requestNanos,
            @Tag(4) List<Integer> shardIds) implements ControlMessage {}

    /** Names the owner of each shard of a {@link DeletionRequest} that is intact on two of that group's members. */
    @Tag(317)
    record DeletionGrant(
            @Tag(1) long incarnation,
            @Tag(2) long requestNanos,
            @Tag(4) List<ShardRoute> owners,
            @Tag(5) List<ShardLoss> losses)
            implements ControlMessage {}

    /** The sequences of a shard that forced recoveries have skipped, in any group. */
    record ShardLoss(@Tag(1) int shardId, @Tag(2) List<SequenceRange> lostRanges) {}

    /** Sets injected delays; 0 clears one. The node answers with {@link FaultReply}. */
    @Tag(84)
    record InjectLag(
            @Tag(1) long callId,
            @Tag(2) long applyDelayNanos,
            @Tag(3) long receiveDelayNanos,
            @Tag(4) long syncDelayNanos)
            implements ControlMessage {}

    @Tag(85)
    record FaultReply(@Tag(1) long callId, @Tag(2) boolean isEnabled) implements ControlMessage {}

    /**
     * The committed state of a shard that the group holds or has held.
     *
     * @param route the newest owner that the group knows
     * @param isServed the group owns the shard and has activated it
     * @param isImporting the group is the target of an unfinished move
     * @param readCount reads answered by the group's members; cumulative, and reset by a restart, new term or move
     * @param writeCount cumulative like {@code readCount}
     * @param move the running move out of this group, or else the last one
     * @param scannedKeyCount the keys that {@code SCAN} has returned; cumulative like {@code readCount}
     * @param lostRanges the sequences that forced recoveries have skipped, oldest first
     * @param isTrimPending {@code sizeBytes} may include rows of the shard's sibling
     * @param restartSequence that of the shard's {@link MoveMessage.HandoffNotice}
     */
    record ShardReport(
            @Tag(1) ShardRoute route,
            @Tag(2) boolean isServed,
            @Tag(3) boolean isImporting,
            @Tag(4) long highestMoveId,
            @Tag(5) long sequence,
            @Tag(6) long sizeBytes,
            @Tag(7) long readCount,
            @Tag(8) long writeCount,
            @Tag(9) @Nullable MoveProgress move,
            @Tag(10) long scannedKeyCount,
            @Tag(11) List<SequenceRange> lostRanges,
            @Tag(20) boolean isTrimPending,
            @Tag(760) long restartSequence) {
        public ShardReport(
                ShardRoute route,
                boolean isServed,
                boolean isImporting,
                long highestMoveId,
                long sequence,
                long sizeBytes,
                long readCount,
                long writeCount,
                @Nullable MoveProgress move,
                long scannedKeyCount,
                List<SequenceRange> lostRanges) {
            this(
                    route,
                    isServed,
                    isImporting,
                    highestMoveId,
                    sequence,
                    sizeBytes,
                    readCount,
                    writeCount,
                    move,
                    scannedKeyCount,
                    lostRanges,
                    false,
                    0);
        }

        public ShardReport withLostRanges(List<SequenceRange> ranges) {
            return new ShardReport(
                    route,
                    isServed,
                    isImporting,
                    highestMoveId,
                    sequence,
                    sizeBytes,
                    readCount,
                    writeCount,
                    move,
                    scannedKeyCount,
                    ranges,
                    isTrimPending,
                    restartSequence);
        }
    }
}
