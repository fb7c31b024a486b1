package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ChannelOutputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.NetUtil;
import io.shardgate.router.Router;
import io.shardgate.router.connection.ClientChannel;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.transport.NettyEnvironment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one socket to a {@link ClientConnection}, with backpressure in both directions. It outlives a socket that the
 * client closes, until the writes that were received have run.
 */
final class RespChannelHandler extends ChannelInboundHandlerAdapter implements ClientChannel, CreditAccount.Owner {
    private static final Logger LOGGER = LoggerFactory.getLogger(RespChannelHandler.class);
    private static final long LINGER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long CLOSE_EVENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long SOCKET_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Exceeds a failover. */
    private static final long DRAIN_PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long AUTHENTICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The phases of a connection. It may skip some, but never returns to an earlier one. */
    private enum Phase {
        OPEN,
        /** The input ends when the connection is idle. A client would resend a pipeline that is answered in part. */
        DRAINING,
        /** Further input is dropped. */
        INPUT_ENDED,
        /** Every command has completed. */
        FLUSHING,
        /** Every reply has been passed to the channel. */
        SHUTTING_DOWN,
        RELEASED;

        boolean isBefore(Phase other) {
            return compareTo(other) < 0;
        }
    }

    private final RespServer server;
    private final ClientRegistry registry;
    private final NettyEnvironment environment;
    private final Channel channel;
    private final ConnectionMigration migration;
    private final ClientConnection connection;
    private final RequestReader input;
    private final ReplyBuffer output;
    private final ReplyDelay replyDelay;
    private final CreditAccount account;
    private final ClientActivity activity;
    private final FlowControl flowControl;
    private final ConnectionTimer closeTimer;
    private final ConnectionTimer authenticationTimer;
    private final QueuedInputArrivals arrivals = new QueuedInputArrivals();
    private final Runnable readTask = this::handleInput;
    private final Predicate<RouterLoop> migrator = this::migrateConnection;
    private final Runnable serviceTask = this::serviceConnection;
    private final ChannelFutureListener closeListener = _ -> handleCloseWithoutEvent();
    private Phase phase = Phase.OPEN;
    private boolean isAwaitingPassword;
    private boolean isWaitingForOutput;
    private boolean isServiceDeferred;
    private boolean wasUnwritable;
    private boolean isPeerOutputShutDown;

    /** Whether the socket takes no more output, so that replies are dropped. */
    private boolean isOutputClosed;

