package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.recovery.HoldingsSurvey.Answer;
import io.shardgate.core.message.RecoveryMessage.ShardView;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import io.shardgate.protocol.ShardIds;
import java.util.List;
import java.util.stream.Stream;

/** A store of an ancestor has a prefix of a child's history, so a forced recovery counts it as a copy of that child. */
final class AncestorStores {

    private AncestorStores() {}

    static Stream<StoreView> streamCopies(Answer holder, int shardId) {
        return ShardIds.streamPath(shardId)
                .skip(1)
                .boxed()
                .flatMap(ancestorId -> holder.storesByShardId().getOrDefault(ancestorId, List.of()).stream())
                .map(store -> describeCopy(holder, shardId, store));
    }

    /** The holder clones a store that its log uses, when that log splits the shard or when the recovery begins. */
    private static StoreView describeCopy(Answer holder, int shardId, StoreView store) {
        return ShardIds.streamPath(shardId)
                .boxed()
                .flatMap(id -> Stream.ofNullable(holder.findView(id)))
                .filter(view -> view.sequence() >= 0 && isContinuedBy(store, view))
                .findFirst()
                .map(view -> new StoreView(
                        shardId, 0, Math.max(view.sequence(), store.sequence()), store.committedSequence(), true, 0))
                .orElseGet(() -> describeFetchedCopy(holder, shardId, store));
    }

    /** A store that has moved away first takes the writes that a certain log has for it. */
    private static StoreView describeFetchedCopy(Answer holder, int shardId, StoreView store) {
        boolean isContinued = store.lastUseIndex() > 0 && holder.holdings().isKeptLogCertain();
        return new StoreView(
                shardId,
                StoreView.RELATED_STORE_MOVE_ID,
                isContinued ? store.sequence() : store.committedSequence(),
                store.committedSequence(),
                false,
                isContinued ? store.lastUseIndex() : 0);
    }

    private static boolean isContinuedBy(StoreView store, ShardView view) {
        return view.route().shardId() == store.shardId()
                ? view.storeMoveId() == store.storeMoveId() && store.isRetained()
                : view.storeMoveId() == 0
                        && store.lastUseIndex() > 0
                        && store.storeMoveId() != StoreView.RELATED_STORE_MOVE_ID;
    }
}
