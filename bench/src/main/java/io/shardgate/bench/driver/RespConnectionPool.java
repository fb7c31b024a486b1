package io.shardgate.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.shardgate.bench.driver.Request.Answer;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.RespConnection;
import io.shardgate.client.RetryCounts;
import io.shardgate.client.RetryPolicy;
import io.shardgate.client.ShardgateException;
import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One event loop's unpipelined connections, spread over all routers. The caller bounds the number of requests. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with the event loop.
final class RespConnectionPool {
    private static final long TIMER_INTERVAL_MILLIS = 100;

    private final EventLoop eventLoop;
    private final ClientSettings settings;
    private final int connectionCount;
    private final GameCommands commands;
    private final RetryCounts retryCounts;
    private final List<PooledConnection> connections = new ArrayList<>();
    private final Queue<PooledConnection> idleConnections = new ArrayDeque<>();
    private final Queue<Exchange> waitingExchanges = new ArrayDeque<>();
    private long nextRouterIndex = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    RespConnectionPool(
            EventLoop eventLoop,
            ClientSettings settings,
            int connectionCount,
            GameCommands commands,
            RetryCounts retryCounts) {
        this.eventLoop = eventLoop;
        this.settings = settings;
        this.connectionCount = connectionCount;
        this.commands = commands;
        this.retryCounts = retryCounts;
    }

    void startTimer() {
        eventLoop.scheduleWithFixedDelay(this::runTimer, 0, TIMER_INTERVAL_MILLIS, MILLISECONDS);
    }

    /** May be called from any thread. */
    void submitRequest(Request request, TextToken token) {
        eventLoop.execute(new Exchange(request, token));
    }

    private void sendWaitingExchanges() {
        while (!waitingExchanges.isEmpty() && !idleConnections.isEmpty()) {
            idleConnections.remove().sendExchange(waitingExchanges.remove());
        }
    }

    private void runTimer() {
        long nowNanos = System.nanoTime();
        List.copyOf(connections).forEach(connection -> connection.checkTimeout(nowNanos));
        List<InetSocketAddress> routers = settings.getRouters();
        for (int missingCount = connectionCount - connections.size(); missingCount > 0; missingCount--) {
            PooledConnection connection = new PooledConnection(routers.get((int) (nextRouterIndex++ % routers.size())));
            connections.add(connection);
            connection.openConnection(eventLoop);
        }
        while (!waitingExchanges.isEmpty() && nowNanos - waitingExchanges.element().deadlineNanos >= 0) {
            waitingExchanges
                    .remove()
                    .handleError(ShardgateException.UNAVAILABLE + " no connection was idle within the call timeout");
        }
    }

    /** One request over all of its attempts. Running it queues the next attempt. */
    private final class Exchange implements Runnable {
        private final Request request;
        private final TextToken token;
        private final byte[] sentToken;
        private final byte[][] arguments;
        private final byte @Nullable [] requestId;
        private final long deadlineNanos;
        private int retryCount;
        private boolean hasUnknownAttempt;

        Exchange(Request request, TextToken token) {
            this.request = request;
            this.token = token;
            sentToken = token.getText();
            arguments = commands.createArguments(request);
            requestId = switch (request.type) {
                case PURCHASE -> request.getPurchase().requestId().getBytes(StandardCharsets.US_ASCII);
                case CREATE -> RequestIds.generateUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());
                case READ_PROFILE, READ_INVENTORY, READ_ITEM, READ_PLAYER -> null;
            };
            deadlineNanos = System.nanoTime() + settings.getCallTimeout().toNanos();
        }

        @Override
        public void run() {
            waitingExchanges.add(this);
            sendWaitingExchanges();
        }

        void encodeRequest(RespWriter output) {
            output.writeArrayHeader(2L + (requestId != null ? 2 : 0) + (request.isFresh ? 1 : 0) + arguments.length);
            output.writeBulkString("SESSION").writeBulkString(sentToken);
            if (requestId != null) {
                output.writeBulkString("REQID").writeBulkString(requestId);
            }
            if (request.isFresh) {
                output.writeBulkString("FRESH");
            }
            for (byte[] argument : arguments) {
                output.writeBulkString(argument);
            }
        }

        Answer decodeAnswer(RespReplyParser reply) {
            reply.readElementCount();
            byte[] receivedToken = reply.readBytes();
            if (receivedToken == null) {
                throw new MalformedReplyException("the reply of SESSION has a null token");
            }
            token.updateText(sentToken, receivedToken);
            return commands.decodeAnswer(request, reply);
        }

        void handleError(String errorText) {
            String errorCode = ShardgateException.parseErrorCode(errorText);
            boolean isUnknown = request.isWrite() && RetryPolicy.isOutcomeUnknown(errorCode, hasUnknownAttempt);
            hasUnknownAttempt |= isUnknown;
            long backoffNanos = RetryPolicy.computeBackoffNanos(retryCount++);
            if (RetryPolicy.isRetryable(errorCode, hasUnknownAttempt, settings.isRefusalRetried())
                    && System.nanoTime() + backoffNanos - deadlineNanos < 0
                    && !eventLoop.isShuttingDown()) {
                retryCounts.countRetry(errorCode);
                eventLoop.schedule(this, backoffNanos, NANOSECONDS);
                return;
            }
            if (errorCode.equals("BADTOKEN")) {
                token.resetText();
            }
            request.completeRequest(
                    Answer.createWithoutState(isUnknown ? Outcome.UNKNOWN : Outcome.NOT_APPLIED, errorText));
        }
    }

    /** It becomes idle only after a {@code PING}, because the kernel accepts connections to a paused router. */
    private final class PooledConnection extends RespConnection {
        private @Nullable Exchange exchange;
        private boolean isIdle;
        private long sendNanos = System.nanoTime();

        PooledConnection(InetSocketAddress address) {
            super(settings, address);
        }

        void sendExchange(Exchange newExchange) {
            exchange = newExchange;
            isIdle = false;
            sendNanos = System.nanoTime();
            newExchange.encodeRequest(getOutput());
            flushOutput();
        }

        void checkTimeout(long nowNanos) {
            if (!isIdle && nowNanos - sendNanos > settings.getRouterTimeout().toNanos()) {
                disconnectRouter("no reply within the router timeout");
            }
        }

        @Override
        protected void handleOpen() {
            sendCommand("PING");
        }

        @Override
        protected void handleReply(RespReplyParser reply) {
            Exchange current = exchange;
            if (isIdle || (current == null && reply.isError())) {
                disconnectRouter("unexpected reply=" + reply.readValue());
                return;
            }
            if (current != null && reply.isError()) {
                current.handleError(reply.readError());
            } else if (current != null) {
                current.request.completeRequest(current.decodeAnswer(reply));
            }
            exchange = null;
            isIdle = true;
            idleConnections.add(this);
        }

        @Override
        protected void handleProgress() {
            sendWaitingExchanges();
        }

        @Override
        protected void handleClose(String errorText) {
            connections.remove(this);
            idleConnections.remove(this);
            if (exchange != null) {
                exchange.handleError(errorText);
            }
        }
    }
}
