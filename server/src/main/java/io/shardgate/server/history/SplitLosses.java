package io.shardgate.server.history;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Narrows a lost range of a split shard to the writes in the slots of those descendants that have lost them. */
final class SplitLosses {
    private final ClusterArchive archive;
    private final PointName name;
    private final PoolTable pools;
    private final int shardId;
    private final List<ShardChain> descendants;
    private final HistoryReader.Listener listener;

    SplitLosses(
            ClusterArchive archive, PointName name, RestorePoint point, int shardId, HistoryReader.Listener listener) {
        this.archive = archive;
        this.name = name;
        this.pools = point.createPoolTable(archive.clusterId());
        this.shardId = shardId;
        this.descendants = point.shards().stream()
                .filter(chain -> chain.shardId() != shardId && ShardIds.containsShard(shardId, chain.shardId()))
                .toList();
        this.listener = listener;
    }

    /** Writes that the archive no longer has are announced as a gap, because their slots are unknown. */
    void announceLoss(long previousSequence, long lastSequence) throws IOException {
        ShardChain keeper = descendants.stream()
                .filter(chain -> !hasLost(chain, previousSequence + 1, lastSequence))
                .findFirst()
                .orElse(null);
        if (keeper == null) {
            listener.handleGap(name, shardId, previousSequence, lastSequence, true);
            return;
        }
        ChainReader reader =
                new ChainReader(archive, new ShardChain(shardId, 0, lastSequence, keeper.lostRanges(), null, 0));
        List<SegmentName> gaps = new ArrayList<>();
        List<ChainReader.SegmentSlice> slices =
                reader.selectExistingSlices(reader.listSegments(previousSequence), previousSequence, gaps::add);
        for (SegmentName gap : gaps) {
            listener.handleGap(name, shardId, gap.previousSequence(), gap.lastSequence(), false);
        }
        for (ChainReader.SegmentSlice slice : slices) {
            long keptSequence = slice.previousSequence();
            for (ArchivedWrite write : reader.readSlice(slice)) {
                if (!isLost(write)) {
                    announceRange(keptSequence, write.sequence() - 1);
                    keptSequence = write.sequence();
                }
            }
            announceRange(keptSequence, slice.lastSequence());
        }
    }

    private void announceRange(long previousSequence, long lastSequence) throws IOException {
        if (previousSequence < lastSequence) {
            listener.handleGap(name, shardId, previousSequence, lastSequence, true);
        }
    }

    private boolean isLost(ArchivedWrite write) {
        List<RowChange> changes = ShardWrite.decodePayload(write.payload()).changes();
        return descendants.stream()
                .filter(chain -> hasLost(chain, write.sequence(), write.sequence()))
                .map(chain -> pools.getSlots(chain.shardId()))
                .anyMatch(slots -> changes.stream()
                        .anyMatch(change -> change.kind() != RowChange.Kind.DISCARD_RANGE
                                && RowTables.hasTagPrefix(change.key())
                                && slots.containsSlot(RowTables.getSlot(change.key()))));
    }

    private static boolean hasLost(ShardChain chain, long firstSequence, long lastSequence) {
        return chain.lostRanges().stream()
                .anyMatch(range -> range.firstRefused() <= firstSequence && lastSequence <= range.last());
    }
}
