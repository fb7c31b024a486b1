package io.shardgate.storage.request.queue;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.GroupState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Batches the requests that need a read index. One exchange runs at a time, and covers the requests that arrived before
 * it started. A request continues if the member's committed state has reached the index.
 */
public final class ReadConfirmations {
    private static final long RESEND_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final long TIMEOUT_NANOS = 300 * MILLISECOND;
    private static final long CONNECTED_PRIMARY_TIMEOUT_NANOS = 3_000 * MILLISECOND;
    private static final int MAX_CALL_COUNT = AdmissionLimits.MAX_QUEUE_LENGTH;

    private final NodeContext context;
    private final GroupState state;
    private final RoleManager roles;
    private final Responder responder;
    private final Consumer<StorageRequest> continuation;
    private final CoalescedTask startTask;

    private List<StorageRequest> waitingCalls = new ArrayList<>();
    private List<StorageRequest> confirmingCalls = List.of();
    private long batchId;
    private long batchStartNanos;

    public ReadConfirmations(
            NodeContext context,
            GroupState state,
            RoleManager roles,
            Responder responder,
            Consumer<StorageRequest> continuation) {
        this.context = context;
        this.state = state;
        this.roles = roles;
        this.responder = responder;
        this.continuation = continuation;
        this.startTask = new CoalescedTask(context.environment(), this::startExchange);
    }

    public void addCall(StorageRequest call) {
        if (waitingCalls.size() >= MAX_CALL_COUNT) {
            responder.sendRefusal(call, RefusalReason.OVERLOADED);
        } else {
            call.transitionTo(RequestPhase.CONFIRMING);
            waitingCalls.add(call);
            startTask.deferRun();
        }
    }

    public void handleReadIndex(long confirmedBatchId, long readIndex) {
        if (confirmedBatchId != batchId || confirmingCalls.isEmpty()) {
            return;
        }
        List<StorageRequest> calls = confirmingCalls;
        confirmingCalls = List.of();
        calls.forEach(call -> call.transitionTo(RequestPhase.DISPATCHING));
        startTask.deferRun();
        if (readIndex > state.getCommitIndex()) {
            calls.forEach(call -> responder.sendRefusal(call, RefusalReason.BEHIND));
        } else {
            calls.forEach(
                    roles.getRole() instanceof Primary primary && !primary.isServing()
                            ? call -> continueBeforeFirstCommit(primary, call)
                            : continuation);
        }
    }

    /** The start of a term may change the list of pools. */
    private void continueBeforeFirstCommit(Primary primary, StorageRequest call) {
        if (primary.hasEveryCommit(call.request.shardId()) && !InternalCommands.isPoolRead(call.request.arguments())) {
            continuation.accept(call);
        } else {
            responder.sendRefusal(call, RefusalReason.UNAVAILABLE);
        }
    }

    public void handleTick() {
        long elapsedNanos = context.getNanoTime() - batchStartNanos;
        Role role = roles.getRole();
        if (confirmingCalls.isEmpty() || elapsedNanos < RESEND_INTERVAL_NANOS) {
            return;
        }
        if (role == null || elapsedNanos > getTimeoutNanos(role)) {
            removeUnconfirmedCalls().forEach(call -> responder.sendRefusal(call, RefusalReason.UNAVAILABLE));
        } else {
            role.requestReadIndex(batchId);
        }
    }

    /** Removes the calls that have no read index yet, for example because the exchange's term has ended. */
    public List<StorageRequest> removeUnconfirmedCalls() {
        List<StorageRequest> calls = new ArrayList<>(confirmingCalls);
        calls.addAll(waitingCalls);
        confirmingCalls = List.of();
        waitingCalls = new ArrayList<>();
        calls.forEach(call -> call.transitionTo(RequestPhase.DISPATCHING));
        return calls;
    }

    /** An early refusal lets the router try another member, but none confirms faster than a primary that hears a follower. */
    private static long getTimeoutNanos(Role role) {
        return role instanceof Primary primary && !primary.isIsolated()
                ? CONNECTED_PRIMARY_TIMEOUT_NANOS
                : TIMEOUT_NANOS;
    }

    private void startExchange() {
        Role role = roles.getRole();
        if (role != null && confirmingCalls.isEmpty() && !waitingCalls.isEmpty()) {
            confirmingCalls = waitingCalls;
            waitingCalls = new ArrayList<>();
            batchStartNanos = context.getNanoTime();
            role.requestReadIndex(++batchId);
        }
    }
}
