package io.shardgate.storage.request.stall;

import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.storage.request.call.StorageRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Stops a plain write whose execution outlasts a stall, if its client may have left. The age alone cannot decide that, because a
 * write that always takes so long would never complete.
 */
public final class UnloggedPlainWrites {
    private static final int MAX_ABANDONED_SEND_COUNT = 16_384;

    private record Send(Peer router, long callId) {}

    /**
     * @param writes in arrival order
     * @param arrivalNanosByKeyHash for the keys and fields of writes that were logged meanwhile, when the newest of those arrived
     */
    private record SlotWrites(SequencedSet<StorageRequest> writes, SequencedMap<Long, Long> arrivalNanosByKeyHash) {}

    private final Map<Integer, SlotWrites> writesBySlot = new HashMap<>();
    private final SequencedSet<Send> abandonedSends = new LinkedHashSet<>();

    public void recordArrival(StorageRequest call) {
        if (call.request.isPlainWrite()) {
            writesBySlot
                    .computeIfAbsent(getSlot(call), _ -> new SlotWrites(new LinkedHashSet<>(), new LinkedHashMap<>()))
                    .writes
                    .add(call);
        }
    }

    /** Reports any write that has been logged. */
    public void recordExecution(StorageRequest call) {
        removeWrite(call);
        SlotWrites slot = writesBySlot.isEmpty() ? null : writesBySlot.get(getSlot(call));
        if (slot == null || call.readNanos <= slot.writes.getFirst().readNanos) {
            return;
        }
        SequencedMap<Long, Long> arrivals = slot.arrivalNanosByKeyHash;
        while (!arrivals.isEmpty() && arrivals.firstEntry().getValue() <= slot.writes.getFirst().readNanos) {
            arrivals.pollFirstEntry();
        }
        for (long keyHash : WriteConflicts.listWrittenHashes(call)) {
            arrivals.putLast(keyHash, Math.max(call.readNanos, arrivals.getOrDefault(keyHash, call.readNanos)));
        }
    }

    public void removeWrite(StorageRequest call) {
        if (call.isWrite() && call.request.isPlainWrite()) {
            writesBySlot.computeIfPresent(getSlot(call), (_, slot) -> {
                slot.writes.remove(call);
                return slot.writes.isEmpty() ? null : slot;
            });
        }
    }

    /** Reports that the client of {@code callId} has closed its connection. This may overtake a large request. */
    public void recordAbandonment(Peer router, long callId) {
        abandonedSends.add(new Send(router, callId));
        if (abandonedSends.size() > MAX_ABANDONED_SEND_COUNT) {
            abandonedSends.removeFirst();
        }
    }

    public void handleDisconnect(Peer peer) {
        abandonedSends.removeIf(send -> send.router().equals(peer));
    }

    /** A newer write can arrive before the report of a close, so an overtaken write also returns to its router. */
    public boolean mustRefuseWrite(StorageRequest call, long nowNanos) {
        if (!abandonedSends.isEmpty() && abandonedSends.contains(new Send(call.router, call.request.callId()))) {
            return true;
        }
        long ageNanos = nowNanos - call.readNanos + TimeUnit.MILLISECONDS.toNanos(call.request.waitedMillis());
        if (!call.request.isPlainWrite() || !call.hasBegun || ageNanos < StallDetector.MIN_STALL_NANOS) {
            return false;
        }
        SlotWrites slot = writesBySlot.get(getSlot(call));
        return slot != null
                && !slot.arrivalNanosByKeyHash.isEmpty()
                && WriteConflicts.listConflictingHashes(call).stream()
                        .anyMatch(keyHash ->
                                slot.arrivalNanosByKeyHash.getOrDefault(keyHash, call.readNanos) > call.readNanos);
    }

    private static int getSlot(StorageRequest call) {
        return call.getWriteRequest().estimateSlot();
    }
}
