package io.shardgate.storage.request.stall;

import static io.shardgate.core.runtime.StallDetector.MIN_STALL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.storage.request.call.StorageRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps a plain write from overwriting a value that was written while it was in transit on a slow link. Its client may have closed
 * the connection meanwhile, and no message about that close can overtake the write.
 *
 * <p>A write whose transit is not known to be shorter than a stall is refused. Its router sends it again only after checking the
 * client's connection, so that send is safe if none of its keys was written since the refusal. The time from the refusal to the next
 * arrival also bounds the transit time, which tells a slow link from an offset between the clocks.
 */
public final class TransitGuard {
    private static final long REFUSAL_RETENTION_NANOS = SECONDS.toNanos(10);

    /** A forgotten refusal or key only causes another refusal. */
    private static final int MAX_ENTRY_COUNT = 16_384;

    private record WriteId(Peer router, ByteBuffer requestId, long generation, long term) {}

    private record Refusal(long callId, long timeNanos, long index) {}

    /** For each connection, a lower bound of the difference between this node's clock and its router's. */
    private final Map<Peer, Long> clockOffsetsByRouter = new HashMap<>();

    private final Set<Peer> pingedPeers = new HashSet<>();
    private final SequencedMap<WriteId, Refusal> refusals = new LinkedHashMap<>();

    /** For the keys of refused writes, the index of the first refusal since the key's last write. */
    private final Map<Integer, Long> refusalIndexesByKeyHash = new HashMap<>();

    private long refusalCount;

    /** Returns whether the write {@code call}, which has just arrived, may continue. Otherwise the caller must refuse it. */
    public boolean admitWrite(StorageRequest call) {
        DataRequest request = call.request;
        if (request.isPlainWrite() && request.routerTimeMillis() != 0 && !admitPlainWrite(call)) {
            return false;
        }
        if (!refusals.isEmpty()) {
            hashKeys(request, true).forEach(refusalIndexesByKeyHash::remove);
        } else if (!refusalIndexesByKeyHash.isEmpty()) {
            refusalIndexesByKeyHash.clear();
        }
        return true;
    }

    /** Starts a round trip on a new connection, which saves its first plain write a refusal. */
    public void measureClockOffset(Peer router, long nowNanos) {
        if (pingedPeers.add(router)) {
            router.sendMessage(new Ping(nowNanos));
        }
    }

    /** Records that the router's clock showed {@code routerTimeMillis} after this node's showed {@code startNanos}. */
    public void recordRoundTrip(Peer router, long startNanos, long routerTimeMillis) {
        clockOffsetsByRouter.merge(
                router,
                startNanos - MILLISECONDS.toNanos(routerTimeMillis),
                (known, bound) -> bound - known > 0 ? bound : known);
    }

    public void handleDisconnect(Peer peer) {
        clockOffsetsByRouter.remove(peer);
        pingedPeers.remove(peer);
    }

    public void removeOldRefusals(long nowNanos) {
        while (!refusals.isEmpty()
                && (refusals.size() > MAX_ENTRY_COUNT
                        || nowNanos - refusals.firstEntry().getValue().timeNanos() > REFUSAL_RETENTION_NANOS)) {
            refusals.pollFirstEntry();
        }
    }

    private boolean admitPlainWrite(StorageRequest call) {
        DataRequest request = call.request;
        long offsetNanos = call.readNanos - MILLISECONDS.toNanos(request.routerTimeMillis());
        // Within one connection and epoch, a router repeats a write only after its refusal.
        WriteId writeId = new WriteId(
                call.router,
                ByteBuffer.wrap(Objects.requireNonNull(request.requestId())),
                request.generation(),
                request.term());
        Refusal refusal = refusals.isEmpty() ? null : refusals.get(writeId);
        if (refusal != null) {
            if (request.callId() <= refusal.callId()) {
                return false;
            }
            refusals.remove(writeId);
            recordRoundTrip(call.router, refusal.timeNanos(), request.routerTimeMillis());
        }
        if (isTransitShort(call.router, offsetNanos) || (refusal != null && areKeysUnwritten(request, refusal))) {
            return true;
        }
        recordRefusal(writeId, call);
        return false;
    }

    private boolean isTransitShort(Peer router, long offsetNanos) {
        Long clockOffsetNanos = clockOffsetsByRouter.get(router);
        if (clockOffsetNanos == null) {
            return false;
        }
        long maxTransitNanos = offsetNanos - clockOffsetNanos;
        if (maxTransitNanos < 0) {
            clockOffsetsByRouter.put(router, offsetNanos);
        }
        return maxTransitNanos < MIN_STALL_NANOS;
    }

    private boolean areKeysUnwritten(DataRequest request, Refusal refusal) {
        return hashKeys(request, false)
                .allMatch(keyHash -> refusalIndexesByKeyHash.getOrDefault(keyHash, Long.MAX_VALUE) <= refusal.index());
    }

    private void recordRefusal(WriteId writeId, StorageRequest call) {
        if (refusalIndexesByKeyHash.size() > MAX_ENTRY_COUNT) {
            refusalIndexesByKeyHash.clear();
        }
        long refusalIndex = refusalCount++;
        refusals.put(writeId, new Refusal(call.request.callId(), call.readNanos, refusalIndex));
        hashKeys(call.request, false).forEach(keyHash -> refusalIndexesByKeyHash.putIfAbsent(keyHash, refusalIndex));
        removeOldRefusals(call.readNanos);
    }

    /** Returns what {@code request} writes, or else what no other write may have written. */
    private static IntStream hashKeys(DataRequest request, boolean isWritten) {
        try {
            return CommandTable.parseRouterCommand(request.arguments()).getKeys().stream()
                    .flatMapToInt(key -> IntStream.of(
                            Arrays.hashCode(key),
                            Long.hashCode(WriteConflicts.computeTagHash(request.arguments(), key, isWritten))));
        } catch (CommandException _) {
            // The execution reports the error, and changes no key.
            return IntStream.empty();
        }
    }
}
