package io.shardgate.simulator.workload;

import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * The forced recoveries that may lose acknowledged writes. There are none unless this observes the network, because every other forced
 * recovery must keep all commits.
 */
public final class AcceptedLosses implements NetworkObserver {
    private record Loss(int shardId, SequenceRange range) {}

    private final Scheduler scheduler;
    private final Map<Loss, Long> appointmentNanosByLoss = new HashMap<>();
    private boolean isEnded;

    AcceptedLosses(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (!isEnded && envelope.message() instanceof Appoint appoint && appoint.recovery() != null) {
            appoint.recovery()
                    .stores()
                    .forEach(store -> appointmentNanosByLoss.putIfAbsent(
                            new Loss(store.route().shardId(), store.lostRanges().getLast()), scheduler.getNowNanos()));
        }
    }

    /** Requires later forced recoveries to keep all commits. */
    public void endLosses() {
        isEnded = true;
    }

    /** Returns whether a write of {@code player} that began at {@code startNanos} may have been lost. */
    boolean hasLossSince(Player player, long startNanos) {
        return appointmentNanosByLoss.entrySet().stream()
                .anyMatch(entry -> entry.getValue() >= startNanos
                        && player.isInShard(entry.getKey().shardId()));
    }

    public boolean isSequenceLost(int shardId, long sequence) {
        return appointmentNanosByLoss.keySet().stream()
                .anyMatch(loss -> ShardIds.haveCommonSlots(shardId, loss.shardId())
                        && loss.range().firstRefused() <= sequence
                        && sequence <= loss.range().last());
    }

    boolean hasLoss() {
        return !appointmentNanosByLoss.isEmpty();
    }
}