    RespChannelHandler(
            RespServer server,
            ClientRegistry registry,
            RouterLoop loop,
            Channel channel,
            ConnectionMigration migration,
            BiFunction<Router, ClientChannel, ClientConnection> connectionFactory) {
        this.migration = migration;
        this.server = server;
        this.registry = registry;
        this.channel = channel;
        environment = loop.environment();
        output = new ReplyBuffer(channel, server.getChannelBufferLimit());
        account = new CreditAccount(server.getPool(), this);
        connection = connectionFactory.apply(loop.router(), this);
        input = new RequestReader(
                environment,
                account,
                connection,
                output,
                server.getSpillFiles(),
                server.getSettings().getRecordBytes(),
                this::deferService);
        replyDelay = new ReplyDelay(environment, connection, input, output, this::deferService);
        activity = new ClientActivity(
                channel, account, connection, input, output, new ConnectionTimer(environment, this::deferService));
        flowControl = new FlowControl(environment, account, connection, input, output, replyDelay, activity);
        authenticationTimer = new ConnectionTimer(environment, this::deferService);
        closeTimer = new ConnectionTimer(environment, this::deferService);
        var _ = channel.closeFuture().addListener(closeListener);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (AcceptStallMarker.isMarked(channel)) {
            connection.handleStalledAccept();
        }
        if (!registry.addClient(this)) {
            connection.refuseClient("ERR max number of clients reached");
        } else {
            updateAuthenticationTimer();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (phase.isBefore(Phase.INPUT_ENDED)) {
            if (connection.isIdle()) {
                replyDelay.recordPipelineStart();
            }
            getInfo().recordActivity(environment.getNanoTime());
            arrivals.recordInput(
                    getReceivedBytes(),
                    getParsedBytes(),
                    flowControl.getBacklog().getEarliestArrivalNanos());
            input.appendInput((ByteBuf) message);
            environment.runGuarded(readTask);
            deferService();
        } else {
            ((ByteBuf) message).release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!hasUnreadInput() && !isInputPaused()) {
            connection.handleEmptySocket();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isPeerOutputShutDown = true;
            connection.handleClientShutdown();
            if (((DuplexChannel) channel).isOutputShutdown()) {
                closeImmediately();
            }
            advancePhase(Phase.INPUT_ENDED);
        } else if (event instanceof ChannelOutputShutdownEvent && phase.isBefore(Phase.SHUTTING_DOWN)) {
            closeOutput();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        wasUnwritable = true;
        deferService();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        handleClosedSocket();
    }

    /** A channel that closes while it is deregistered for a migration may get no {@link #channelInactive}. */
    private void handleCloseWithoutEvent() {
        // The timer lets that event come first, with the last input that TLS has buffered.
        environment.execute(() -> environment.scheduleTask(CLOSE_EVENT_DELAY_NANOS, this::handleClosedSocket));
    }

    private void handleClosedSocket() {
        isPeerOutputShutDown = true;
        closeOutput();
        advancePhase(Phase.INPUT_ENDED);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof ReadBufferAllocator.PausedInputException) {
            connection.handleClientShutdown();
            // TLS has just requested another read, which only a change of this option cancels.
            channel.config().setAutoRead(true).setAutoRead(false);
            deferService();
            return;
        }
        LOGGER.debug("The connection of client {} failed", channel.remoteAddress(), cause);
        if (cause instanceof IOException) {
            closeOutput();
        } else {
            closeImmediately();
        }
    }

    @Override
    public void writeBytes(byte[] bytes) {
        if (!isOutputClosed) {
            output.appendBytes(bytes);
            deferService();
        }
    }

    @Override
    public void writeRange(byte[] bytes, int start, int end) {
        if (!isOutputClosed) {
            output.appendRange(bytes, start, end);
            deferService();
        }
    }

    @Override
    public CreditAccount getCreditAccount() {
        return account;
    }

    @Override
    public long measureBufferedBytes() {
        return input.getBufferedBytes() + flowControl.getReservedBytes() + output.getUsedBytes();
    }

    @Override
    public long measureUnreservedBytes() {
        return input.getUnreservedBytes();
    }

    @Override
    public void executeTask(Runnable task) {
        environment.execute(task);
    }

    @Override
    public void handleGrant() {
        deferService();
    }

    @Override
    public void handleEviction() {
        if (flowControl.refuseQueuedInput()) {
            input.endIteration();
            parseInput();
            endEviction();
        } else if (!connection.isUnsafeToClose() || connection.isMultiplexed()) {
            abortClient("it neither reads nor sends, and other clients need memory");
        } else if (output.getSpillableBytes() > 0) {
            spillOutput();
        } else {
            // Failing the commands gains little unless they hold more than the output that cannot be spilled.
            if (account.getCommandBytes() > Math.max(output.getUsedBytes(), CreditAccount.ALLOWANCE_BYTES)) {
                connection.evictWaitingCommands();
            }
            input.evictIncompleteInput();
            if (input.canSpillInput()) {
                input.spillInput(_ -> endEviction());
            } else {
                endEviction();
            }
        }
    }

    private void spillOutput() {
        List<ByteBuffer> ranges = output.listSpillableRanges();
        server.getSpillFiles().spillRanges(environment, ranges, spill -> {
            spill.ifPresent(file -> output.replaceRanges(ranges, file));
            endEviction();
        });
    }

    private void endEviction() {
        activity.restartInactivity();
        account.endEviction();
        deferService();
    }

    @Override
    public long getInputAgeNanos() {
        return environment.getNanoTime() - arrivals.findArrivalNanos(getParsedBytes());
    }

    @Override
    public boolean hasUnreadInput() {
        return !flowControl.getBacklog().isSocketEmpty();
    }

    FlowControl getFlowControl() {
        return flowControl;
    }

    @Override
    public void closeChannel() {
        closeTimer.cancelTask();
        advancePhase(Phase.FLUSHING);
    }

    @Override
    public boolean isWritable() {
        // The errors of refused commands are exempt from the budget, so they are created only as the socket takes them.
        boolean isWritable =
                isOutputClosed || (connection.isRefusingCommands() ? output.isNearlyEmpty() : output.isWritable());
        wasUnwritable |= !isWritable;
        return isWritable;
    }

    @Override
    public boolean hasUnparsedInput() {
        return input.hasUnparsedInput();
    }

    @Override
    public boolean hasQueuedInput() {
        return input.hasQueuedInput();
    }

    @Override
    public boolean isInputPaused() {
        return !channel.config().isAutoRead();
    }

    @Override
    public boolean hasUnsentOutput() {
        return output.hasUnsentBytes();
    }

    @Override
    public long getUnsentBytes() {
        return output.getBufferedBytes();
    }

    @Override
    public boolean isAtInputLimit() {
        return flowControl.isAtInputLimit();
    }

    @Override
    public int getHostHash() {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getAddress().hashCode()
                : 0;
    }

    @Override
    public String getAddress() {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? NetUtil.toSocketAddressString(address)
                : "";
    }

    @Override
    public List<ClientInfo> listClients() {
        return registry.listClients();
    }

    @Override
    public int killClients(Predicate<ClientInfo> filter) {
        return registry.killClients(filter);
    }

    /** Callable from any thread. */
    ClientInfo getInfo() {
        return connection.getInfo();
    }

    /** Callable from any thread. */
    void requestKill() {
        getInfo().markKilled();
        environment.execute(this::deferService);
    }

    @Override
    public long getReceivedBytes() {
        return input.getReceivedBytes();
    }

    @Override
    public long estimateArrivedBytes() {
        try {
            return getReceivedBytes() + channel.config().getOption(ChannelOption.SO_RCVBUF);
        } catch (ChannelException _) {
            // The socket is closed, so no input follows.
            return Long.MAX_VALUE;
        }
    }

    @Override
    public long getParsedBytes() {
        return input.getParsedBytes();
    }

    @Override
    public void handleProgress() {
        deferService();
    }

    @Override
    public void broadcastIgnoringMapUpdates(boolean isIgnoring, boolean isRefusalRequired) {
        server.broadcastIgnoringMapUpdates(environment, isIgnoring, isRefusalRequired);
    }

    /**
     * Closes the connection once it is idle. After {@code idleTimeoutNanos}, it answers only the commands already received.
     * Callable from any thread.
     */
    void requestDrain(long idleTimeoutNanos) {
        environment.execute(() -> {
            if (phase.isBefore(Phase.INPUT_ENDED)) {
                advancePhase(Phase.DRAINING);
                closeTimer.scheduleTask(idleTimeoutNanos, () -> endInputOnceRead(estimateArrivedBytes()));
            }
            environment.scheduleTask(idleTimeoutNanos, this::abortWithoutProgress);
        });
    }

    /** Ends the input once the router has emptied the socket, or has read up to {@code endOffset}. */
    private void endInputOnceRead(long endOffset) {
        long startReceivedBytes = getReceivedBytes();
        boolean wasPaused = isInputPaused();
        closeTimer.scheduleTask(SOCKET_CHECK_INTERVAL_NANOS, () -> {
            boolean isSocketEmpty =
                    getReceivedBytes() > startReceivedBytes ? !hasUnreadInput() : !wasPaused && !isInputPaused();
            if (isSocketEmpty || getReceivedBytes() >= endOffset) {
                advancePhase(Phase.INPUT_ENDED);
            } else if (phase.isBefore(Phase.INPUT_ENDED)) {
                endInputOnceRead(endOffset);
            }
        });
    }

    /** Keeps a group that is down, or a client that does not read, from delaying the exit. */
    private void abortWithoutProgress() {
        long startProgress = output.getProgress();
        environment.scheduleTask(DRAIN_PROGRESS_TIMEOUT_NANOS, () -> {
            if (output.getProgress() > startProgress) {
                abortWithoutProgress();
            } else if (!isOutputClosed && phase != Phase.RELEASED) {
                connection.abortConnection();
                releaseResources();
            }
        });
    }

    /** Callable from any thread. */
    void closeImmediately() {
        var _ = channel.close();
    }

    /** Callable from any thread. */
    void closeUnlessAuthenticated() {
        environment.execute(() -> {
            if (!connection.isAuthenticated()) {
                releaseResources();
            }
        });
    }

    private void advancePhase(Phase nextPhase) {
        if (phase.isBefore(nextPhase)) {
            phase = nextPhase;
            deferService();
        }
    }

    private void closeOutput() {
        isOutputClosed = true;
        connection.handleClientShutdown();
        deferService();
    }

    private void deferService() {
        if (!isServiceDeferred) {
            isServiceDeferred = true;
            environment.deferTask(serviceTask);
        }
    }

    private void handleInput() {
        if (connection.isRefusingCommands()) {
            input.endIteration();
        }
        parseInput();
        if (!flowControl.admitsInput()) {
            channel.config().setAutoRead(false);
            account.settleCredit();
        }
    }

    private void parseInput() {
        input.parseInput();
        updateAuthenticationTimer();
    }

    /** After {@code RESET}, the timer starts once the earlier commands have their replies. */
    private void updateAuthenticationTimer() {
        if (isAwaitingPassword && connection.isAuthenticated()) {
            isAwaitingPassword = false;
            authenticationTimer.cancelTask();
            registry.removeUnauthenticatedClient(this);
        } else if (!isAwaitingPassword
                && !connection.isAuthenticated()
                && !connection.hasPendingCommands()
                && phase == Phase.OPEN) {
            isAwaitingPassword = true;
            registry.addUnauthenticatedClient(this);
            authenticationTimer.scheduleTask(AUTHENTICATION_TIMEOUT_NANOS, this::closeUnlessAuthenticated);
        }
    }

    /** Runs once in each event loop iteration in which the connection had an event. */
    private void serviceConnection() {
        if (phase == Phase.RELEASED) {
            return;
        } else if (getInfo().isKilled()) {
            abortClient("CLIENT KILL has named it");
            return;
        }
        advanceCommands();
        isServiceDeferred = false;
        long writeTimeoutMillis = server.getSettings().writeTimeout().toMillis();
        if (activity.getBlockedMillis() >= writeTimeoutMillis && !connection.isUnsafeToClose()) {
            abortClient("it has read no reply for " + writeTimeoutMillis + " ms");
            return;
        }
        if (isOutputClosed && !phase.isBefore(Phase.FLUSHING)) {
            releaseResources();
            return;
        }
        flushOutput();
        connection.retryWaitingCommands();
        if (connection.isRefusingCommands()) {
            advancePhase(Phase.DRAINING);
        }
        if (phase == Phase.DRAINING
                && connection.isIdle()
                && !connection.hasOpenTransaction()
                && !hasUnreadInput()
                && !isInputPaused()) {
            advancePhase(Phase.INPUT_ENDED);
        } else if (!phase.isBefore(Phase.FLUSHING)) {
            input.releaseInput();
        } else if (isOutputClosed && !closeTimer.isSet()) {
            endInputWhenSilent();
        }
        boolean isReading = flowControl.admitsInput();
        account.settleCredit();
        activity.watchClient();
        getInfo().recordBuffers(input.getBufferedBytes(), output.getBufferedBytes());
        // Netty's epoll channel fails if reading resumes after the end of the input.
        if (!isPeerOutputShutDown && isReading == isInputPaused()) {
            channel.config().setAutoRead(isReading);
        }
        if (canMigrate()) {
            migration.handleIdle(input.takeCommandCount(), migrator);
        }
    }

    private boolean canMigrate() {
        return connection.isIdle()
                && phase == Phase.OPEN
                && connection.isAuthenticated()
                && !connection.isMultiplexed()
                && !connection.hasOpenTransaction()
                && !connection.isCheckingForClose()
                && !connection.hasFailedWrites()
                && !isOutputClosed;
    }

    /** Passes the deregistered channel to a new handler on {@code target}. Returns false if it is no longer idle. */
    private boolean migrateConnection(RouterLoop target) {
        if (!canMigrate()) {
            return false;
        }
        phase = Phase.RELEASED;
        closeTimer.cancelTask();
        activity.stopWatching();
        account.closeAccount();
        channel.pipeline().remove(this);
        var _ = channel.closeFuture().removeListener(closeListener);
        var connectionFactory = connection.prepareSuccessor();
        target.environment().execute(() -> {
            if (!target.environment().getEventLoop().register(channel).isSuccess()) {
                registry.removeClient(this);
                return;
            }
            RespChannelHandler successor =
                    new RespChannelHandler(server, registry, target, channel, migration, connectionFactory);
            channel.pipeline().addLast(successor);
            if (!registry.replaceClient(this, successor)) {
                successor.advancePhase(Phase.DRAINING);
            } else if (getInfo().isKilled()) {
                successor.deferService();
            }
        });
        return true;
    }

    private void advanceCommands() {
        if (isOutputClosed) {
            output.releaseOutput();
            connection.handleClose();
        }
        if (wasUnwritable && isWritable()) {
            wasUnwritable = false;
            connection.handleWritable();
        }
        flowControl.enforcePipelineLimit();
        connection.retryWaitingCommands();
        parseInput();
        input.endIteration();
        if (phase == Phase.INPUT_ENDED && !input.hasQueuedInput()) {
            connection.endInput();
        }
        if (canWriteFragment()) {
            connection.writeFragment();
        }
    }

    /** Ensures a later service of the connection if output remains, or if the flush has released enough of it. */
    private void flushOutput() {
        if (phase != Phase.OPEN || !replyDelay.deferFlush()) {
            output.flushOutput();
            connection.handleFlush();
        }
        if (phase == Phase.FLUSHING && !output.hasBacklog()) {
            shutDownOutput();
        } else if (output.canCopyBacklog()
                || canWriteFragment()
                || input.canParseInput()
                || (wasUnwritable && isWritable())) {
            // The other connections of the event loop run first.
            environment.scheduleTask(0, this::deferService);
        } else if (!isWaitingForOutput && phase.isBefore(Phase.FLUSHING) && output.getBufferedBytes() > 0) {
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
        advancePhase(Phase.SHUTTING_DOWN);
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(result -> {
            if (isPeerOutputShutDown || !result.isSuccess()) {
                closeImmediately();
            } else {
                var _ = ((DuplexChannel) channel).shutdownOutput();
                closeTimer.scheduleTask(LINGER_TIMEOUT_NANOS, this::closeImmediately);
            }
        });
    }

    /** The end of the input normally follows a failed write at once, but need not after an error of TLS. */
    private void endInputWhenSilent() {
        long startReceivedBytes = input.getReceivedBytes();
        closeTimer.scheduleTask(LINGER_TIMEOUT_NANOS, () -> {
            if (input.getReceivedBytes() == startReceivedBytes && !input.hasQueuedInput()) {
                advancePhase(Phase.INPUT_ENDED);
            }
        });
    }

    private boolean canWriteFragment() {
        return connection.hasFragments() && output.getBufferedBytes() == 0;
    }

    private void abortClient(String reason) {
        LOGGER.warn(
                "Closing client {} with grantedBytes={}: {}",
                channel.remoteAddress(),
                account.getGrantedBytes(),
                reason);
        connection.abortConnection();
        releaseResources();
    }

    /** Closes the socket, and drops the input that has not been parsed. */
    private void releaseResources() {
        advancePhase(Phase.RELEASED);
        isOutputClosed = true;
        closeImmediately();
        closeTimer.cancelTask();
        authenticationTimer.cancelTask();
        connection.handleClose();
        connection.endInput();
        input.releaseInput();
        output.releaseOutput();
        activity.stopWatching();
        account.closeAccount();
        registry.removeClient(this);
    }
}
