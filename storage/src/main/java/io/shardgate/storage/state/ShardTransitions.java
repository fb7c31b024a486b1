package io.shardgate.storage.state;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.ControlMessage.ShardLoss;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveState;
import io.shardgate.core.topology.MoveState.Stage;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.DroppedShard;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.MoveEntry;
import io.shardgate.storage.log.ControlEntry.MoveInAbort;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ControlEntry.MoveInPrepare;
import io.shardgate.storage.log.ControlEntry.MoveOutAbort;
import io.shardgate.storage.log.ControlEntry.MoveOutBegin;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import io.shardgate.storage.log.ControlEntry.RecoveredShard;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.log.ControlEntry.TermBegin;
import io.shardgate.storage.log.ShardWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The effect of each committed entry on the state of its shard. */
final class ShardTransitions {
    private ShardTransitions() {}

    static void applyWrite(ShardState shard, byte[] payload, long index) {
        long sequence = ShardWrite.readSequence(payload);
        if (shard.phase == ShardPhase.IMPORTING && sequence > shard.sequence + 1 && ShardWrite.isGapEnd(payload)) {
            addLostRange(shard, new SequenceRange(shard.sequence + 1, shard.sequence + 1, sequence - 1));
        } else if (ShardWrite.readPreviousSequence(payload) != shard.sequence || !shard.phase.hasStore()) {
            throw new IllegalStateException("write at index=" + index + " sequence=" + sequence + " found shardId="
                    + shard.getShardId() + " in phase=" + shard.phase + " at sequence=" + shard.sequence);
        } else if (shard.phase == ShardPhase.HANDED_OFF) {
            shard.finalWrites.add(payload);
        }
        if (ShardWrite.isRestartSkip(payload)) {
            addLostRange(shard, SequenceRange.createRestartRange(shard.sequence, sequence));
            // An imported skip belongs to a restart of the source, which may precede this group's.
            if (shard.phase != ShardPhase.IMPORTING) {
                shard.restartSequence = 0;
            }
        }
        if (sequence != shard.sequence + 1) {
            shard.changeIndex = index;
        }
        shard.sequence = sequence;
    }

    /** Passes each shard that {@code control} changes, with its transition, to {@code shardChanger}, which must run that. */
    static void applyControlEntry(
            ControlEntry control,
            long index,
            int groupId,
            PoolCatalog pools,
            BiConsumer<Integer, Consumer<ShardState>> shardChanger) {
        long initialSequence = getInitialSequence(control, pools);
        List<SequenceRange> poolRanges =
                initialSequence > 0 ? List.of(SequenceRange.createRestartRange(0, initialSequence)) : List.of();
        Map<Integer, List<SequenceRange>> restoredRanges = getRestoredRanges(control);
        for (int shardId : listCreatedShardIds(control, groupId, pools)) {
            shardChanger.accept(
                    shardId, shard -> createShard(shard, groupId, restoredRanges.getOrDefault(shardId, poolRanges)));
        }
        if (control instanceof MoveEntry entry) {
            shardChanger.accept(entry.shardId(), shard -> applyEntry(shard, entry, index));

        } else if (control instanceof ControlEntry.Split entry) {
            applySplit(entry.route(), shardChanger);
        } else if (control instanceof RecoveryBegin entry) {
            for (DroppedShard dropped : entry.droppedShards()) {
                shardChanger.accept(
                        dropped.route().shardId(), shard -> dropRecovered(shard, dropped, entry.highestMoveId()));
            }
            for (RecoveredShard kept : entry.keptShards()) {
                shardChanger.accept(
                        kept.shardId(), shard -> keepRecoveredShard(shard, kept, groupId, entry.highestMoveId()));
            }
        }
    }

    /** Returns the catalog that follows {@code pools} once {@code control} has taken effect. */
    static PoolCatalog mergePools(PoolCatalog pools, ControlEntry control) {
        return switch (control) {
            case TermBegin entry -> pools.mergeWith(Objects.requireNonNullElse(entry.pools(), PoolCatalog.EMPTY));
            case ControlEntry.PoolChange entry -> pools.mergeWith(entry.pools());
            default -> pools;
        };
    }

    /** Returns the shards that {@code control} creates, unless the group knows them. {@code pools} is the catalog before it. */
    static List<Integer> listCreatedShardIds(ControlEntry control, int groupId, PoolCatalog pools) {
        if (pools.isProposalAcceptedBy(mergePools(pools, control))) {
            return pools.listProposedShardIds(groupId);
        }
        return control instanceof TermBegin entry ? entry.createdShardIds() : List.of();
    }

