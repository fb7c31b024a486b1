package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.AdminHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.function.IntConsumer;

/** An operator who starts moves and splits at random, aborts some moves, and often moves a shard again as soon as its move ends. */
public final class RandomMoves implements NetworkObserver {
    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final AdminHost admin;
    private final IntConsumer moveListener;
    private final long meanIntervalNanos;
    private final double abortProbability;
    private final RandomSplits splits;
    private boolean isStopped;

    /** {@code moveListener} receives the shard ID at random steps of each move. */
    public RandomMoves(SimulatedCluster cluster, IntConsumer moveListener) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.random = context.random();
        this.admin = cluster.getAdmin();
        this.moveListener = moveListener;
        meanIntervalNanos = random.nextLogUniform(100 * MILLISECOND, 2 * SECOND);
        splits = new RandomSplits(cluster);
        abortProbability = random.nextBoolean() ? random.nextDouble(0.6) : 0;
    }

    public void startMoves() {
        cluster.getNetwork().addObserver(this);
        scheduleSplit();
        if (cluster.getSettings().groupCount() > 1) {
            scheduleMove();
        }
    }

    public void stopMoves() {
        isStopped = true;
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof MoveMessage message && random.nextBoolean(0.1)) {
            moveListener.accept(message.shardId());
        } else if (envelope.message() instanceof ControlMessage.SplitRequest request && random.nextBoolean(0.3)) {
            moveListener.accept(request.route().shardId());
        }
    }

    private void scheduleMove() {
        context.scheduler().scheduleAction(random.nextLong(2 * meanIntervalNanos), () -> {
            if (!isStopped) {
                startMove(chooseShardId(), random.nextInt(cluster.getSettings().groupCount()));
                scheduleMove();
            }
        });
    }

    private void scheduleSplit() {
        context.scheduler().scheduleAction(random.nextLong(2 * meanIntervalNanos), () -> {
            if (!isStopped) {
                splits.startSplitAtRandom(chooseShardId());
                scheduleSplit();
            }
        });
    }

    private int chooseShardId() {
        int rootId = random.nextInt(cluster.getSettings().shardCount()
                + cluster.getSettings().pools().countAddedShards());
        return random.chooseElement(ShardIds.streamLeaves(rootId, cluster.getSplitShardIds()::contains)
                .boxed()
                .toList());
    }

    private void startMove(int shardId, int targetGroupId) {
        AdminCommand command = new AdminCommand.MoveShard(
                shardId,
                targetGroupId,
                random.nextBoolean() ? 0 : random.nextLogUniform(20 * MILLISECOND, 500 * MILLISECOND),
                random.nextBoolean(0.8) ? 0 : random.nextLogUniform(50_000, 1_000_000),
                random.nextBoolean(0.8) ? 0 : random.nextLogUniform(5_000, 200_000));
        admin.sendCommand(command, SECOND, result -> {
            admin.recordResult(command, result);
            if (result instanceof AdminResult.Move(var move)) {
                if (random.nextBoolean(abortProbability)) {
                    context.scheduler()
                            .scheduleAction(
                                    random.nextLogUniform(MILLISECOND, 500 * MILLISECOND),
                                    () -> abortMove(move.moveId()));
                }
                if (random.nextBoolean(0.6)) {
                    moveAgainAfter(move.moveId());
                }
            }
        });
    }

    private void abortMove(long moveId) {
        AdminCommand command = new AdminCommand.CancelMove(moveId);
        admin.sendCommand(command, SECOND, result -> admin.recordResult(command, result));
    }

    private void moveAgainAfter(long moveId) {
        admin.sendCommand(new AdminCommand.AwaitMove(moveId), SECOND, result -> {
            if (isStopped || !(result instanceof AdminResult.Move(var move))) {
                return;
            }
            if (move.hasEnded()) {
                startMove(move.shardId(), random.nextBoolean(0.7) ? move.sourceGroupId() : move.targetGroupId());
            } else {
                moveAgainAfter(moveId);
            }
        });
    }
}
