package io.shardgate.storage.recovery;

import io.shardgate.commands.transaction.Receipts;
import io.shardgate.core.disk.StoreSnapshot;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.ReceiptMessage;
import io.shardgate.core.message.ReceiptMessage.ReceiptExpiry;
import io.shardgate.core.message.ReceiptMessage.ReceiptLookup;
import io.shardgate.core.message.ReceiptMessage.ReceiptReply;
import io.shardgate.core.message.ReceiptMessage.ReceiptScan;
import io.shardgate.core.row.RowReader;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.TransactionPart;
import io.shardgate.protocol.SlotRange;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.RequestHandler;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers the coordinator's questions about the {@link Receipts} of a primary's shards, from all committed writes, and frees old ones. */
public final class ReceiptService {
    private final NodeContext context;
    private final MemberData data;
    private final RoleManager roles;
    private final RequestHandler requests;

    public ReceiptService(NodeContext context, MemberData data, RoleManager roles, RequestHandler requests) {
        this.context = context;
        this.data = data;
        this.roles = roles;
        this.requests = requests;
    }

    public void handleMessage(Peer coordinator, ReceiptMessage message) {
        switch (message) {
            case ReceiptScan scan ->
                findShard(scan.cursor().shardId()).ifPresent(shard -> {
                    SlotRange slots = data.getSlots(shard.getShardId());
                    sendPage(
                            coordinator,
                            scan.queryId(),
                            shard,
                            rows -> Receipts.listOtherParts(
                                    rows, slots, scan.cursor().fromKey()));
                });
            case ReceiptLookup lookup ->
                findShard(lookup.shardId()).ifPresent(shard -> {
                    List<SequenceRange> ranges = shard.getLostRanges();
                    LostRanges lostRanges = new LostRanges(ranges);
                    List<TransactionPart> parts = lookup.parts().stream()
                            .filter(part -> isPossiblyLost(part, lostRanges))
                            .toList();
                    sendPage(
                            coordinator,
                            lookup.queryId(),
                            shard,
                            rows -> Receipts.listMissingParts(
                                    rows, parts, sequence -> LostRanges.isSequenceSkipped(ranges, sequence)));
                });
            case ReceiptExpiry expiry ->
                requests.findRetentionStartMillis()
                        .ifPresent(startMillis -> discardReceipts(startMillis - expiry.ageMillis()));
            case ReceiptReply _ -> {}
        }
    }

    /** A missing row proves no loss, because a part that finished before the format level of receipts has none either. */
    private static boolean isPossiblyLost(TransactionPart part, LostRanges lostRanges) {
        return part.sequence() == TransactionPart.UNKNOWN_SEQUENCE
                ? lostRanges.hasLossAfter(0)
                : part.kind() == TransactionPart.Kind.PEER || lostRanges.isWriteLost(part.sequence());
    }

    private void discardReceipts(long timeMillis) {
        for (ShardState shard : data.state().listShards()) {
            if (isReadable(shard)) {
                readRows(shard.getReplica(), rows -> Receipts.hasReceiptBefore(rows, timeMillis), isDue -> {
                    if (isDue && isReadable(shard)) {
                        requests.logCleanup(shard, reader -> Receipts.discardReceipts(reader, timeMillis));
                    }
                });
            }
        }
    }

    private Optional<ShardState> findShard(int shardId) {
        return Optional.ofNullable(data.state().findShard(shardId)).filter(this::isReadable);
    }

    private boolean isReadable(ShardState shard) {
        return roles.findServingPrimary() != null && shard.getPhase().isOwner() && !shard.isDamaged();
    }

    private void sendPage(Peer coordinator, long queryId, ShardState shard, Function<RowReader, Receipts.Page> reader) {
        readRows(
                shard.getReplica(),
                reader,
                page -> coordinator.sendMessage(new ReceiptReply(
                        queryId,
                        shard.getShardId(),
                        page.parts(),
                        page.nextKey(),
                        page.watermarkMillis(),
                        page.lacksEarlyReceipts())));
    }

    /** {@code callback} does not run if the store is damaged. */
    private <T> void readRows(ShardReplica replica, Function<RowReader, T> reader, Consumer<T> callback) {
        replica.retainStore();
        replica.openSnapshot(opened -> opened.ifPresentOrElse(
                snapshot -> readSnapshot(replica, snapshot, reader, callback), replica::releaseStore));
    }

    /** Closes {@code snapshot} and releases the store, also if damage prevents or interrupts the read. */
    private <T> void readSnapshot(
            ShardReplica replica, StoreSnapshot snapshot, Function<RowReader, T> reader, Consumer<T> callback) {
        replica.getHandle().runTask(WorkerLane.READ, _ -> Optional.of(readAndClose(snapshot, reader)), result -> {
            if (result.isPresent()) {
                callback.accept(result.get());
                replica.releaseStore();
            } else {
                context.runBlocking(WorkerLane.READ, snapshot::closeSnapshot, replica::releaseStore);
            }
        });
    }

    /** Leaves {@code snapshot} open if {@code reader} throws. */
    private static <T> T readAndClose(StoreSnapshot snapshot, Function<RowReader, T> reader) {
        T result = reader.apply(snapshot);
        snapshot.closeSnapshot();
        return result;
    }
}
