package io.shardgate.router.dispatch;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;

/**
 * Blocks the slot of an ordered write that got {@code TIMEOUT}, until no delayed send of that write can be applied.
 *
 * <p>A request ID of the router is cancelled. A caller's ID must stay usable for its retry, so that write is sent again instead. Nothing is
 * sent for a closed connection, whose slot then stays blocked.
 */
final class WriteResolver {
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final Environment environment;
    private final RequestDispatcher dispatcher;
    private final long timeoutNanos;
    private final StallObserver connection;
    private final SlotFence slotFence;
    private final int shardId;
    private final boolean isCancelling;
    private final DataCommand command;
    private final long tokenSequence;
    private final byte[] requestId;

    WriteResolver(Environment environment, RouterSettings settings, RequestDispatcher dispatcher, RoutedRequest write) {
        this.environment = environment;
        this.dispatcher = dispatcher;
        timeoutNanos = settings.getRequestTimeoutNanos();
        connection = write.getOrigin().stallObserver();
        slotFence = write.getSlotFence();
        shardId = write.shardId;
        isCancelling = write.hasOwnRequestId;
        command = isCancelling
                ? InternalCommands.createCancellation(write.shardRequest.command())
                : write.shardRequest.command();
        tokenSequence = isCancelling ? NO_SEQUENCE : write.shardRequest.tokenSequence();
        requestId = requireNonNull(write.requestId);
    }

    void startResolution() {
        slotFence.setBlocked(true);
        environment.deferTask(this::sendRequest);
    }

    private void sendRequest() {
        if (connection.isClientClosed()) {
            return;
        } else if (!isCancelling && connection.checkHiddenClose(true, false) != StallObserver.Decision.RUN) {
            environment.scheduleTask(RETRY_DELAY_NANOS, this::sendRequest);
            return;
        }
        long deadlineNanos = environment.getNanoTime() + timeoutNanos;
        dispatcher.submitRequest(
                ShardRequest.createInternal(shardId, command, tokenSequence, requestId, deadlineNanos), result -> {
                    if (isResolved(result)) {
                        slotFence.raiseFloor(result);
                        slotFence.setBlocked(false);
                    } else {
                        environment.scheduleTask(RETRY_DELAY_NANOS, this::sendRequest);
                    }
                });
    }

    private boolean isResolved(CallResult result) {
        return switch (result.status()) {
            case EXECUTED, DUPLICATE ->
                InternalCommands.isCancellationFinal(result.reply())
                        || !(isCancelling || RequestIdGenerator.isTimeRefusal(result.reply()));
            // The shard refuses a delayed send for the same token.
            case BADTOKEN -> true;
            default -> false;
        };
    }
}
