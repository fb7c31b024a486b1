package io.shardgate.storage.move;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.ExportFailure;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.core.message.MoveMessage.ExportRequest;
import io.shardgate.core.message.MoveMessage.ExportStart;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.MoveIdentity;
import io.shardgate.storage.shard.CheckpointExport;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checkpoints that this member serves for moves out of its group, on its primary's request. */
public final class CheckpointExports {
    private static final class Export {
        final MoveIdentity move;
        Peer requester;

        /** Absent until MoveOutBegin has committed on this member. */
        @Nullable
        CheckpointExport source;

        /** Replaces {@link #source} once it has its checkpoint. */
        @Nullable
        CheckpointExport successor;

        long minSequence;

        Export(MoveIdentity move, Peer requester) {
            this.move = move;
            this.requester = requester;
        }
    }

    private final MemberData data;
    private final TreeMap<StoreId, Export> exportsByMove = new TreeMap<>();

    public CheckpointExports(MemberData data) {
        this.data = data;
    }

    public void handleRequest(Peer sender, ExportRequest request) {
        StoreId move = new StoreId(request.shardId(), request.moveId());
        ShardState shard = data.state().findShard(request.shardId());
        if (shard != null && request.moveId() <= shard.getHighestMoveId() && !isExporting(move)) {
            return;
        }
        Export export = exportsByMove.computeIfAbsent(move, _ -> new Export(request.move(), sender));
        export.requester = sender;
        export.minSequence = request.minSequence();
        sendReply(export);
        updateExports();
    }

    /**
     * Starts the exports whose MoveOutBegin has committed on this member, which puts their checkpoints at or after the
     * pin. Deletes those of moves that have ended, so that no file is deleted during a freeze.
     */
    public void updateExports() {
        exportsByMove.entrySet().removeIf(entry -> {
            StoreId move = entry.getKey();
            Export export = entry.getValue();
            ShardState shard = data.state().findShard(move.shardId());
            if (shard == null || shard.getHighestMoveId() < move.moveId()) {
                return false;
            } else if (isExporting(move)) {
                startExport(export, shard);
                return false;
            } else if (shard.isInMove(move.moveId(), ShardPhase.HANDED_OFF)) {
                return false;
            }
            Stream.of(export.source, export.successor).filter(Objects::nonNull).forEach(CheckpointExport::closeExport);
            return true;
        });
    }

    private void startExport(Export export, ShardState shard) {
        boolean isBeingReplaced =
                !shard.isDamaged() && !shard.getReplica().equals(data.replicas().findReplica(shard.getStoreId()));
        if (isBeingReplaced) {
            return;
        } else if (export.source == null) {
            export.source = new CheckpointExport(data.replicas(), shard.getReplica());
            export.source.startExport(() -> sendReply(export));
        } else if (export.successor == null && shard.getSequence() >= export.minSequence) {
            CheckpointLocation checkpoint = export.source.getCheckpoint();
            if (checkpoint != null && checkpoint.sequence() < export.minSequence) {
                CheckpointExport successor = new CheckpointExport(data.replicas(), shard.getReplica());
                export.successor = successor;
                successor.startExport(() -> replaceSource(export, successor));
            }
        }
    }

    /** A successor that has failed stays, so that the move continues with the earlier checkpoint. */
    private void replaceSource(Export export, CheckpointExport successor) {
        if (successor.getCheckpoint() != null) {
            requireNonNull(export.source).closeExport();
            export.source = successor;
            export.successor = null;
            sendReply(export);
        }
    }

    private void sendReply(Export export) {
        CheckpointExport source = export.source;
        if (source == null) {
            return;
        }
        String nodeId = data.member().getNodeId();
        String failure = source.findFailure();
        CheckpointLocation checkpoint = source.getCheckpoint();
        if (failure != null) {
            export.requester.sendMessage(new ExportFailure(export.move, nodeId, failure));
        } else if (checkpoint != null) {
            export.requester.sendMessage(
                    new ExportReply(export.move, nodeId, checkpoint, isLinkable(export.move.shardId())));
        } else if (source.hasStarted()) {
            export.requester.sendMessage(new ExportStart(export.move, nodeId));
        }
    }

    private boolean isLinkable(int shardId) {
        ShardState shard = data.state().findShard(shardId);
        return data.state().getFormatLevel() >= FormatLevels.SHARED_PROCESSES
                && data.member().isVerified()
                && !data.member().isBlank()
                && shard != null
                && !shard.isDisputed()
                && !data.replicas().getLineage().listDisputedShardIds().contains(shardId);
    }

    private boolean isExporting(StoreId move) {
        ShardState shard = data.state().findShard(move.shardId());
        return shard != null && shard.isInMove(move.moveId(), ShardPhase.EXPORTING);
    }
}
