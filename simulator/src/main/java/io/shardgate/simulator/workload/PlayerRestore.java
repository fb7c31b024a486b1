package io.shardgate.simulator.workload;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.server.history.DecodedWrite;
import io.shardgate.server.history.HashTag;
import io.shardgate.server.history.TagHistory;
import io.shardgate.simulator.archive.UnreliableReader;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SimulationContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Restores one player to the time of this object's creation. It may refuse. Otherwise it must have every write that was confirmed before
 * that time and none that began after it, and it must name every later write and trade.
 */
public final class PlayerRestore {
    /** Each clock and each age of a reading is rounded to milliseconds. */
    private static final long ROUNDING_MILLIS = 3;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final Player player;
    private final Instant time;
    private final BitSet earlierWrites;
    private int firstLaterWrite = Integer.MAX_VALUE;

    public PlayerRestore(SimulatedCluster cluster, Players players) {
        this.cluster = cluster;
        context = cluster.getContext();
        player = context.random().chooseElement(players.getAllPlayers());
        time = Instant.ofEpochMilli(players.getWallClockMillis() + ROUNDING_MILLIS);
        earlierWrites = player.copyConfirmedWrites();
        context.scheduler()
                .scheduleAction(2 * ROUNDING_MILLIS * MILLISECOND, () -> firstLaterWrite = player.getWriteCount());
    }

    public void checkRestore(ClusterArchive archive) throws IOException {
        UnreliableReader store = new UnreliableReader(archive.store(), context.random());
        store.planOutage();
        List<DecodedWrite> laterWrites = new ArrayList<>();
        TagHistory history;
        TagValues values;
        try {
            history = new TagHistory(
                    new ClusterArchive(store, archive.clusterId()),
                    HashTag.parseTag(player.getTagText()),
                    time,
                    laterWrites::add);
            history.readNewPoints();
            values = TagValues.createFromKeys(history.readKeys());
        } catch (IOException | UncheckedIOException e) {
            context.recordEvent("playerRestore.refusal", String.valueOf(e.getMessage()));
            return;
        }
        context.recordEvent("playerRestore.success", player + " at " + time);
        if (player.getWriteCount() > 0 && cluster.listHostsThatHadWrongClocks().size() <= 1) {
            checkWrites(player.parseWrites(values.getFields(player.profileKey)));
        }
        RestorePoint lastPoint = archive.readPoint(archive.listPoints().getLast());
        history.findLaterGap().ifPresent(gap -> context.recordEvent("playerRestore.laterGap", gap));
        if (history.findLaterGap().isEmpty() && !store.hasOutageBegun()) {
            checkLaterWrites(
                    values,
                    laterWrites,
                    TagValues.readPoint(archive, lastPoint, List.of(player)).get(player));
        }
    }

    private void checkWrites(BitSet restoredWrites) {
        player.checkContains(restoredWrites, earlierWrites, "RestoredPlayerHasEarlierWrites");
        if (restoredWrites.length() > firstLaterWrite) {
            throw new InvariantViolation(
                    "RestoredPlayerHasNoLaterWrite",
                    player + " at time=" + time + " has writes=" + restoredWrites + " with firstLaterWrite="
                            + firstLaterWrite);
        }
    }

    private void checkLaterWrites(
            TagValues restoredValues, List<DecodedWrite> laterWrites, @Nullable TagValues lastValues) {
        String walletKey = Trade.getWalletKey(player);
        TagValues values = restoredValues;
        for (DecodedWrite write : laterWrites) {
            TagValues previousValues = values;
            values = values.applyChanges(write.changes());
            if (!write.isTrade() && !values.getFields(walletKey).equals(previousValues.getFields(walletKey))) {
                throw new InvariantViolation(
                        "LaterTradesAreNamed", player + " has traded at sequence=" + write.sequence());
            }
        }
        for (String key : List.of(walletKey, player.profileKey)) {
            if (lastValues != null
                    && !values.getFields(key)
                            .keySet()
                            .containsAll(lastValues.getFields(key).keySet())) {
                throw new InvariantViolation(
                        key.equals(walletKey) ? "LaterTradesAreNamed" : "LaterWritesAreNamed",
                        "the last point has " + lastValues.getFields(key) + ", and the writes after time=" + time
                                + " lead to " + values.getFields(key));
            }
        }
    }
}
