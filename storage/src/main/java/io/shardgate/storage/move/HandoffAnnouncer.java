package io.shardgate.storage.move;

import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;

/** Sends the notice of a committed handoff, with the shard's last writes, from the source's primary to the target. */
final class HandoffAnnouncer {
    private static final long RELAY_INTERVAL_NANOS = 20 * MoveContext.TICK_INTERVAL_NANOS;

    private final MoveContext context;
    private final ShardState shard;
    private final MovePlan plan;
    private long roundTripNanos;
    private long nextNoticeNanos;
    private long lastRelayNanos;

    HandoffAnnouncer(MoveContext context, ShardState shard, MovePlan plan) {
        this.context = context;
        this.shard = shard;
        this.plan = plan;
        this.nextNoticeNanos = context.getNanoTime();
        this.lastRelayNanos = context.getNanoTime();
    }

    /** Omits the writes that {@code stream} has sent. Over a long distance, they would overfill TCP's congestion window. */
    void sendFirstNotice(ChangeStream stream) {
        roundTripNanos = stream.getRoundTripNanos();
        stream.sendMessage(createNotice(stream.getSentSequence()));
        delayNextNotice();
    }

    /** Sends all of the last writes once the activation is overdue, because the target may have lost some. */
    void repeatNotice(RemoteGroup target) {
        if (context.getNanoTime() - nextNoticeNanos >= 0) {
            HandoffNotice notice = createNotice(-1);
            target.sendMessage(notice);
            if (target.getSilenceNanos() > RELAY_INTERVAL_NANOS) {
                relayNotice(notice);
            }
            delayNextNotice();
        }
    }

    /** The coordinator's own notice has no writes, so a target that lacks some cannot activate on it. */
    private void relayNotice(HandoffNotice notice) {
        if (context.getNanoTime() - lastRelayNanos > RELAY_INTERVAL_NANOS
                && !context.primary().isIsolated()) {
            lastRelayNanos = context.getNanoTime();
            context.coordinatorSender().accept(notice);
        }
    }

    private void delayNextNotice() {
        nextNoticeNanos = context.getNanoTime() + roundTripNanos + MoveContext.TICK_INTERVAL_NANOS / 2;
    }

    /**
     * The notice includes the uncommitted writes, which this group may still acknowledge. A later primary's notice has a
     * prefix of them, with every one that committed, so the target may activate on either.
     */
    private HandoffNotice createNotice(long omittedSequence) {
        List<byte[]> finalWrites = new ArrayList<>();
        for (byte[] payload : shard.getFinalWrites()) {
            if (ShardWrite.readSequence(payload) > omittedSequence) {
                finalWrites.add(payload);
            }
        }
        ReplicatedLog log = context.data().log();
        for (long index = context.data().state().getCommitIndex() + 1; index <= log.getLastIndex(); index++) {
            byte[] payload = log.getEntry(index).payload();
            if (ShardWrite.isWriteOf(plan.shardId(), payload)) {
                finalWrites.add(payload);
            }
        }
        return new HandoffNotice(plan.getIdentity(), shard.getFinalSequence(), finalWrites, shard.getRestartSequence());
    }
}
