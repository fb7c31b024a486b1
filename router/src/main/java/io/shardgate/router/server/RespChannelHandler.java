package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.router.connection.ClientChannel;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.connection.ConnectionMemory;
import io.shardgate.transport.NettyEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one socket to a {@link ClientConnection}, with backpressure in both directions. */
final class RespChannelHandler extends ChannelInboundHandlerAdapter implements ClientChannel {
    private static final Logger LOGGER = LoggerFactory.getLogger(RespChannelHandler.class);
    private static final long MAX_INPUT_BYTES = 256 << 10;

    /** A blocking client writes its whole pipeline before it reads, and deadlocks unless the router keeps reading. */
    private static final long MAX_INPUT_BYTES_WHILE_UNWRITABLE = 16 << 20;

    /** A request with more arguments is checked on a worker thread. */
    private static final int MAX_INLINE_ARGUMENT_COUNT = 4096;

    /** A request or MULTI that has taken this much input in one iteration of the event loop continues in the next. */
    private static final long MAX_PARSED_BYTES_PER_ITERATION = 128 << 10;

    private static final long REPORT_GRANULARITY_BYTES = 8 << 10;
    private static final long LINGER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long AUTHENTICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final String REQUEST_REFUSED_ERROR = "TRYAGAIN the router has no free memory for a large request";

    private final RespServer server;
    private final ClientRegistry registry;
    private final MemoryBudget budget;
    private final NettyEnvironment environment;
    private final Channel channel;
    private final ClientConnection connection;
    private final ReplyBuffer output;
    private final RespRequestParser parser = new RespRequestParser();
    private final ArrayDeque<ByteBuf> inputBuffers = new ArrayDeque<>(2);
    private final Runnable parseTask = this::parseInput;
    private final Runnable serviceTask = this::serviceConnection;
    private @Nullable Future<?> timer;
    private long inputBytes;
    private long receivedBytes;
    private long reportedBytes;
    private long unfinishedRequestBytes;
    /** The size of the request that a worker thread is parsing, or 0. */
    private long workerRequestBytes;

    private boolean isWaitingForOutput;
    private boolean isServiceDeferred;
    private boolean wasUnwritable;
    private boolean isInputEnded;
    private boolean isPeerOutputShutDown;
    private boolean isClosing;
    private boolean isShutdownStarted;
    private boolean isClosed;

