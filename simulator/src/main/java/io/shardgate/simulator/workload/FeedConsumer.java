package io.shardgate.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.server.history.DecodedWrite;
import io.shardgate.server.history.FeedPosition;
import io.shardgate.server.history.HistoryReader;
import io.shardgate.server.history.WriteTime;
import io.shardgate.simulator.archive.UnreliableReader;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SimulationContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows the feed through outages of the archive, and often resumes it from a saved position. The writes must lead to the values of the
 * last restore point, in each shard for which the feed has announced no gap.
 */
public final class FeedConsumer implements HistoryReader.Listener {
    private record Checkpoint(FeedPosition position, Map<Player, TagValues> valuesByPlayer) {}

    private final SimulationContext context;
    private final Players players;
    private final ClusterArchive archive;
    private final UnreliableReader store;
    private final ClusterArchive unreliableArchive;
    private final FeedResumptions resumptions;

    /** Has only the players whose values are known. */
    private final Map<Player, TagValues> valuesByPlayer = new LinkedHashMap<>();

    private final Map<Integer, Long> deliveredSequences = new HashMap<>();
    private @Nullable HistoryReader reader;
    private @Nullable Checkpoint checkpoint;

    /** The number of the point after which the reader continues. */
    private long oldestUsedNumber;

    public FeedConsumer(Players players, ClusterArchive archive) {
        this.context = players.context;
        this.players = players;
        this.archive = archive;
        store = new UnreliableReader(archive.store(), context.random());
        unreliableArchive = new ClusterArchive(store, archive.clusterId());
        resumptions = new FeedResumptions(archive, context.coverage());
    }

    public void readNewPoints() throws IOException {
        List<PointName> names =
                ClusterArchive.listClusterIds(archive.store()).isEmpty() ? List.of() : archive.listPoints();
        if (names.isEmpty()) {
            return;
        }
        resumptions.checkPositions(names);
        store.planOutage();
        try {
            openReader(names).readNewPoints();
        } catch (IOException | UncheckedIOException e) {
            if (!store.hasOutageBegun()
                    && oldestUsedNumber >= Math.max(names.getFirst().number(), archive.readFirstKeptNumber())) {
                throw new InvariantViolation("ReadableFeed", String.valueOf(e.getMessage()), e);
            }
            // The command ends if it takes an outage or the expiry of its points for damage.
            reader = e instanceof DamagedArchiveException || e.getCause() instanceof DamagedArchiveException
                    ? null
                    : reader;
            return;
        }
        if (!store.hasOutageBegun()) {
            oldestUsedNumber = names.getLast().number();
            compareValues(names.getLast());
        }
    }

    @Override
    public void handleEntry(FeedPosition position, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write) {
        resumptions.addPosition(position);
        deliveredSequences.merge(position.shardId(), position.sequence(), Math::max);
        if (write == null) {
            return;
        }
        for (KeyChange change : write.changes()) {
            players.findOwner(change.key())
                    .ifPresent(player -> valuesByPlayer.computeIfPresent(
                            player, (_, values) -> values.applyChanges(List.of(change))));
        }
        if (context.random().nextBoolean(0.05)) {
            checkpoint = new Checkpoint(position, new LinkedHashMap<>(valuesByPlayer));
        }
    }

    @Override
    public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
            throws IOException {
        for (ShardChain chain : archive.readPoint(point).shards()) {
            // A lost range has a gap for its doubtful writes, and a gap of one write may be a long value without its
            // first chunks.
            if (chain.shardId() == shardId
                    && !isLost
                    && chain.lostRanges().stream().noneMatch(range -> range.firstRefused() == previousSequence + 1)
                    && lastSequence > previousSequence + 1
                    && hasWrites(chain, previousSequence)) {
                throw new InvariantViolation(
                        "FeedSkipsNoWrite", "the feed has a gap after sequence=" + previousSequence + " of " + chain);
            }
        }
        context.recordEvent(isLost ? "feed.loss" : "feed.gap", List.of(shardId, previousSequence, lastSequence));
        valuesByPlayer.keySet().removeIf(player -> player.isInShard(shardId));
    }

    private boolean hasWrites(ShardChain chain, long previousSequence) throws IOException {
        try {
            return !new ChainReader(archive, chain).listSlices(previousSequence).isEmpty();
        } catch (DamagedArchiveException _) {
            return false;
        }
    }

    private HistoryReader openReader(List<PointName> names) throws IOException {
        if (checkpoint != null && (reader == null || context.random().nextBoolean(0.4))) {
            context.recordEvent("feed.resumption", checkpoint.position());
            reader = null;
            oldestUsedNumber = Math.max(1, checkpoint.position().pointNumber() - 1);
            valuesByPlayer.clear();
            valuesByPlayer.putAll(checkpoint.valuesByPlayer());
            reader = HistoryReader.resumeAfterWrite(unreliableArchive, names, checkpoint.position(), null, this);
        }
        if (reader == null) {
            context.recordEvent("feed.start", names.getFirst().formatName());
            checkpoint = null;
            oldestUsedNumber = names.getFirst().number();
            valuesByPlayer.clear();
            valuesByPlayer.putAll(
                    TagValues.readPoint(archive, archive.readPoint(names.getFirst()), players.listWithExtraPlayers()));
            reader = HistoryReader.startAfterPoint(unreliableArchive, names, names.getFirst(), null, this);
        }
        return reader;
    }

    /** A player whose values are unknown continues from those of the point. */
    private void compareValues(PointName name) throws IOException {
        RestorePoint point = archive.readPoint(name);
        List<Integer> waitingShardIds = requireNonNull(reader).listWaitingShardIds();
        if (name.isConsistent() && !waitingShardIds.isEmpty()) {
            throw new InvariantViolation("FeedReplaysToStores", waitingShardIds + " wait at " + name.formatName());
        }
        // A deposed coordinator's point with the same number may have had more writes.
        List<Player> comparedPlayers = players.listWithExtraPlayers().stream()
                .filter(player -> waitingShardIds.stream().noneMatch(player::isInShard))
                .filter(player -> point.shards().stream()
                        .anyMatch(chain ->
                                player.isInShard(chain.shardId()) && findDeliveredSequence(player) <= chain.sequence()))
                .toList();
        TagValues.readPoint(archive, point, comparedPlayers).forEach((player, expectedValues) -> {
            TagValues values = valuesByPlayer.put(player, expectedValues);
            if (values != null) {
                context.coverage().countEvent("feed.comparedTag");
                if (!values.equals(expectedValues)) {
                    throw new InvariantViolation(
                            "FeedReplaysToStores",
                            name.formatName() + " has " + expectedValues + ", and the feed " + values);
                }
            }
        });
    }

    private long findDeliveredSequence(Player player) {
        return deliveredSequences.entrySet().stream()
                .filter(entry -> player.isInShard(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
    }
}
