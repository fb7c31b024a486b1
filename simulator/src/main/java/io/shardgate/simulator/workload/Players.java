package io.shardgate.simulator.workload;

import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The players of a simulation: the same number in each shard. */
public final class Players {
    private static final int FIRST_EXTRA_NUMBER = 1_000_000;

    final SimulationContext context;
    private final AcceptedLosses losses;
    private final long retentionMillis;
    private final List<List<Player>> playersByShardId = new ArrayList<>();
    private final List<Player> allPlayers = new CopyOnWriteArrayList<>();
    private final List<Player> extraPlayers = new ArrayList<>();
    private final int playersPerShard;
    private final Set<Integer> loggedSplitShardIds = new HashSet<>();
    private int poolCount;

    boolean areWritesCounted;

    public Players(SimulatedCluster cluster, int playersPerShard) {
        context = cluster.getContext();
        losses = new AcceptedLosses(context.scheduler());
        retentionMillis = cluster.getSettings().limits().requestIdRetentionMillis();
        this.playersPerShard = playersPerShard;
        addPool(PoolTable.DEFAULT_POOL_NAME, cluster.getSettings().getDefaultShardCount());
        cluster.getSettings().pools().initialPools().forEach(pool -> addPool(pool.name(), pool.shardCount()));
        cluster.getNetwork().addObserver(envelope -> {
            // Clients use a new pool as early as any can, which is before its shards exist and before routers know it.
            if (envelope.message() instanceof PoolNotice notice) {
                addPools(notice.pools());
            } else if (envelope.message() instanceof Appoint appointment) {
                addPools(appointment.pools());
            } else if (envelope.message() instanceof ControlMessage.SplitRequest request && request.isSwitchDue()) {
                loggedSplitShardIds.add(request.route().shardId());
            }
        });
    }

    private void addPools(PoolCatalog catalog) {
        catalog.pools().stream().skip(poolCount - 1L).forEach(pool -> addPool(pool.name(), pool.shardCount()));
    }

    private void addPool(String name, int shardCount) {
        PoolTable.Pool pool = new PoolTable.Pool(poolCount++, name, playersByShardId.size(), shardCount);
        for (int index = 0; index < shardCount; index++) {
            playersByShardId.add(new ArrayList<>());
        }
        for (int number = 0; allPlayers.size() < playersByShardId.size() * playersPerShard; number++) {
            Player player = new Player(number, pool);
            if (getShardPlayers(player.shardId).size() < playersPerShard) {
                getShardPlayers(player.shardId).add(player);
                allPlayers.add(player);
            }
        }
    }

    /** Makes each later write of a session also increment its player's counter, which an {@code MGET} can read. */
    public void countWrites() {
        areWritesCounted = true;
    }

    List<String> createTransaction(Write write) {
        List<List<String>> steps = write.createSteps();
        if (areWritesCounted) {
            steps.addFirst(List.of("INCR", write.player.counterKey));
        }
        return Commands.createTransaction(steps);
    }

    public AcceptedLosses getLosses() {
        return losses;
    }

    /** Returns a player with a new hash tag, whom {@link #getAllPlayers} omits. */
    Player createExtraPlayer() {
        extraPlayers.add(new Player(
                FIRST_EXTRA_NUMBER + extraPlayers.size(), context.random().chooseElement(allPlayers).pool));
        return extraPlayers.getLast();
    }

    public List<Player> listWithExtraPlayers() {
        return Stream.concat(allPlayers.stream(), extraPlayers.stream()).toList();
    }

    Optional<Player> findOwner(byte[] key) {
        String text = new String(key, StandardCharsets.US_ASCII);
        return listWithExtraPlayers().stream()
                .filter(player -> text.startsWith(player.hashTag))
                .findFirst();
    }

    String generateExpiringId() {
        return new String(RequestIds.generateUuidV7(getWallClockMillis(), context.random()), StandardCharsets.US_ASCII);
    }

    /** Returns the wall clock time after which a request ID that is generated now may be refused. */
    long computeExpiryMillis() {
        return getWallClockMillis() + retentionMillis;
    }

    public List<Player> getAllPlayers() {
        return allPlayers;
    }

    /** Returns the players of the root of {@code shardId}. */
    public List<Player> getShardPlayers(int shardId) {
        return playersByShardId.get(ShardIds.getRootId(shardId));
    }

    /** Creates a write whose request ID is a UUIDv7 if {@code canExpire} is set, and otherwise permanent. */
    public SessionWrite createWrite(Player player, Write.Kind kind, int amount, boolean canExpire) {
        Write write = player.createWrite(kind, amount);
        String requestId = canExpire ? generateExpiringId() : player.hashTag + write.number;
        long expiryMillis = canExpire ? computeExpiryMillis() : Long.MAX_VALUE;
        return new SessionWrite(write, requestId, expiryMillis, copyConfirmedWrites(player.shardId));
    }

    Map<Player, BitSet> copyConfirmedWrites(int shardId) {
        Map<Player, BitSet> writes = new LinkedHashMap<>();
        getShardPlayers(shardId).forEach(player -> writes.put(player, player.copyConfirmedWrites()));
        return writes;
    }

    /** Returns the shard of {@code player} if every split that may be logged has committed. */
    public int findSmallestShardId(Player player) {
        return ShardIds.streamLeaves(player.shardId, loggedSplitShardIds::contains)
                .filter(player::isInShard)
                .findFirst()
                .orElseThrow();
    }

    /** Removes the players that a split, which may have committed by now, separates from {@code player}. */
    Map<Player, BitSet> retainShardOf(Player player, Map<Player, BitSet> writes) {
        int shardId = findSmallestShardId(player);
        Map<Player, BitSet> retained = new LinkedHashMap<>(writes);
        retained.keySet().removeIf(other -> !other.isInShard(shardId));
        return retained;
    }

    long getWallClockMillis() {
        return Host.START_WALL_CLOCK_MILLIS + context.scheduler().getNowNanos() / Durations.MILLISECOND;
    }
}