    RespChannelHandler(RespServer server, ClientRegistry registry, RouterLoop loop, Channel channel) {
        this.server = server;
        this.registry = registry;
        this.channel = channel;
        budget = server.getBudget();
        environment = loop.environment();
        output = new ReplyBuffer(channel);
        connection = new ClientConnection(loop.router(), this, registry.generateClientId());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (!registry.addClient(this)) {
            connection.refuseClient("ERR max number of clients reached");
        } else if (!connection.isAuthenticated()) {
            setTimer(AUTHENTICATION_TIMEOUT_NANOS, () -> {
                if (!connection.isAuthenticated()) {
                    closeImmediately();
                }
            });
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (isInputEnded || isClosing || isClosed) {
            input.release();
            return;
        }
        inputBuffers.add(input);
        inputBytes += input.capacity();
        receivedBytes += input.readableBytes();
        environment.runGuarded(parseTask);
        if (!inputBuffers.isEmpty() && budget.isExhausted()) {
            channel.config().setAutoRead(false);
        }
        deferService();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isPeerOutputShutDown = true;
            if (((DuplexChannel) channel).isOutputShutdown()) {
                closeImmediately();
            }
            endInput();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        wasUnwritable = true;
        deferService();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        releaseResources();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("Closing the connection of client {}", channel.remoteAddress(), cause);
        closeImmediately();
    }

    @Override
    public void writeBytes(byte[] bytes) {
        if (!isClosed) {
            output.appendBytes(bytes);
            deferService();
        }
    }

    @Override
    public void writeRange(byte[] bytes, int start, int end) {
        if (!isClosed) {
            output.appendRange(bytes, start, end);
            deferService();
        }
    }

    @Override
    public boolean reserveReplyBytes(int replyBytes, boolean isWrite) {
        if (isClosed || replyBytes < REPORT_GRANULARITY_BYTES) {
            return true;
        }
        boolean isReserved = budget.reserveReplyBytes(replyBytes, isWrite);
        reportedBytes += isReserved ? replyBytes : 0;
        deferService();
        return isReserved;
    }

    @Override
    public void closeChannel() {
        isClosing = true;
        cancelTimer();
        deferService();
    }

    @Override
    public boolean isWritable() {
        boolean isWritable = output.isWritable();
        wasUnwritable |= !isWritable;
        return isWritable;
    }

    @Override
    public void handleProgress() {
        deferService();
    }

    @Override
    public void broadcastIgnoringMapUpdates(boolean isIgnoring) {
        server.broadcastIgnoringMapUpdates(environment, isIgnoring);
    }

    /** Answers the commands already received, then closes. Callable from any thread. */
    void requestDrain() {
        environment.execute(this::endInput);
    }

    /** Callable from any thread. */
    void closeImmediately() {
        var _ = channel.close();
    }

    private void endInput() {
        isInputEnded = true;
        deferService();
    }

    private void deferService() {
        if (!isServiceDeferred) {
            isServiceDeferred = true;
            environment.deferTask(serviceTask);
        }
    }

    /** Runs once in each event loop iteration in which the connection had an event. */
    private void serviceConnection() {
        if (wasUnwritable && output.isWritable()) {
            wasUnwritable = false;
            connection.handleWritable();
        }
        parseInput();
        unfinishedRequestBytes = 0;
        if (isInputEnded && inputBuffers.isEmpty() && workerRequestBytes == 0) {
            connection.endInput();
        }
        if (canWriteFragment()) {
            connection.writeFragment();
        }
        if (hasLargeIncompleteRequest() && !budget.admitsLargeRequests()) {
            budget.countRefusal();
            discardIncompleteRequests();
        }
        isServiceDeferred = false;
        if (isClosed) {
            return;
        }
        flushOutput();
        if (isClosing) {
            releaseInput();
        }
        long outputBytes = output.getBufferedBytes();
        if (timer == null && (outputBytes > 0 || hasLargeIncompleteRequest())) {
            watchProgress();
        }
        boolean isReading = inputBytes == 0
                || (!budget.isExhausted()
                        && inputBytes < (isWritable() ? MAX_INPUT_BYTES : MAX_INPUT_BYTES_WHILE_UNWRITABLE));
        // Netty's epoll channel fails if reading resumes after the end of the input.
        if (!isPeerOutputShutDown && isReading != channel.config().isAutoRead()) {
            channel.config().setAutoRead(isReading);
        }
        reportBytes(inputBytes
                + workerRequestBytes
                + parser.getBufferedBytes()
                + connection.getBufferedBytes()
                + outputBytes);
    }

    /** Ensures a later service of the connection if output remains, or if the flush has released enough of it. */
    private void flushOutput() {
        output.flushOutput();
        if (isClosing && !isShutdownStarted && !output.hasBacklog()) {
            shutDownOutput();
        } else if (output.canCopyBacklog()
                || canWriteFragment()
                || (!inputBuffers.isEmpty() && canParseInput())
                || (wasUnwritable && isWritable())) {
            // The other connections of the event loop run first.
            environment.scheduleTask(0, this::deferService);
        } else if (!isWaitingForOutput && !isClosing && output.getBufferedBytes() > 0) {
            isWaitingForOutput = true;
            var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
                isWaitingForOutput = false;
                deferService();
            });
        }
    }

    /**
     * Closing a socket with unread input resets it, and the client could lose the last error reply. So the output is
     * shut down first, and input is discarded for a short time.
     */
    private void shutDownOutput() {
        isShutdownStarted = true;
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(result -> {
            if (isPeerOutputShutDown || !result.isSuccess()) {
                closeImmediately();
            } else {
                var _ = ((DuplexChannel) channel).shutdownOutput();
                setTimer(LINGER_TIMEOUT_NANOS, this::closeImmediately);
            }
        });
    }

    /** While the budget is exhausted, a connection must complete its commands and deliver their replies first. */
    private boolean canParseInput() {
        return workerRequestBytes == 0
                && connection.isAcceptingCommands()
                && !(budget.isExhausted() && (connection.hasPendingCommands() || output.getBufferedBytes() > 0));
    }

    private boolean canWriteFragment() {
        return connection.hasFragments() && output.getBufferedBytes() == 0;
    }

    private boolean hasLargeIncompleteRequest() {
        return Math.max(parser.getBufferedBytes(), connection.getTransactionBytes()) > MemoryBudget.LARGE_BYTES;
    }

    private void discardIncompleteRequests() {
        if (connection.getTransactionBytes() > MemoryBudget.LARGE_BYTES) {
            connection.abortTransaction(REQUEST_REFUSED_ERROR);
        }
        if (parser.getBufferedBytes() > MemoryBudget.LARGE_BYTES) {
            connection.handleRefusedFrame(parser.discardRequest(REQUEST_REFUSED_ERROR));
        }
    }

    private void parseInput() {
        while (!inputBuffers.isEmpty() && unfinishedRequestBytes < MAX_PARSED_BYTES_PER_ITERATION && canParseInput()) {
            ByteBuf input = inputBuffers.element();
            parser.setRestricted(!connection.isAuthenticated());
            try {
                int readableBytes = input.readableBytes();
                byte[][] arguments = parser.parseRequest(input);
                int parsedBytes = readableBytes - input.readableBytes();
                if (!input.isReadable()) {
                    inputBytes -= input.capacity();
                    inputBuffers.remove().release();
                }
                boolean isUnfinished = arguments == null || connection.getTransactionBytes() > 0;
                unfinishedRequestBytes = isUnfinished ? unfinishedRequestBytes + parsedBytes : 0;
                if (arguments != null && arguments.length > MAX_INLINE_ARGUMENT_COUNT) {
                    parseOnWorker(arguments);
                } else if (arguments != null) {
                    connection.handleCommand(arguments);
                }
            } catch (RespRequestException error) {
                connection.handleRefusedFrame(error);
            }
        }
    }

    /** The connection's later commands wait, so they keep their order. */
    private void parseOnWorker(byte[][] arguments) {
        workerRequestBytes = ConnectionMemory.estimateBytes(arguments);
        environment.runBlocking(WorkerLane.CODEC, connection.createParseTask(arguments), commandParser -> {
            workerRequestBytes = 0;
            connection.handleCommand(arguments, commandParser);
            deferService();
        });
    }

    private void reportBytes(long bufferedBytes) {
        long roundedBytes = isClosed ? 0 : bufferedBytes - bufferedBytes % REPORT_GRANULARITY_BYTES;
        long deltaBytes = roundedBytes - reportedBytes;
        if (deltaBytes != 0) {
            reportedBytes = roundedBytes;
            budget.addBytes(deltaBytes);
        }
    }

    /**
     * Closes the connection if a whole write timeout passes in which the client reads none of its waiting replies.
     * Discards a large request that makes no progress for as long, if the budget has refused others meanwhile.
     */
    private void watchProgress() {
        boolean hadOutput = output.getBufferedBytes() > 0;
        long startProgress = output.getProgress();
        long startReceivedBytes = receivedBytes;
        long startRefusalCount = budget.getRefusalCount();
        Duration timeout = server.getSettings().writeTimeout();
        setTimer(timeout.toNanos(), () -> {
            if (hadOutput && output.getBufferedBytes() > 0 && output.getProgress() <= startProgress) {
                LOGGER.warn(
                        "Closing client {} with bufferedBytes={}: it has read no reply for {} ms",
                        channel.remoteAddress(),
                        reportedBytes,
                        timeout.toMillis());
                closeImmediately();
                releaseResources();
            } else if (receivedBytes == startReceivedBytes && budget.getRefusalCount() > startRefusalCount) {
                discardIncompleteRequests();
            }
        });
    }

    /** Replaces the connection's one timer. Closing cancels it, so that it does not keep the connection's memory. */
    private void setTimer(long delayNanos, Runnable task) {
        cancelTimer();
        Runnable expiry = () -> {
            timer = null;
            environment.runGuarded(task);
            deferService();
        };
        timer = isClosed ? null : channel.eventLoop().schedule(expiry, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    private void releaseResources() {
        isClosed = true;
        cancelTimer();
        connection.handleClose();
        releaseInput();
        output.releaseOutput();
        reportBytes(0);
        registry.removeClient(this);
    }

    private void releaseInput() {
        inputBuffers.forEach(ByteBuf::release);
        inputBuffers.clear();
        inputBytes = 0;
    }
}