    /** Returns the lost ranges of each shard that {@code control} creates from an archive. */
    static Map<Integer, List<SequenceRange>> getRestoredRanges(ControlEntry control) {
        return control instanceof TermBegin entry
                ? entry.restoredShards().stream().collect(Collectors.toMap(ShardLoss::shardId, ShardLoss::lostRanges))
                : Map.of();
    }

    private static long getInitialSequence(ControlEntry control, PoolCatalog pools) {
        PoolCatalog merged = mergePools(pools, control);
        return pools.isProposalAcceptedBy(merged)
                ? merged.pools().get(pools.pools().size()).initialSequence()
                : 0;
    }

    /** A forced recovery may have kept or dropped the shard already. */
    private static void createShard(ShardState shard, int groupId, List<SequenceRange> lostRanges) {
        if (shard.route.generation() == 0) {
            shard.route = new ShardRoute(shard.getShardId(), 1, groupId);
            shard.phase = ShardPhase.OWNED;
            lostRanges.forEach(range -> addLostRange(shard, range));
        }
    }

    private static void applySplit(ShardRoute route, BiConsumer<Integer, Consumer<ShardState>> shardChanger) {
        List<GroupSnapshot.Shard> splitParents = new ArrayList<>();
        shardChanger.accept(route.shardId(), parent -> {
            if (parent.canSplit(route)) {
                splitParents.add(parent.createSnapshot());
                parent.phase = ShardPhase.ABSENT;
                parent.route = route.createSplitRoute();
            }
        });
        for (GroupSnapshot.Shard parent : splitParents) {
            for (ShardRoute childRoute : route.createSplitRoute().listChildRoutes()) {
                shardChanger.accept(childRoute.shardId(), child -> createChild(child, childRoute, parent));
            }
        }
    }

    private static void createChild(ShardState child, ShardRoute route, GroupSnapshot.Shard parent) {
        child.route = route;
        child.phase = ShardPhase.OWNED;
        child.storeMoveId = 0;
        child.highestMoveId = parent.highestMoveId();
        child.restartSequence = parent.restartSequence();
        child.lostRanges = parent.lostRanges();
        addLostRange(child, SequenceRange.createSplitRange(parent.sequence()));
    }

    private static void applyEntry(ShardState shard, MoveEntry moveEntry, long index) {
        switch (moveEntry) {
            case MoveOutBegin entry -> beginMoveOut(shard, entry.plan(), index);
            case Handoff entry -> applyHandoff(shard, entry);
            case MoveOutEnd entry -> endMoveOut(shard, entry.plan());
            case MoveOutAbort entry -> abortMoveOut(shard, entry);
            case MoveInPrepare entry -> prepareMoveIn(shard, entry);
            case MoveInBegin entry -> beginMoveIn(shard, entry);
            case Activate entry -> activateShard(shard, entry.moveId());
            case MoveInAbort entry -> abortMoveIn(shard, entry.moveId());
        }
    }

    private static void beginMoveOut(ShardState shard, MovePlan plan, long index) {
        if (shard.phase == ShardPhase.OWNED
                && shard.route.generation() == plan.generation()
                && plan.moveId() > shard.highestMoveId) {
            shard.phase = ShardPhase.EXPORTING;
            shard.highestMoveId = plan.moveId();
            shard.plan = plan;
            shard.pinIndex = index;
        }
    }

    private static void applyHandoff(ShardState shard, Handoff entry) {
        MovePlan plan = entry.plan();
        if (!shard.isInMove(plan.moveId(), ShardPhase.EXPORTING) || shard.sequence != entry.sequence()) {
            throw new IllegalStateException(entry + " found phase=" + shard.phase + " sequence=" + shard.sequence);
        }
        shard.phase = ShardPhase.HANDED_OFF;
        shard.route = new ShardRoute(
                plan.shardId(), plan.generation() + 1, plan.target().groupId());
        shard.owner = entry.target();
        shard.finalWrites.addAll(entry.finalWrites());
        shard.lastMove = new MoveState(plan, Stage.SWITCHED, "");
    }

    private static void endMoveOut(ShardState shard, MovePlan plan) {
        if (shard.isInMove(plan.moveId(), ShardPhase.HANDED_OFF)) {
            shard.lastMove = new MoveState(plan, Stage.COMPLETED, "");
            endMove(shard, ShardPhase.ABSENT);
        }
    }

