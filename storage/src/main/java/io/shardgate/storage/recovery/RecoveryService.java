package io.shardgate.storage.recovery;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RecoveryMessage;
import io.shardgate.core.message.RecoveryMessage.CommitKeptLog;
import io.shardgate.core.message.RecoveryMessage.FetchStore;
import io.shardgate.core.message.RecoveryMessage.HoldingsRequest;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.runtime.Peer;
import io.shardgate.storage.repair.StoreFetcher;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.runtime.CopyRateController;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what the coordinator asks of a node before it appoints the primary of a forced recovery. */
public final class RecoveryService {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);

    /** Ends a fetch for another group's recovery, whose end changes nothing on this member. */
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** A fetch that has not been requested again for this long gives way to that of another recovery. */
    private static final long PREEMPTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private record Fetch(FetchStore request, StoreFetcher fetcher) {}

    private final NodeContext context;
    private final MemberData data;
    private final RoleManager roles;
    private final HoldingsReporter reporter;
    private @Nullable Fetch fetch;
    private long requestedNanos;
    private @Nullable CommitKeptLog pendingCommit;

    public RecoveryService(NodeContext context, MemberData data, RoleManager roles) {
        this.context = context;
        this.data = data;
        this.roles = roles;
        this.reporter = new HoldingsReporter(data, roles);
    }

    public void handleMessage(Peer coordinator, RecoveryMessage message) {
        switch (message) {
            case HoldingsRequest request -> reporter.handleRequest(coordinator, request);
            case RecoveryMessage.TermHistoryRequest _
            when roles.findServingPrimary() != null -> sendTermHistory(coordinator);
            case FetchStore request
            when isFetchNeeded(request) && !isFetchingForOtherRecovery(request) -> startFetch(request);
            case CommitKeptLog request -> {
                pendingCommit = request;
                advanceCommit();
            }
            default -> {}
        }
    }

    public void handleStoreReply(StoreReply reply) {
        if (fetch != null) {
            fetch.fetcher().handleReply(reply);
        }
    }

    public void handleTick() {
        advanceCommit();
        reporter.advanceReplays();
        if (fetch == null
                || !isFetchNeeded(fetch.request())
                || (fetch.request().precedesReleasedStore()
                        && context.getNanoTime() - requestedNanos > REQUEST_TIMEOUT_NANOS)) {
            cancelFetch();
            return;
        }
        FetchStore request = fetch.request();
        var target = new StoreFetcher.Target(
                new StoreId(request.shardId(), request.storeMoveId()), request.sequence(), StoreRequest.ANY_HISTORY);
        CheckpointCopy copy = fetch.fetcher().pollCopy(target, CopyRateController.INITIAL_BYTES_PER_SECOND);
        if (copy != null) {
            fetch = null;
            // The compactor deletes the copy if another member has been appointed meanwhile.
            data.replicas().installCopy(getCopyId(request), copy, data.compactor()::requestSave);
        }
    }

    /** A commit up to a sequence advances by single entries, and continues at the next tick if one has to wait. */
    private void advanceCommit() {
        CommitKeptLog request = pendingCommit;
        GroupState state = data.state();
        pendingCommit = null;
        if (request == null || !isFenced(request.incarnation(), request.term())) {
            return;
        } else if (request.sequence() == 0) {
            state.advanceCommit(request.index());
            return;
        }
        while (state.getKnownCommitIndex() < request.index() && !hasReachedSequence(request)) {
            if (state.getCommitIndex() < state.getKnownCommitIndex()) {
                pendingCommit = request;
                return;
            }
            state.advanceCommit(state.getCommitIndex() + 1);
        }
    }

    private boolean hasReachedSequence(CommitKeptLog request) {
        ShardState shard = data.state().findShard(request.shardId());
        return shard != null && shard.getSequence() >= request.sequence();
    }

    private void sendTermHistory(Peer coordinator) {
        List<TermStart> starts = data.log().getTerms().listStarts(data.state().getCommitIndex()).stream()
                .filter(start -> start.term() >= data.state().getRecoveryTerm())
                .toList();
        coordinator.sendMessage(new RecoveryMessage.TermHistoryReply(
                data.member().getNodeId(), data.member().getIncarnation(), starts));
    }

    private void startFetch(FetchStore request) {
        requestedNanos = context.getNanoTime();
        if (fetch == null || !fetch.request().equals(request)) {
            LOGGER.info(
                    "Copying shardId={} at sequence={} from {} for a forced recovery",
                    request.shardId(),
                    request.sequence(),
                    request.holder().nodeId());
            cancelFetch();
            fetch = new Fetch(request, new StoreFetcher(context, data.member(), () -> List.of(request.holder())));
        }
    }

    private boolean isFetchingForOtherRecovery(FetchStore request) {
        return fetch != null
                && fetch.request().shardId() != request.shardId()
                && (fetch.request().precedesReleasedStore() || request.precedesReleasedStore())
                && context.getNanoTime() - requestedNanos < PREEMPTION_TIMEOUT_NANOS;
    }

    private void cancelFetch() {
        if (fetch != null) {
            fetch.fetcher().cancelFetch();
            fetch = null;
        }
    }

    private boolean isFetchNeeded(FetchStore request) {
        return (request.precedesReleasedStore()
                        ? request.incarnation() == data.member().getIncarnation()
                                && getReleasedMoveId(request.shardId()) > 0
                        : isFenced(request.incarnation(), request.term()))
                && !data.replicas().isBusy(getCopyId(request))
                && !data.replicas().hasReplica(getCopyId(request), request.sequence());
    }

    private boolean isFenced(long incarnation, long term) {
        return incarnation == data.member().getIncarnation()
                && term == data.member().getTerm()
                && roles.getRole() == null;
    }

    /** Returns the move ID of the shard's last store if the group no longer uses it, and otherwise 0. */
    private long getReleasedMoveId(int shardId) {
        ShardState shard = data.state().findShard(shardId);
        return shard == null || shard.getPhase().hasStore()
                ? 0
                : shard.getStoreId().moveId();
    }

    private StoreId getCopyId(FetchStore request) {
        return new StoreId(
                request.shardId(),
                request.precedesReleasedStore() ? getReleasedMoveId(request.shardId()) - 1 : -request.term());
    }
}
