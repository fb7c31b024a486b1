package io.shardgate.backup;

import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.message.BackupMessage.ShardCut;
import io.shardgate.core.message.BackupMessage.StoreDifference;
import io.shardgate.core.message.BackupMessage.UploadedRange;
import io.shardgate.protocol.ShardIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The chains of the next restore point. A chain grows only by uploads that continue it in the same history. Anything else begins
 * a new chain, which needs a checkpoint, so a wrong log index or a lost reply never makes a point wrong.
 */
public final class ShardChains {
    private record UploadedCheckpoint(long sequence, ArchivedCheckpoint checkpoint, boolean hasMissedCut) {}

    private final NavigableMap<Integer, ShardChain> chains = new TreeMap<>();

    /** The uploads that end after their shard's chain. */
    private final Map<Integer, List<UploadedRange>> pendingRanges = new HashMap<>();

    private final Map<Integer, UploadedCheckpoint> pendingCheckpoints = new HashMap<>();

    private boolean arePublished = true;

    public ShardChains(List<ShardChain> initialChains) {
        initialChains.forEach(chain -> chains.put(chain.shardId(), chain));
    }

    public List<ShardChain> listChains() {
        return List.copyOf(chains.values());
    }

    public @Nullable ShardChain findChain(int shardId) {
        return chains.get(shardId);
    }

    /** Returns whether an uploaded checkpoint waits for the chain to reach its sequence. */
    public boolean hasPendingCheckpoint(int shardId) {
        return pendingCheckpoints.containsKey(shardId);
    }

    /** A new chain gets its checkpoint only after a point has shown it without one, which tells a gap from a missing segment. */
    public void setPublished(boolean arePublished) {
        this.arePublished = arePublished;
    }

    /** Makes the chains those of {@code shardIds}. A child begins with the chain and the uploads of its ancestor. */
    public void setShards(Set<Integer> shardIds) {
        for (int shardId : shardIds) {
            for (int ancestorId : ShardIds.streamPath(shardId).skip(1).toArray()) {
                if (chains.containsKey(ancestorId)) {
                    chains.putIfAbsent(shardId, chains.get(ancestorId).passToDescendant(shardId));
                }
                pendingRanges
                        .getOrDefault(ancestorId, List.of())
                        .forEach(range -> addRange(new UploadedRange(
                                shardId,
                                range.previousSequence(),
                                range.lastSequence(),
                                range.byteCount(),
                                range.erasureSequence())));
            }
        }
        shardIds.forEach(shardId -> ShardIds.streamPath(shardId).skip(1).forEach(pendingRanges::remove));
        chains.keySet()
                .removeIf(formerId -> !shardIds.contains(formerId)
                        && shardIds.stream().anyMatch(shardId -> ShardIds.haveCommonSlots(shardId, formerId)));
        pendingCheckpoints.keySet().retainAll(chains.keySet());
    }

    public void addRange(UploadedRange range) {
        pendingRanges.computeIfAbsent(range.shardId(), _ -> new ArrayList<>()).add(range);
    }

    public void addCheckpoint(int shardId, long sequence, ArchivedCheckpoint checkpoint) {
        pendingCheckpoints.put(shardId, new UploadedCheckpoint(sequence, checkpoint, false));
    }

    /**
     * Extends the shard's chain to {@code cut}. If the uploads do not allow that, a new chain begins there if {@code isFinal};
     * otherwise the chain waits for the uploads of further groups.
     */
    public void advanceChain(ShardCut cut, boolean isFinal) {
        ShardChain chain = chains.get(cut.shardId());
        ShardChain restarted = new ShardChain(cut.shardId(), cut.sequence(), cut.sequence(), cut.lostRanges(), null, 0);
        ShardChain extended = chain == null ? null : extendChain(chain, restarted);
        if (extended != null) {
            chains.put(cut.shardId(), adoptCheckpoint(extended));
        } else if (chain == null || isFinal) {
            chains.put(cut.shardId(), restarted);
            pendingRanges.remove(cut.shardId());
            pendingCheckpoints.remove(cut.shardId());
        }
        chains.computeIfPresent(cut.shardId(), (_, advanced) -> advanced.applyDifference(cut.differenceIndex()));
    }

    /** Marks the checkpoints that precede {@code difference} as suspect, also if its shard has since moved or was split. */
    public void applyDifference(StoreDifference difference) {
        chains.replaceAll((shardId, chain) -> ShardIds.haveCommonSlots(shardId, difference.shardId())
                ? chain.applyDifference(difference.logIndex())
                : chain);
        pendingCheckpoints
                .entrySet()
                .removeIf(pending -> ShardIds.haveCommonSlots(pending.getKey(), difference.shardId())
                        && pending.getValue().checkpoint().differenceIndex() != difference.logIndex());
    }

    private @Nullable ShardChain extendChain(ShardChain chain, ShardChain cut) {
        List<UploadedRange> ranges = pendingRanges.getOrDefault(cut.shardId(), new ArrayList<>());
        ranges.sort(Comparator.comparingLong(UploadedRange::previousSequence));
        long sequence = cut.skipLostRanges(chain.sequence());
        long segmentBytes = chain.segmentBytes();
        long erasureSequence = chain.erasureSequence();
        for (UploadedRange range : ranges) {
            if (range.previousSequence() <= sequence && sequence < cut.findKeptSequence(range.lastSequence())) {
                sequence = cut.skipLostRanges(cut.findKeptSequence(range.lastSequence()));
                segmentBytes += range.byteCount();
                erasureSequence = Math.max(erasureSequence, Math.min(range.erasureSequence(), cut.sequence()));
            }
        }
        if (sequence < cut.sequence() || !isPrefixOf(chain, cut)) {
            return null;
        }
        ranges.removeIf(range -> range.lastSequence() <= cut.sequence());
        return new ShardChain(
                cut.shardId(),
                chain.firstSequence(),
                cut.sequence(),
                cut.lostRanges(),
                chain.checkpoint(),
                segmentBytes,
                erasureSequence);
    }

    /** A restart skip after the chain's end changes no row. A forced recovery may have replaced earlier writes. */
    private static boolean isPrefixOf(ShardChain chain, ShardChain cut) {
        return chain.sequence() <= cut.sequence()
                && cut.lostRanges().stream()
                        .allMatch(range -> chain.lostRanges().contains(range)
                                || (range.isRestart() && range.first() > chain.sequence()));
    }

    private ShardChain adoptCheckpoint(ShardChain chain) {
        UploadedCheckpoint uploaded = pendingCheckpoints.get(chain.shardId());
        if (uploaded == null || (chain.checkpoint() == null && !arePublished)) {
            return chain;
        }
        // One that the next cut has not reached either belongs to a history that a rollback has undone.
        if (uploaded.sequence() > chain.sequence() && !uploaded.hasMissedCut()) {
            pendingCheckpoints.put(
                    chain.shardId(), new UploadedCheckpoint(uploaded.sequence(), uploaded.checkpoint(), true));
            return chain;
        }
        pendingCheckpoints.remove(chain.shardId());
        boolean isInChain = chain.firstSequence() <= uploaded.sequence()
                && uploaded.sequence() <= chain.sequence()
                && chain.findKeptSequence(uploaded.sequence()) == uploaded.sequence();
        return isInChain
                ? new ShardChain(
                        chain.shardId(),
                        uploaded.sequence(),
                        chain.sequence(),
                        chain.lostRanges(),
                        uploaded.checkpoint(),
                        0,
                        chain.erasureSequence())
                : chain;
    }
}
