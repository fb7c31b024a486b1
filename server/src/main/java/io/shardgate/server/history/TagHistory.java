package io.shardgate.server.history;

import io.shardgate.backup.WriteFeed;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.TagContent;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyLockedException;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.command.Arguments;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The keys of one hash tag at one time, and the archived writes to them since. */
public final class TagHistory implements WriteFeed.Listener {
    private final long timeMillis;
    private final ArchivedRows rows;
    private final WriteDecoders decoders;
    private final Consumer<DecodedWrite> laterWriteListener;
    private boolean isPastTime;

    private TagHistory(
            long timeMillis, ArchivedRows rows, WriteDecoders decoders, Consumer<DecodedWrite> laterWriteListener) {
        this.timeMillis = timeMillis;
        this.rows = rows;
        this.decoders = decoders;
        this.laterWriteListener = laterWriteListener;
    }

    /** Returns the whole value of each key that existed at {@code time}. */
    public static List<KeyChange> readKeys(
            ClusterArchive archive, HashTag tag, Instant time, Consumer<DecodedWrite> laterWriteListener)
            throws IOException {
        List<PointName> names = archive.listPoints();
        String absence = "the archive does not have the tag's shard at time=" + time;
        PointName baseName = PointName.findLastAt(names, time).orElseThrow(() -> new IOException(absence));
        RestorePoint basePoint = archive.readPoint(baseName);
        ShardChain baseChain = basePoint
                .findChainOfKey(archive.clusterId(), tag.createKey())
                .filter(chain -> chain.checkpoint() != null)
                .orElseThrow(() -> new IOException(absence));
        ArchivedRows rows =
                new ArchivedRows(archive, baseChain, RowTables.getTagPrefix(RowKeys.createHeadKey(tag.createKey())));
        if (rows.findFirstRow(
                        RowTables.createStartKey(RowTables.FORMAT_1_HEADS),
                        RowTables.createEndKey(RowTables.FORMAT_1_HEADS))
                != null) {
            throw new IOException("the checkpoint of shardId=" + baseChain.shardId()
                    + " has rows of release 0.1.0, which only the restore of a cluster reads");
        }
        TagHistory history = new TagHistory(
                time.toEpochMilli(),
                rows,
                new WriteDecoders(archive, (_, key) -> tag.isTagOf(key)),
                laterWriteListener);
        WriteFeed feed = new WriteFeed(archive, basePoint, history);
        for (PointName name : names.subList(names.indexOf(baseName), names.size())) {
            Optional<ShardChain> chain = archive.readPoint(name).findChainOfKey(archive.clusterId(), tag.createKey());
            if (chain.isPresent()) {
                feed.readChain(name, chain.get());
            }
            // Any other kind of point may lag behind its time in this shard.
            history.isPastTime |= name.isConsistent() && name.timeMillis() >= history.timeMillis;
        }
        if (!history.isPastTime) {
            throw new IOException(absence + ", which is after its last restore point");
        }
        try {
            return TagContent.readKeys(RecordReader.wrapRows(rows), tag.text());
        } catch (KeyLockedException conflict) {
            throw new IOException(
                    "a transaction on several slots had locked key="
                            + Arguments.quoteArgument(
                                    RowKeys.copyKeyName(conflict.getLock().headKey())) + " at time=" + time
                            + ", so that state may lack its half; choose a time before or after the transaction",
                    conflict);
        }
    }

    @Override
    public void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) {
        isPastTime |= write.timeMillis() > timeMillis;
        Optional<DecodedWrite> decoded = decoders.decodeWrite(point, chain.shardId(), write);
        if (isPastTime) {
            decoded.ifPresent(laterWriteListener);
        } else {
            rows.applyWrite(write);
        }
    }

    @Override
    public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
            throws IOException {
        if (!isPastTime) {
            throw new IOException("the archive lacks writes of shardId=" + shardId
                    + " between the last restore point before that time and "
                    + Instant.ofEpochMilli(point.timeMillis()));
        }
    }
}
