package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.simulator.runtime.ClientHost;
import io.shardgate.simulator.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The operator's machine. It sends administrative commands, and retries them as the command line does. */
public final class AdminHost extends ClientHost {
    private static final long REPLY_TIMEOUT_NANOS = 1200 * MILLISECOND;
    private static final long RETRY_DELAY_NANOS = 20 * MILLISECOND;

    private static final class Call {
        final AdminRequest request;
        final long deadlineNanos;
        final Consumer<AdminResult> callback;
        AdminResult lastResult = new AdminResult.Pending("no coordinator answered");
        int coordinatorIndex;
        int attemptNumber;

        Call(AdminRequest request, long deadlineNanos, Consumer<AdminResult> callback) {
            this.request = request;
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }
    }

    private final List<String> coordinatorAddresses;
    private final Map<Long, Call> callsByRequestId = new HashMap<>();
    private int electedIndex;

    AdminHost(Network network, List<String> coordinatorAddresses) {
        super(network, "admin");
        this.coordinatorAddresses = coordinatorAddresses;
    }

    /** Passes the final result to {@code callback}, or a Pending result after about {@code timeoutNanos}. */
    public void sendCommand(AdminCommand command, long timeoutNanos, Consumer<AdminResult> callback) {
        AdminRequest request = new AdminRequest(context.random().nextLong() | 1, command);
        Call call = new Call(request, context.scheduler().getNowNanos() + timeoutNanos, callback);
        call.coordinatorIndex = electedIndex;
        callsByRequestId.put(request.requestId(), call);
        sendAttempt(call);
    }

    public boolean hasRunningCommand() {
        return !callsByRequestId.isEmpty();
    }

    /** Counts and traces the result of a command. */
    public void recordResult(AdminCommand command, AdminResult result) {
        context.recordEvent(
                "admin." + command.getClass().getSimpleName() + "."
                        + result.getClass().getSimpleName(),
                result);
    }

    @Override
    public void handleMessage(Peer sender, Message message) {
        AdminReply reply = (AdminReply) message;
        Call call = callsByRequestId.get(reply.requestId());
        if (call == null) {
            return;
        }
        switch (reply.result()) {
            case AdminResult.NotElected _ -> scheduleRetry(call, RETRY_DELAY_NANOS, 1);
            case AdminResult.Pending pending -> {
                call.lastResult = pending;
                scheduleRetry(call, RETRY_DELAY_NANOS, 0);
            }
            default -> {
                electedIndex = call.coordinatorIndex;
                callsByRequestId.remove(reply.requestId());
                call.callback.accept(reply.result());
            }
        }
    }

    private void sendAttempt(Call call) {
        requireNonNull(getProcess())
                .getCoordinatorPeer(coordinatorAddresses.get(call.coordinatorIndex))
                .sendMessage(call.request);
        boolean isRefused = !network.getHost(coordinatorAddresses.get(call.coordinatorIndex))
                .isRunning();
        scheduleRetry(call, isRefused ? RETRY_DELAY_NANOS : REPLY_TIMEOUT_NANOS, 1);
    }

    private void scheduleRetry(Call call, long delayNanos, int coordinatorStep) {
        int attemptNumber = ++call.attemptNumber;
        context.scheduler().scheduleAction(delayNanos, () -> {
            if (call.attemptNumber != attemptNumber || !callsByRequestId.containsKey(call.request.requestId())) {
                return;
            }
            if (context.scheduler().getNowNanos() > call.deadlineNanos) {
                callsByRequestId.remove(call.request.requestId());
                call.callback.accept(call.lastResult);
            } else {
                call.coordinatorIndex = (call.coordinatorIndex + coordinatorStep) % coordinatorAddresses.size();
                sendAttempt(call);
            }
        });
    }
}