    private static void abortMoveOut(ShardState shard, MoveOutAbort entry) {
        if (shard.isInMove(entry.moveId(), ShardPhase.EXPORTING)) {
            endMove(shard, ShardPhase.OWNED);
        } else if (shard.phase != ShardPhase.OWNED || entry.moveId() <= shard.highestMoveId) {
            return;
        }
        shard.highestMoveId = entry.moveId();
        shard.lastMove = entry.move();
    }

    /** A move begins only after the previous one was aborted or activated, so this entry also ends an earlier one. */
    private static void prepareMoveIn(ShardState shard, MoveInPrepare entry) {
        MovePlan plan = entry.plan();
        if (shard.phase.isOwner() || plan.moveId() <= shard.highestMoveId) {
            return;
        }
        if (shard.phase == ShardPhase.HANDED_OFF) {
            shard.lastMove = new MoveState(requireNonNull(shard.plan), Stage.COMPLETED, "");
        }
        endMove(shard, ShardPhase.PREPARING);
        shard.route =
                new ShardRoute(plan.shardId(), plan.generation(), plan.source().groupId());
        shard.owner = plan.source();
        shard.highestMoveId = plan.moveId();
        shard.storeMoveId = plan.moveId();
        shard.lostRanges = entry.lostRanges();
        shard.plan = plan;
    }

    private static void beginMoveIn(ShardState shard, MoveInBegin entry) {
        if (shard.isInMove(entry.moveId(), ShardPhase.PREPARING)) {
            shard.phase = ShardPhase.IMPORTING;
            entry.addedRanges().forEach(range -> addLostRange(shard, range));
            shard.sequence = entry.sequence();
        }
    }

    private static void activateShard(ShardState shard, long moveId) {
        if (shard.isInMove(moveId, ShardPhase.IMPORTING)) {
            MovePlan plan = requireNonNull(shard.plan);
            shard.route = new ShardRoute(
                    plan.shardId(), plan.generation() + 1, plan.target().groupId());
            shard.owner = null;
            endMove(shard, ShardPhase.OWNED);
        }
    }

    private static void abortMoveIn(ShardState shard, long moveId) {
        if (shard.isInMove(moveId, ShardPhase.PREPARING) || shard.isInMove(moveId, ShardPhase.IMPORTING)) {
            endMove(shard, ShardPhase.ABSENT);
        }
    }

    private static void keepRecoveredShard(ShardState shard, RecoveredShard entry, int groupId, long highestMoveId) {
        addLostRange(shard, entry.lostRange());
        if (!entry.allLostRanges().isEmpty()) {
            shard.lostRanges = entry.allLostRanges();
        } else if (shard.phase == ShardPhase.HANDED_OFF && shard.route.generation() == entry.generation()) {
            // An entry of format 1 lets the handoff stand, and makes the target skip the lost sequences.
            shard.finalWrites.add(
                    ShardWrite.createGapEnd(entry.shardId(), entry.lostRange()).encodePayload());
            return;
        }
        endRecoveredMoves(shard, ShardPhase.OWNED, highestMoveId);
        shard.route = new ShardRoute(entry.shardId(), entry.generation(), groupId);
        shard.owner = null;
        shard.storeMoveId = entry.storeMoveId();
    }

    private static void addLostRange(ShardState shard, SequenceRange lostRange) {
        shard.sequence = lostRange.last() + 1;
        List<SequenceRange> lostRanges = new ArrayList<>(shard.lostRanges);
        lostRanges.add(lostRange);
        shard.lostRanges = lostRanges;
    }

    private static void dropRecovered(ShardState shard, DroppedShard entry, long highestMoveId) {
        endRecoveredMoves(shard, ShardPhase.ABSENT, highestMoveId);
        shard.route = entry.route();
        shard.owner = entry.owner();
    }

    /** The coordinator has recorded the outcome of each move, which the kept log may not know. */
    private static void endRecoveredMoves(ShardState shard, ShardPhase nextPhase, long highestMoveId) {
        endMove(shard, nextPhase);
        shard.lastMove = null;
        shard.highestMoveId = Math.max(shard.highestMoveId, highestMoveId);
    }

    private static void endMove(ShardState shard, ShardPhase nextPhase) {
        shard.phase = nextPhase;
        shard.plan = null;
        shard.finalWrites.clear();
    }
}
