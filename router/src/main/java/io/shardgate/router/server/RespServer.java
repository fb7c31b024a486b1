package io.shardgate.router.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.memory.CreditPool;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.Listeners;
import io.shardgate.transport.NettyEnvironment;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Serves RESP clients on one port. Connections are spread round-robin over the event loops. An idle one may migrate
 * to a loop that the {@link LoopScaler} keeps active, but a request never changes threads.
 * The caller owns the loops, and closes them after this server.
 */
public final class RespServer implements AutoCloseable {
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private static final long SCALING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MAX_SPILLED_BYTES = 4L << 30;

    private final List<RouterLoop> loops;
    private final LoopScaler scaler;
    private final RespServerSettings settings;
    private final ClientRegistry registry;
    private final CreditPool pool;
    private final SpillFiles spillFiles;
    private final ChannelBufferLimit channelBufferLimit;
    private final Channel serverChannel;
    private final HostPort address;

    /** Binds {@code address}; port 0 selects a free port. Must not be called on one of the loops. */
    public RespServer(List<RouterLoop> loops, HostPort address, RespServerSettings settings) {
        this.loops = List.copyOf(loops);
        this.settings = settings;
        scaler = new LoopScaler(loops.size());
        registry = new ClientRegistry(settings);
        pool = settings.createPool();
        spillFiles = new SpillFiles(MAX_SPILLED_BYTES);
        channelBufferLimit = new ChannelBufferLimit(settings.targetBufferedBytes() / 4);
        loops.forEach(loop -> loop.environment().setReplyMemory(new ArrivingReplies(loop)));
        NettyEnvironment firstEnvironment = loops.getFirst().environment();
        Metrics metrics = firstEnvironment.getMetrics();
        firstEnvironment.execute(() -> {
            metrics.registerGauge(
                    "shardgate_router_client_connections", "Open client connections.", registry::getConnectionCount);
            metrics.registerGauge(
                    "shardgate_router_active_event_loops",
                    "Event loops that serve unpipelined connections.",
                    scaler::getActiveLoopCount);
            metrics.registerGauge(
                    "shardgate_router_client_buffer_bytes",
                    "Credit of client connections beyond their allowances, and their TLS buffers.",
                    this::getUsedBytes);
        });
        if (loops.size() > 1) {
            firstEnvironment.execute(this::scaleLoops);
        }
        serverChannel = Listeners.bindAddress(
                address, createLoopGroup(loops), firstEnvironment.getSettings(), this::initializeChannel);
        serverChannel
                .pipeline()
                .addFirst(new AcceptStallMarker(getOwner(serverChannel).router()));
        this.address = new HostPort(address.host(), ((InetSocketAddress) serverChannel.localAddress()).getPort());
    }

    public HostPort getAddress() {
        return address;
    }

    /**
     * Stops accepting connections, and closes each connection once it is idle. Returns whether
     * all had closed within {@code timeout}.
     */
    public boolean drainConnections(Duration timeout) throws InterruptedException {
        serverChannel.close().await(timeout.toMillis());
        return registry.drainClients(
                loops.getFirst().router().getSettings().getRequestTimeoutNanos(), timeout.toNanos());
    }

    /** Closes the port and every connection without waiting. */
    @Override
    public void close() {
        if (serverChannel.isOpen()) {
            var _ = serverChannel.close();
        }
        registry.closeClients();
    }

    ChannelBufferLimit getChannelBufferLimit() {
        return channelBufferLimit;
    }

    RespServerSettings getSettings() {
        return settings;
    }

    ClientRegistry getRegistry() {
        return registry;
    }

    CreditPool getPool() {
        return pool;
    }

    SpillFiles getSpillFiles() {
        return spillFiles;
    }

    long getUsedBytes() {
        return pool.getGrantedBytes() + (long) registry.getConnectionCount() * settings.tlsBufferBytes();
    }

    /** Returns the loop for a connection that may migrate. One that {@code isSequential} sends one command at a time. */
    RouterLoop selectLoop(long clientId, boolean isSequential) {
        return loops.get(Math.floorMod(clientId, isSequential ? scaler.getActiveLoopCount() : loops.size()));
    }

    boolean hasInactiveLoops() {
        return scaler.getActiveLoopCount() < loops.size();
    }

    private void scaleLoops() {
        scaler.updateLoopCount(
                loops.stream()
                        .mapToDouble(loop -> loop.environment().getUtilization())
                        .toArray(),
                registry.getConnectionCount());
        loops.getFirst().environment().scheduleTask(SCALING_INTERVAL_NANOS, this::scaleLoops);
    }

    void broadcastIgnoringMapUpdates(NettyEnvironment origin, boolean isIgnoring, boolean isRefusalRequired) {
        for (RouterLoop loop : loops) {
            if (!loop.environment().equals(origin)) {
                loop.environment().execute(() -> {
                    loop.router().setIgnoringMapUpdates(isIgnoring);
                    loop.router().setRefusalRequired(isRefusalRequired);
                });
            }
        }
    }

    private void initializeChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        // After a failed write, the socket can still hold writes that the client sent before it closed.
        channel.config().setAutoClose(false);
        channel.config().setRecvByteBufAllocator(new ReadBufferAllocator(channel));
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        long clientId = registry.generateClientId();
        channel.pipeline()
                .addLast(new RespChannelHandler(
                        this,
                        registry,
                        getOwner(channel),
                        channel,
                        new ConnectionMigration(this, channel, clientId),
                        (router, handler) -> new ClientConnection(router, handler, clientId)));
    }

    private RouterLoop getOwner(Channel channel) {
        return loops.stream()
                .filter(loop -> loop.environment().getEventLoop().equals(channel.eventLoop()))
                .findFirst()
                .orElseThrow();
    }

    /** Returns a group that consists of the existing loops and starts no thread. */
    private static EventLoopGroup createLoopGroup(List<RouterLoop> loops) {
        Iterator<RouterLoop> remainingLoops = loops.iterator();
        Executor unusedExecutor = Runnable::run;
        return new MultithreadEventLoopGroup(loops.size(), unusedExecutor) {
            @Override
            protected EventLoop newChild(Executor executor, Object... arguments) {
                return remainingLoops.next().environment().getEventLoop();
            }
        };
    }
}
