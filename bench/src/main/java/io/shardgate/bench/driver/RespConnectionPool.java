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
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/** One event loop's connections, spread over all routers. Each has one request at a time, or with {@code MULTIPLEX} any
 * number. The caller bounds the number of requests. */
@SuppressWarnings("FutureReturnValueIgnored") // Timers end with the event loop.
final class RespConnectionPool {
    private static final long TIMER_INTERVAL_MILLIS = 100;

    private final EventLoop eventLoop;
    private final ClientSettings settings;
    private final int connectionCount;
    private final boolean isMultiplexed;
    private final GameCommands commands;
    private final RetryCounts retryCounts;
    private final List<PooledConnection> connections = new ArrayList<>();
    private final Queue<PooledConnection> idleConnections = new ArrayDeque<>();
    private final Queue<Exchange> waitingExchanges = new ArrayDeque<>();
    private long nextRouterIndex = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    private long lastCallId;

    RespConnectionPool(
            EventLoop eventLoop,
            ClientSettings settings,
            int connectionCount,
            boolean isMultiplexed,
            GameCommands commands,
            RetryCounts retryCounts) {
        this.eventLoop = eventLoop;
        this.settings = settings;
        this.connectionCount = connectionCount;
        this.isMultiplexed = isMultiplexed;
        this.commands = commands;
        this.retryCounts = retryCounts;
    }

    void startTimer() {
        eventLoop.scheduleWithFixedDelay(this::runTimer, 0, TIMER_INTERVAL_MILLIS, MILLISECONDS);
    }

    /** May be called from any thread. */
    void submitRequest(Request request, SessionProtocol session) {
        eventLoop.execute(new Exchange(request, session));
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
        private final SessionProtocol session;
        private final SessionProtocol.Envelope envelope;
        private final byte[][] arguments;
        private final long deadlineNanos;
        private int retryCount;
        private boolean hasUnknownAttempt;

        Exchange(Request request, SessionProtocol session) {
            this.request = request;
            this.session = session;
            arguments = commands.createArguments(request);
            byte[] requestId = switch (request.type) {
                case PURCHASE -> request.getPurchase().requestId().getBytes(StandardCharsets.US_ASCII);
                case CREATE -> RequestIds.generateUuidV7(System.currentTimeMillis(), ThreadLocalRandom.current());
                case READ_PROFILE, READ_INVENTORY, READ_ITEM, READ_PLAYER -> null;
            };
            envelope = session.createEnvelope(request, requestId);
            deadlineNanos = System.nanoTime() + settings.getCallTimeout().toNanos();
        }

        @Override
        public void run() {
            waitingExchanges.add(this);
            sendWaitingExchanges();
        }

        void encodeRequest(RespWriter output, long callId) {
            envelope.writePrefix(output, callId, arguments.length);
            for (byte[] argument : arguments) {
                output.writeBulkString(argument);
            }
        }

        void handleReply(RespReplyParser reply) {
            envelope.readPrefix(reply);
            if (reply.isError()) {
                handleError(reply.readError());
            } else {
                request.completeRequest(commands.decodeAnswer(request, reply));
            }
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
                session.resetState();
            }
            request.completeRequest(
                    Answer.createWithoutState(isUnknown ? Outcome.UNKNOWN : Outcome.NOT_APPLIED, errorText));
        }
    }

    /** It becomes idle only after a first reply, because the kernel accepts connections to a paused router. */
    private final class PooledConnection extends RespConnection {
        private final Map<Long, Exchange> exchangesByCallId = new HashMap<>();
        private boolean isReady;
        private long progressNanos = System.nanoTime();

        PooledConnection(InetSocketAddress address) {
            super(settings, address);
        }

        void sendExchange(Exchange exchange) {
            if (exchangesByCallId.isEmpty()) {
                progressNanos = System.nanoTime();
            }
            long callId = isMultiplexed ? ++lastCallId : 0;
            exchangesByCallId.put(callId, exchange);
            exchange.encodeRequest(getOutput(), callId);
            flushOutput();
            if (isMultiplexed && connections.contains(this)) {
                idleConnections.add(this);
            }
        }

        void checkTimeout(long nowNanos) {
            boolean isWaiting = !isReady || !exchangesByCallId.isEmpty();
            if (isWaiting
                    && nowNanos - progressNanos > settings.getRouterTimeout().toNanos()) {
                disconnectRouter("no reply within the router timeout");
            }
        }

        @Override
        protected void handleOpen() {
            sendCommand(isMultiplexed ? "MULTIPLEX" : "PING");
        }

        @Override
        protected void handleReply(RespReplyParser reply) {
            progressNanos = System.nanoTime();
            if (!isReady && !reply.isError()) {
                isReady = true;
                idleConnections.add(this);
                return;
            }
            long callId = 0;
            if (isMultiplexed && !reply.isError()) {
                reply.readElementCount();
                callId = reply.readInteger();
            }
            Exchange exchange = exchangesByCallId.get(callId);
            if (exchange == null) {
                disconnectRouter("unexpected reply=" + reply.readValue());
                return;
            }
            // If the reply is malformed, the close of the connection retries the request.
            exchange.handleReply(reply);
            exchangesByCallId.remove(callId);
            if (!isMultiplexed) {
                idleConnections.add(this);
            }
        }

        @Override
        protected void handleProgress() {
            sendWaitingExchanges();
        }

        @Override
        protected void handleClose(String errorText) {
            connections.remove(this);
            idleConnections.remove(this);
            exchangesByCallId.values().forEach(exchange -> exchange.handleError(errorText));
        }
    }
}
