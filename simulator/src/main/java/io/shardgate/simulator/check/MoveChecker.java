package io.shardgate.simulator.check;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.simulator.runtime.Coverage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.HashMap;
import java.util.Map;

/** Checks in the groups' reports that each generation has one owner, and each move one outcome (P3). */
public final class MoveChecker implements NetworkObserver {
    /** A restore replaces the cluster on the same hosts. */
    private record Generation(long clusterId, int shardId, long generation) {}

    private record Move(int shardId, long generation, long moveId) {}

    private final Coverage coverage;
    private final Map<Generation, Integer> ownersByGeneration = new HashMap<>();
    private final Map<Move, Boolean> handoffsByMove = new HashMap<>();

    public MoveChecker(Coverage coverage) {
        this.coverage = coverage;
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof Heartbeat heartbeat && heartbeat.shards() != null) {
            for (ShardReport report : heartbeat.shards()) {
                if (report.isServed()) {
                    checkOwner(heartbeat.clusterId(), report.route(), heartbeat.groupId());
                }
                if (report.move() != null) {
                    checkOutcome(report.move());
                }
            }
        }
    }

    private void checkOwner(long clusterId, ShardRoute route, int groupId) {
        Integer firstOwner =
                ownersByGeneration.putIfAbsent(new Generation(clusterId, route.shardId(), route.generation()), groupId);
        if (route.groupId() != groupId || (firstOwner != null && firstOwner != groupId)) {
            throw new InvariantViolation(
                    "SingleOwnerPerGeneration",
                    "groupId=" + groupId + " serves " + route + ", firstOwner=" + firstOwner);
        }
    }

    private void checkOutcome(MoveProgress progress) {
        boolean isHandoff = progress.phase() == Phase.SWITCHED || progress.phase() == Phase.COMPLETED;
        if (!isHandoff && progress.phase() != Phase.ABORTED) {
            return;
        }
        MovePlan plan = progress.plan();
        Move move = new Move(plan.shardId(), plan.generation(), plan.moveId());
        Boolean wasHandoff = handoffsByMove.putIfAbsent(move, isHandoff);
        if (wasHandoff == null) {
            coverage.countEvent(isHandoff ? "move.handoff" : "move.abort");
        } else if (wasHandoff != isHandoff) {
            throw new InvariantViolation("SingleOutcomePerMove", move + " both aborted and handed off");
        }
    }
}
