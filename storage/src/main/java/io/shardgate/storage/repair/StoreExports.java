package io.shardgate.storage.repair;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.Membership;
import io.shardgate.protocol.ShardIds;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.CheckpointExport;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The checkpoints that this member serves to the {@link StoreFetcher}s of its peers. */
final class StoreExports {
    private static final long REQUEST_TIMEOUT_NANOS = 10 * SECOND;

    private static final class Export {
        final StoreRequest request;

        /** Absent once the request is refused. */
        @Nullable
        CheckpointExport source;

        long requestedNanos;

        Export(StoreRequest request) {
            this.request = request;
        }

        void closeSource() {
            if (source != null) {
                source.closeExport();
                source = null;
            }
        }

        StoreReply createReply() {
            return new StoreReply(request.requestId(), source == null, source == null ? null : source.getCheckpoint());
        }
    }

    private final NodeContext context;
    private final MemberData data;
    private final TreeMap<Long, Export> exportsByRequestId = new TreeMap<>();

    StoreExports(NodeContext context, MemberData data) {
        this.context = context;
        this.data = data;
    }

    void handleRequest(Peer sender, StoreRequest request) {
        Export export = exportsByRequestId.get(request.requestId());
        if (export == null) {
            export = new Export(request);
            exportsByRequestId.put(request.requestId(), export);
            startExport(sender, export);
        }
        export.requestedNanos = context.getNanoTime();
        sender.sendMessage(export.createReply());
    }

    void endExport(long requestId) {
        Export export = exportsByRequestId.remove(requestId);
        if (export != null) {
            export.closeSource();
        }
    }

    void endAbandonedExports() {
        for (Export export : List.copyOf(exportsByRequestId.values())) {
            if (context.getNanoTime() - export.requestedNanos > REQUEST_TIMEOUT_NANOS) {
                endExport(export.request.requestId());
            }
        }
    }

    private void startExport(Peer requester, Export export) {
        StoreRequest request = export.request;
        ShardReplica replica = findSource(request);
        if (replica == null
                || replica.getCommittedSequence() < request.minSequence()
                || !hasRequestedHistory(request)) {
            return;
        }
        CheckpointExport source = new CheckpointExport(data.replicas(), replica);
        export.source = source;
        source.startExport(() -> {
            if (source.findFailure() != null || !hasRequestedHistory(request)) {
                export.closeSource();
            }
            requester.sendMessage(export.createReply());
        });
    }

    /** A forced recovery may continue a child from the store of an ancestor, and a parent from its clone. */
    private @Nullable ShardReplica findSource(StoreRequest request) {
        ShardReplica replica = data.replicas().findOpenReplica(new StoreId(request.shardId(), request.storeMoveId()));
        if (request.recoveryTerm() != StoreRequest.ANY_HISTORY
                || (replica != null && replica.getCommittedSequence() >= request.minSequence())) {
            return replica;
        }
        int parentId = ShardIds.getParentId(request.shardId());
        // This member has reported such a copy at that sequence, so no child had a write of its own by then.
        long reportedSequence = request.storeMoveId() == StoreView.RELATED_STORE_MOVE_ID ? request.minSequence() : 0;
        return data.replicas().listReplicas().stream()
                .filter(other -> ShardIds.containsShard(other.getStoreId().shardId(), parentId)
                        || (data.state().getChildStores().isCopyOfParent(other, reportedSequence)
                                && ShardIds.containsShard(
                                        ShardIds.getParentId(other.getStoreId().shardId()), request.shardId())))
                // If the reported copy is an ancestor's store, its sibling can have the same sequence with other
                // writes.
                .max(Comparator.comparingLong(ShardReplica::getCommittedSequence)
                        .thenComparing(other ->
                                ShardIds.containsShard(other.getStoreId().shardId(), parentId)))
                .orElse(null);
    }

    /** A deposed primary must not get a store that is ahead of its log, because its next write would leave a gap there. */
    private boolean hasRequestedHistory(StoreRequest request) {
        if (request.recoveryTerm() == StoreRequest.ANY_HISTORY) {
            return true;
        }
        Membership membership = data.member().getMembership();
        return membership != null
                && membership.hasMember(request.nodeId())
                && data.member().getTerm() <= request.term()
                && data.state().getRecoveryTerm() == request.recoveryTerm();
    }
}
