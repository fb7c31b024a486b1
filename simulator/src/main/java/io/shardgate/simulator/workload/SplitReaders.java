package io.shardgate.simulator.workload;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;

import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.storage.log.ControlEntry;
import java.util.List;
import java.util.function.Supplier;

/**
 * Isolates a router together with a follower to which a split is being sent. Sessions then write to the children through the other routers,
 * and read several slots through that one, for which they are still one shard.
 */
final class SplitReaders implements NetworkObserver {
    private static final int MAX_ISOLATION_COUNT = 2;
    private static final long ISOLATION_NANOS = 300 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final Players players;
    private final Supplier<List<Session>> sessionSupplier;
    private int isolationCount;
    private boolean isIsolating;

    /** {@code sessionSupplier} returns sessions that have no running request, and none once the load has stopped. */
    SplitReaders(SimulatedCluster cluster, Players players, Supplier<List<Session>> sessionSupplier) {
        this.cluster = cluster;
        this.players = players;
        this.sessionSupplier = sessionSupplier;
        context = cluster.getContext();
        random = context.random();
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (isIsolating
                || isolationCount == MAX_ISOLATION_COUNT
                || sessionSupplier.get().isEmpty()
                || !envelope.hasContent(ControlEntry.Split.class)
                || random.nextBoolean()) {
            return;
        }
        isIsolating = true;
        isolationCount++;
        RouterHost staleRouter = random.chooseElement(cluster.getRouters());
        Fault partition = cluster.getNetwork().isolateHosts(List.of(envelope.receiver(), staleRouter));
        context.scheduler().scheduleAction(ISOLATION_NANOS, () -> {
            partition.endFault();
            isIsolating = false;
        });
        for (Session session : sessionSupplier.get()) {
            Session copy = session.createCopy();
            context.scheduler()
                    .scheduleAction(random.nextLong(ISOLATION_NANOS / 2), () -> writeAndRead(copy, staleRouter));
        }
    }

    private void writeAndRead(Session session, RouterHost staleRouter) {
        List<Player> childPlayers = players.getAllPlayers().stream()
                .filter(player -> !ShardIds.isRoot(players.findSmallestShardId(player)))
                .toList();
        if (childPlayers.isEmpty()) {
            return;
        }
        Player player = random.chooseElement(childPlayers);
        RouterHost router = random.chooseElement(cluster.getRouters().stream()
                .filter(other -> !other.equals(staleRouter))
                .toList());
        session.sendWrite(router, players.createWrite(player, Write.Kind.DEPOSIT, 1, false), _ -> {
            for (Player other : players.getShardPlayers(player.shardId)) {
                Session copy = session.createCopy();
                copy.setMultiplexed(random.nextBoolean());
                readBothPlayers(copy, staleRouter, other, player);

                // A reply of the parent that shows a trade folds the children's entries, and the sibling's own reply
                // then unfolds one.
                Session alternating = session.createCopy();
                alternating.sendRead(
                        staleRouter,
                        other,
                        false,
                        false,
                        _ -> alternating.sendRead(
                                router,
                                other,
                                false,
                                false,
                                _ -> readBothPlayers(alternating, staleRouter, other, player)));
            }
        });
    }

    private void readBothPlayers(Session session, RouterHost router, Player first, Player second) {
        session.sendMultiSlotRead(
                router, List.of(first, second), reply -> Commands.countReply(context, "splitRead", reply));
    }
}
