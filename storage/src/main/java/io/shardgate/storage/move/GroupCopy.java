package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.CopyState;
import io.shardgate.core.message.MoveMessage.LocalExport;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.message.MoveMessage.SlowSenderReport;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.runtime.CopyRateController;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The target primary's control of a move's copy, until every member of its group holds a checkpoint. The members form a chain: the
 * first copies from the source, and each other one from its predecessor. The primary is last, so that it sends nothing.
 * A member with a {@link LocalExport} links that instead, and is not in the chain.
 */
final class GroupCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupCopy.class);

    /** Another source member is tried only if that is expected to save this much time. */
    private static final double MIN_SAVED_SECONDS = 20;

    /** Lets a member regain the time of a stall, and so return to the chunks that its relay has in memory. */
    private static final double RELAY_RATE_FACTOR = 1.25;

    /** A member waits this long for the checkpoint in its own process. It then copies, and links that one once it exists. */
    private static final long LOCAL_EXPORT_TIMEOUT_NANOS = SECOND / 10 * 8;

    private final MoveContext context;
    private final MovePlan plan;
    private final RemoteGroup source;
    private final long initialCommitNanos;
    private final CopyRateController sourceRate;
    private final CopyRateController targetRate;
    private final TreeMap<String, MemberCopy> copiesByNodeId = new TreeMap<>();
    private @Nullable CheckpointLocation checkpoint;
    private List<LocalExport> localExports = List.of();
    private long offeredNanos;
    private long minSequence;
    private long minBytesPerSecond;
    private boolean isOfferProvisional;

    GroupCopy(MoveContext context, MovePlan plan, RemoteGroup source) {
        this.context = context;
        this.plan = plan;
        this.source = source;
        this.initialCommitNanos = context.primary().getMedianCommitLatencyNanos();
        this.sourceRate = new CopyRateController(context.getNanoTime());
        this.targetRate = new CopyRateController(context.getNanoTime());
    }

    void handleOffer(MoveOffer offer) {
        sourceRate.updateRate(context.getNanoTime(), getCopiedBytes(), offer.slowIntervalCount());
        isOfferProvisional = offer.isProvisional();
        boolean isTargetOverloaded = context.data().replicas().areStoresBehind()
                || SourceLoad.isSlow(context.primary().getMedianCommitLatencyNanos(), initialCommitNanos);
        minBytesPerSecond = isTargetOverloaded ? 0 : offer.minBytesPerSecond();
        boolean haveLocalExportsChanged = !offer.localExports().equals(localExports);
        localExports = offer.localExports();
        if (offer.checkpoint() != null && !offer.checkpoint().equals(checkpoint)) {
            offeredNanos = context.getNanoTime();
            checkpoint = offer.checkpoint();
            minSequence = offer.minSequence();
            copiesByNodeId.values().forEach(copy -> copy.forgetEarlierCopy(minSequence));
            requestCopies();
        } else if (haveLocalExportsChanged) {
            requestCopies();
        }
    }

    /** Returns the lowest sequence of the members' checkpoints, or -1 while a member has none. */
    long handleReply(CopyReply reply) {
        MemberCopy copy = copiesByNodeId.get(reply.nodeId());
        if (copy == null
                || (reply.state() != CopyState.INSTALLED && reply.checkpoint().sequence() < minSequence)) {
            return -1;
        }
        boolean isStateChanged = copy.recordReply(reply, context.getNanoTime());
        if (reply.state() == CopyState.RECEIVING) {
            checkSenderSpeed(copy, reply);
        } else if (isStateChanged && reply.state() == CopyState.FAILED) {
            if (copy.recordFailure(context.getNanoTime()) && reply.checkpoint().equals(checkpoint)) {
                source.sendMessage(new SlowSenderReport(
                        plan.getIdentity(), reply.checkpoint().checkpointId(), 0));
            }
            copy.bypassSender(context.getNanoTime());
        } else if (isStateChanged && reply.state() == CopyState.VERIFIED && !isRelayNeeded()) {
            requestCopies();
        }
        return copiesByNodeId.values().stream()
                .mapToLong(MemberCopy::getSequence)
                .min()
                .orElseThrow();
    }

    void requestCopies() {
        CheckpointLocation origin = checkpoint;
        if (origin == null) {
            return;
        }
        long nowNanos = context.getNanoTime();
        List<Member> chain = listChain();
        chain.forEach(member -> copiesByNodeId.computeIfAbsent(member.nodeId(), _ -> new MemberCopy(nowNanos)));
        targetRate.updateRate(nowNanos, getCopiedBytes(), context.primary().pollSlowIntervalCount());
        boolean mayInstall = !isRelayNeeded() && !isProvisional();
        List<CheckpointLocation> senders = new ArrayList<>(List.of(origin));
        for (Member member : chain) {
            MemberCopy copy = requireNonNull(copiesByNodeId.get(member.nodeId()));
            LocalExport localExport = findLocalExport(member);
            CheckpointLocation linkable = localExport == null ? null : localExport.checkpoint();
            if (linkable != null && linkable.sequence() >= minSequence && !copy.hasFailedToLink(linkable)) {
                copy.recordLinkRequest(linkable);
                context.sendToMember(
                        member, new CopyRequest(plan.getIdentity(), linkable, 0, mayInstall, minSequence, true));
                continue;
            } else if (localExport != null
                    && copy.isUnstarted()
                    && nowNanos - offeredNanos < LOCAL_EXPORT_TIMEOUT_NANOS) {
                copy.postponeRequest(nowNanos);
                continue;
            }
            CheckpointLocation sender = copy.selectSender(senders, nowNanos);
            long bytesPerSecond = plan.copyBytesPerSecond() == MovePlan.ADAPTIVE_COPY_RATE && !sender.equals(origin)
                    ? (long) (RELAY_RATE_FACTOR * getRateLimit())
                    : getRateLimit();
            context.sendToMember(
                    member,
                    new CopyRequest(plan.getIdentity(), sender, bytesPerSecond, mayInstall, minSequence, false));
            if (copy.canRelay(origin, nowNanos)) {
                senders.addFirst(new CheckpointLocation(
                        context.node().disk().getTransferAddress(member.address()),
                        origin.checkpointId(),
                        origin.sequence(),
                        origin.byteCount(),
                        member.nodeId()));
            }
        }
    }

    private @Nullable LocalExport findLocalExport(Member member) {
        return localExports.stream()
                .filter(export -> export.targetNodeId().equals(member.nodeId()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the progress of the slowest member. */
    long getCopiedBytes() {
        return copiesByNodeId.values().stream()
                .mapToLong(MemberCopy::getCopiedBytes)
                .min()
                .orElse(0);
    }

    /** Returns the ID of the offered checkpoint if all members wait for a later one, and otherwise an empty string. */
    String getProvisionalCheckpointId() {
        boolean isCopied = copiesByNodeId.values().stream().allMatch(MemberCopy::isVerified);
        return checkpoint != null && isProvisional() && isCopied ? checkpoint.checkpointId() : "";
    }

    /** The replay starts at the earliest checkpoint, so a further round is useless once a member has installed one. */
    private boolean isProvisional() {
        return isOfferProvisional && copiesByNodeId.values().stream().noneMatch(MemberCopy::isInstalled);
    }

    /** Returns why the copy cannot complete, or an empty string. */
    String describeBlocker() {
        for (Map.Entry<String, MemberCopy> copy : copiesByNodeId.entrySet()) {
            if (copy.getValue().getSequence() < 0 && copy.getValue().getSilenceNanos(context.getNanoTime()) > SECOND) {
                return describeSilence(copy.getKey());
            }
        }
        return "";
    }

    /** Returns why the group should not take the shard after the copy, or an empty string. */
    String describeSilentFollower() {
        Member follower = context.primary().findSilentFollower(SECOND);
        return follower == null ? "" : describeSilence(follower.nodeId());
    }

    private static String describeSilence(String nodeId) {
        return "target member " + nodeId + " does not answer";
    }

    /** The order does not depend on the followers' roles, which swap often. */
    private List<Member> listChain() {
        GroupRoute route = context.primary().getRoute();
        return route.listMembers().stream()
                .sorted(Comparator.<Member, Boolean>comparing(route.primary()::equals)
                        .thenComparing(Member::nodeId))
                .toList();
    }

    private boolean isRelayNeeded() {
        return copiesByNodeId.values().stream().anyMatch(copy -> copy.needsSender(context.getNanoTime()));
    }

    private long getRateLimit() {
        return plan.copyBytesPerSecond() == MovePlan.ADAPTIVE_COPY_RATE
                ? Math.max(minBytesPerSecond, Math.min(sourceRate.getBytesPerSecond(), targetRate.getBytesPerSecond()))
                : plan.copyBytesPerSecond();
    }

    private void checkSenderSpeed(MemberCopy copy, CopyReply reply) {
        long expectedRate = Math.min(
                CopyRateController.INITIAL_BYTES_PER_SECOND, getRateLimit() == 0 ? Long.MAX_VALUE : getRateLimit());
        MemberCopy.Slowness slowness = copy.sampleSender(expectedRate, context.getNanoTime());
        if (slowness == null) {
            return;
        }
        CheckpointLocation sender = reply.checkpoint();
        MemberCopy relay = copiesByNodeId.get(sender.nodeId());
        if (relay != null) {
            // A relay that is less than a second ahead waits for its own sender.
            if (relay.getCopiedBytes() - reply.copiedBytes() > slowness.bytesPerSecond()) {
                LOGGER.info(
                        "{} bypasses the relay {} of moveId={}: {}",
                        reply.nodeId(),
                        sender.nodeId(),
                        plan.moveId(),
                        slowness);
                copy.bypassSender(context.getNanoTime());
            }
            return;
        }
        // Another source member may have none of the copied files, so the slowness must outlast their repetition.
        double repetitionSeconds = (double) reply.copiedBytes() / expectedRate;
        double remainingSeconds = (double) (sender.byteCount() - reply.copiedBytes()) / slowness.bytesPerSecond();
        if ((double) slowness.durationNanos() / SECOND > repetitionSeconds
                && remainingSeconds > (double) sender.byteCount() / expectedRate + MIN_SAVED_SECONDS) {
            // The rate 0 means that the sender is unreachable.
            source.sendMessage(new SlowSenderReport(
                    plan.getIdentity(), sender.checkpointId(), Math.max(1, slowness.bytesPerSecond())));
        }
    }
}
