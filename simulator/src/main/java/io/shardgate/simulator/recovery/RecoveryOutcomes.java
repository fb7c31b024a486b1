package io.shardgate.simulator.recovery;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.ForcedRecovery;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows the decisions of forced recoveries, and checks that only a store which differs from one is quarantined for it. */
final class RecoveryOutcomes implements NetworkObserver, DiskObserver {
    private final Map<Integer, List<SequenceRange>> lostRangesByShardId = new HashMap<>();
    private final Map<Integer, Long> keptIndexesByGroupId = new HashMap<>();

    @Override
    public void handleSend(Envelope envelope) {
        ForcedRecovery recovery = envelope.message() instanceof Appoint appoint ? appoint.recovery() : null;
        if (recovery != null && envelope.receiver() instanceof StorageHost appointee) {
            keptIndexesByGroupId.put(appointee.getGroupId(), recovery.keptEnd().index());
            recovery.stores()
                    .forEach(store -> lostRangesByShardId
                            .computeIfAbsent(store.route().shardId(), _ -> new ArrayList<>())
                            .add(store.lostRanges().getLast()));
        }
    }

    /** Returns whether the last recovery of its group has taken effect on the running {@code host}. */
    boolean hasAppliedRecovery(StorageHost host) {
        return host.getStatus().commitIndex() > keptIndexesByGroupId.getOrDefault(host.getGroupId(), -1L);
    }

    @Override
    public void handleQuarantine(Host host, StoreId storeId, String reason, boolean isDamaged) {
        if (isDamaged
                || !reason.contains("forced recovery")
                || !(host instanceof StorageHost member)
                || !member.getImage().listStores().contains(storeId)) {
            return;
        }
        long sequence = member.getImage().getStoreSequence(storeId);
        List<SequenceRange> lostRanges = lostRangesByShardId.entrySet().stream()
                .filter(entry -> ShardIds.haveCommonSlots(entry.getKey(), storeId.shardId()))
                .flatMap(entry -> entry.getValue().stream())
                .toList();
        boolean differsFromHistory = lostRanges.stream()
                .anyMatch(range -> reason.startsWith(Quarantine.DIFFERENT_CONTENT)
                        ? range.firstRefused() <= sequence && sequence <= range.last()
                        : sequence < range.first() - 1);
        if (!differsFromHistory) {
            throw new InvariantViolation(
                    "IntactStoreStays",
                    host + " quarantined " + storeId + " at sequence=" + sequence + " with lostRanges=" + lostRanges
                            + ": " + reason);
        }
    }
}
