package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.LostRangesRecord;
import io.shardgate.coordinator.metadata.LostRangesRecord.KnownCopy;
import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.coordinator.metadata.ReceiptHoldRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The metadata that a forced recovery needs because the disks that knew it are lost. Without it, more tokens are refused. */
public final class RecoveryRecords {
    private final MetadataWriter writer;
    private final Map<Integer, LostRangesRecord> recordsByShardId = new HashMap<>();
    private final MapPublisher publisher;
    private long minRecoveryTimeMillis = MapUpdate.NO_RECOVERY_TIME_MILLIS;
    private ReceiptHoldRecord receiptHold;
    private int durableFormatLevel;

    RecoveryRecords(MetadataWriter writer, MapPublisher publisher, StoredMetadata stored) {
        this.writer = writer;
        this.publisher = publisher;
        this.receiptHold = stored.receiptHold();
        durableFormatLevel = writer.getFormatLevel();
        stored.lostRanges().forEach(this::putRecord);
    }

    public void setDurableFormatLevel(int formatLevel) {
        durableFormatLevel = formatLevel;
        recordsByShardId.values().forEach(this::raiseMinRecoveryTime);
    }

    /** Returns the {@code recoveryTimeMillis} of a new recovery. These times ascend in the whole cluster, whatever the clocks show. */
    public long computeRecoveryTimeMillis(long wallClockMillis) {
        return Math.max(wallClockMillis, minRecoveryTimeMillis);
    }

    /** Returns whether a forced recovery is known that the stored hold does not cover. */
    public boolean hasRecoveryAfterReceiptHold() {
        return receiptHold.minRecoveryTimeMillis() != minRecoveryTimeMillis;
    }

    public long getReceiptHoldMillis() {
        return receiptHold.remainingMillis();
    }

    /** Stores the hold for all known recoveries. */
    public void setReceiptHoldMillis(long remainingMillis) {
        ReceiptHoldRecord newHold = new ReceiptHoldRecord(minRecoveryTimeMillis, remainingMillis);
        if (!newHold.equals(receiptHold)) {
            receiptHold = newHold;
            writer.putEntry(newHold);
        }
    }

    public void recordLostRanges(int shardId, List<SequenceRange> lostRanges) {
        saveRecord(new LostRangesRecord(shardId, lostRanges, findBestCopy(shardId), getUnprovenSequence(shardId)));
    }

    public void recordBestCopy(int shardId, @Nullable KnownCopy copy) {
        saveRecord(new LostRangesRecord(shardId, listLostRanges(shardId), copy, getUnprovenSequence(shardId)));
    }

    public void recordUnprovenSequence(int shardId, long sequence) {
        saveRecord(new LostRangesRecord(shardId, listLostRanges(shardId), findBestCopy(shardId), sequence));
    }

    /** Restores the ranges of lost or outdated metadata from the shard's owner. A later recovery ends at a higher sequence. */
    public void learnLostRanges(int shardId, List<SequenceRange> reportedRanges) {
        List<SequenceRange> knownRanges = listLostRanges(shardId);
        if (!reportedRanges.isEmpty()
                && (knownRanges.isEmpty()
                        || knownRanges.getLast().last()
                                < reportedRanges.getLast().last())) {
            recordLostRanges(shardId, reportedRanges);
        }
    }

    public List<SequenceRange> listLostRanges(int shardId) {
        return getRecord(shardId).lostRanges();
    }

    public @Nullable KnownCopy findBestCopy(int shardId) {
        return getRecord(shardId).bestCopy();
    }

    public long getUnprovenSequence(int shardId) {
        return getRecord(shardId).unprovenSequence();
    }

    private LostRangesRecord getRecord(int shardId) {
        return recordsByShardId.getOrDefault(shardId, new LostRangesRecord(shardId, List.of(), null, 0));
    }

    private void saveRecord(LostRangesRecord changed) {
        if (!changed.equals(getRecord(changed.shardId()))) {
            putRecord(changed);
            writer.putEntry(changed);
        }
    }

    private void putRecord(LostRangesRecord entry) {
        recordsByShardId.put(entry.shardId(), entry);
        raiseMinRecoveryTime(entry);
    }

    /** All recoveries without a time count as the earliest, so a session can begin after them only once no further one can follow. */
    private void raiseMinRecoveryTime(LostRangesRecord entry) {
        for (SequenceRange range : entry.lostRanges()) {
            long timeMillis = range.isRestart() || durableFormatLevel < FormatLevels.SHARD_SPLITS
                    ? range.recoveryTimeMillis()
                    : Math.max(MapUpdate.NO_RECOVERY_TIME_MILLIS, range.recoveryTimeMillis());
            if (timeMillis >= minRecoveryTimeMillis) {
                minRecoveryTimeMillis = timeMillis + 1;
                publisher.publishMinRecoveryTime(minRecoveryTimeMillis);
            }
        }
    }
}
