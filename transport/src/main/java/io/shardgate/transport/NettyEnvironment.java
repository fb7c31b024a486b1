package io.shardgate.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.TimingMessage.ConnectionProbe;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.CoordinatorAddresses;
import io.shardgate.core.topology.Location;
import io.shardgate.transport.metrics.MetricRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one state machine on one Netty event loop. The owner calls {@link #startStateMachine}, then {@link #startListener} if the state
 * machine accepts connections, and finally {@link #close}, all from another thread. After the first exception of an
 * event or a blocking task, the state machine receives no further event and every connection closes.
 */
public final class NettyEnvironment implements Environment, Executor, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyEnvironment.class);
    private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long FLUSH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final String name;
    private final ProcessIdentity identity;
    private final Service service;
    private final TransportSettings settings;
    private final Consumer<Throwable> failureHandler;
    private final BatchingEventLoop eventLoop;
    private final WorkerPools workerPools;
    private final List<Runnable> unsubmittedReads = new ArrayList<>();
    private final CoalescedTask readSubmissionTask = new CoalescedTask(this, this::submitReads);
    private final LostCpuMeter lostCpuMeter = new LostCpuMeter();
    private final Metrics metrics;
    private final RandomGenerator random = createRandom();
    private final Map<OutboundPeer.Target, OutboundPeer> peers = new HashMap<>();
    private final Set<Channel> acceptedChannels = new HashSet<>();
    private final AtomicBoolean isStopped = new AtomicBoolean();
    private volatile @Nullable StateMachine stateMachine;
    private volatile Location location = Location.UNKNOWN;
    private volatile ReplyMemory replyMemory = ReplyMemory.UNLIMITED;
    private long nextWarningNanos = System.nanoTime();

    /**
     * Creates the event loop.
     *
     * @param name names the threads, and is unique within {@code registry}
     * @param identity shared by the environments of one process
     * @param service the service of this environment's listeners, and of the storage nodes that it connects to
     * @param failureHandler receives the first fatal exception, on any thread; it must not block or call {@link #close}
     * @param metricLabels names and values that are added to every metric of the state machine
     */
    public NettyEnvironment(
            String name,
            ProcessIdentity identity,
            Service service,
            TransportSettings settings,
            MetricRegistry registry,
            Consumer<Throwable> failureHandler,
            String... metricLabels) {
        this.name = name;
        this.identity = identity;
        this.service = service;
        this.settings = settings;
        this.failureHandler = failureHandler;
        this.eventLoop = new BatchingEventLoop(name, settings.ioBackend(), this::runGuarded);
        this.workerPools = new WorkerPools(name, 1);
        this.metrics = registry.createMetrics(this, metricLabels);
        registry.createMetrics(Runnable::run)
                .registerGauge(
                        "shardgate_event_loop_utilization",
                        "Fraction of recent time in which the event loop was busy",
                        eventLoop::getUtilization,
                        "event_loop",
                        name);
    }

    private static RandomGenerator createRandom() {
        byte[] seed = new byte[32];
        new SecureRandom().nextBytes(seed);
        return RandomGeneratorFactory.of("Xoshiro256PlusPlus").create(seed);
    }

    /**
     * Creates and starts the state machine on the event loop, and waits for that. An exception goes to the failure
     * handler and is also thrown.
     */
    public <S extends StateMachine> S startStateMachine(Supplier<S> factory) {
        try {
            return callAsync(() -> {
                        lostCpuMeter.selectCurrentThread();
                        S created = factory.get();
                        stateMachine = created;
                        created.handleStart();
                        return created;
                    })
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Accepts connections of other processes, and returns the bound address. Port 0 selects a free port. */
    public HostPort startListener(HostPort address) {
        return startListener(address, Set.of(ConnectionRole.PROCESS));
    }

    public HostPort startListener(HostPort address, Set<ConnectionRole> acceptedRoles) {
        requireNonNull(stateMachine, "startStateMachine must precede startListener");
        UnauthenticatedChannels unauthenticatedChannels =
                new UnauthenticatedChannels(ServerHandshake.MAX_PENDING_COUNT);
        Channel serverChannel = Listeners.bindAddress(address, eventLoop, settings, channel -> {
            acceptedChannels.add(channel);
            var _ = channel.closeFuture().addListener(_ -> acceptedChannels.remove(channel));
            new Connection(this, null)
                    .attachChannel(
                            channel,
                            new ServerHandshake(settings.security(), acceptedRoles, refreshIdentity(), service));
            channel.pipeline()
                    .addAfter(channel.pipeline().context(ServerHandshake.class).name(), null, unauthenticatedChannels);
        });
        return new HostPort(address.host(), ((InetSocketAddress) serverChannel.localAddress()).getPort());
    }

    @Override
    public int getCommonFormatLevel() {
        int commonLevel = getMaxFormatLevel();
        for (Channel channel : acceptedChannels) {
            Integer remoteLevel = channel.attr(Handshake.REMOTE_FORMAT_LEVEL).get();
            if (remoteLevel != null) {
                commonLevel = Math.min(commonLevel, remoteLevel);
            }
        }
        return commonLevel;
    }

    @Override
    public void probeOutdatedClients() {
        for (Channel channel : List.copyOf(acceptedChannels)) {
            Integer remoteLevel = channel.attr(Handshake.REMOTE_FORMAT_LEVEL).get();
            Connection connection = channel.pipeline().get(Connection.class);
            if (remoteLevel != null && remoteLevel < getMaxFormatLevel() && connection != null) {
                connection.sendMessage(new ConnectionProbe());
            }
        }
    }

    /** Sets the list in a coordinator's greeting. A change closes the accepted connections, so that each client receives it. */
    public void announceCoordinators(CoordinatorAddresses addresses) {
        execute(() -> {
            if (!addresses.equals(identity.getAnnouncedCoordinators())) {
                identity.setAnnouncedCoordinators(addresses);
                for (Channel channel : List.copyOf(acceptedChannels)) {
                    var _ = channel.close();
                }
            }
        });
    }

    /** Runs {@code task} as an event of the state machine, unless that has stopped. Callable from any thread. */
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            LOGGER.trace("Dropped a task of stopped environment {}", name, e);
        }
    }

    /** Like {@link #execute}, with a result. The future fails if the state machine stops first. */
    public <T> CompletableFuture<T> callAsync(Supplier<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable call = () -> {
            try {
                if (isStopped()) {
                    result.completeExceptionally(new IllegalStateException("environment " + name + " has stopped"));
                } else {
                    result.complete(task.get());
                }
            } catch (Throwable e) {
                reportFailure(e);
                result.completeExceptionally(e);
            }
        };
        try {
            eventLoop.execute(call);
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    /** Runs {@code task} now, on the event loop, as an event of the state machine; for other channels' handlers. */
    public void runGuarded(Runnable task) {
        if (!isStopped()) {
            try {
                task.run();
            } catch (Throwable e) {
                reportFailure(e);
            }
        }
    }

    /** Stops the state machine because of {@code cause}. Callable from any thread. */
    public void reportFailure(Throwable cause) {
        if (isStopped.compareAndSet(false, true)) {
            shutDownEventLoop();
            failureHandler.accept(cause);
        }
    }

    /** Call it before {@link #startStateMachine}. */
    public void setLocation(Location location) {
        this.location = location;
    }

    /** Call it before the state machine sends a request with a large reply. */
    public void setReplyMemory(ReplyMemory replyMemory) {
        this.replyMemory = replyMemory;
    }

    ReplyMemory getReplyMemory() {
        return replyMemory;
    }

    @Override
    public String getNodeId() {
        return identity.getNodeId();
    }

    @Override
    public Location getLocation() {
        return location;
    }

    /** Sets the longest time for which the {@link RequestBatcher} holds a request. Callable from any thread. */
    public void setBatchInterval(Duration interval) {
        execute(() -> eventLoop.getRequestBatcher().setIntervalNanos(interval.toNanos()));
    }

    /** Lets the event loop and the threads of {@code serialLanes} preempt background threads. Callable from any thread. */
    public void prioritizeThreads(WorkerLane... serialLanes) {
        execute(ThreadScheduling::requestShortSlice);
        for (WorkerLane lane : serialLanes) {
            execute(() -> workerPools.getLane(lane).execute(ThreadScheduling::requestShortSlice));
        }
    }

    /** Call it before {@link #startStateMachine}. The caller closes {@code workers} after this environment. */
    public void shareWorkers(SharedWorkers workers) {
        workerPools.shareWorkers(workers);
    }

    /** Starts the threads of {@code lanes} before their first use, because each start blocks the event loop. */
    public void startWorkers(WorkerLane... lanes) {
        for (WorkerLane lane : lanes) {
            execute(() -> workerPools.startThreads(lane));
        }
    }

    @Override
    public boolean isStopped() {
        return isStopped.get();
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    public Class<? extends SocketChannel> getChannelType() {
        return settings.ioBackend().getChannelType();
    }

    public TransportSettings getSettings() {
        return settings;
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getThreadCpuNanos() {
        return ThreadBeanHolder.THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public void reportTaskProgress() {
        WorkerThread.reportProgress();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        var _ = eventLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void deferTask(Runnable task) {
        eventLoop.deferTask(task);
    }

    @Override
    public Peer getPeer(String nodeId, String address) {
        return getOutboundPeer(new OutboundPeer.Target(service, nodeId, address), ConnectionRole.PROCESS);
    }

    @Override
    public Peer getParallelPeer(String nodeId, String address, int connectionIndex) {
        return getOutboundPeer(
                new OutboundPeer.Target(service, nodeId, address, connectionIndex), ConnectionRole.PROCESS);
    }

    @Override
    public Peer getCoordinatorPeer(String address) {
        return getOutboundPeer(OutboundPeer.Target.createForCoordinator(address), ConnectionRole.PROCESS);
    }

    @Override
    public List<String> getCoordinatorAddresses(List<String> configuredAddresses) {
        CoordinatorDirectory directory = identity.getDirectory();
        return directory == null ? configuredAddresses : directory.getAddresses();
    }

    OutboundPeer getOutboundPeer(OutboundPeer.Target target, ConnectionRole role) {
        return peers.computeIfAbsent(target, _ -> new OutboundPeer(this, target, role));
    }

    /** Returns the identity for a handshake, with the state machine's current cluster ID. */
    ProcessIdentity refreshIdentity() {
        identity.recordClusterId(requireNonNull(stateMachine).getClusterId());
        return identity;
    }

    @Override
    public <T> void runBlocking(WorkerLane lane, Callable<T> task, Consumer<T> callback) {
        Runnable guardedTask = () -> {
            if (isStopped()) {
                return;
            }
            try {
                T result = task.call();
                execute(() -> callback.accept(result));
            } catch (Throwable e) {
                reportFailure(e);
            }
        };
        if (lane == WorkerLane.READ && eventLoop.inEventLoop()) {
            unsubmittedReads.add(guardedTask);
            readSubmissionTask.deferRun();
        } else {
            workerPools.getLane(lane).execute(guardedTask);
        }
    }

    /** Only the first of consecutive submissions costs the event loop a wake-up; each woken thread wakes the next. */
    private void submitReads() {
        unsubmittedReads.forEach(workerPools.getLane(WorkerLane.READ)::execute);
        unsubmittedReads.clear();
    }

    @Override
    public double getUtilization() {
        return eventLoop.getUtilization();
    }

    @Override
    public double measureLostCpuFraction() {
        return lostCpuMeter.measureLostFraction(getUtilization());
    }

    @Override
    public long measureDiskBytes() {
        return DiskTraffic.readProcessBytes();
    }

    @Override
    public ByteBuffer allocateCacheMemory(int byteCount) {
        return HugePages.allocateBuffer(byteCount);
    }

    @Override
    public Metrics getMetrics() {
        return metrics;
    }

    BatchingEventLoop getBatchingEventLoop() {
        return eventLoop;
    }

    WorkerPools getWorkerPools() {
        return workerPools;
    }

    void deliverMessage(Peer sender, Message message) {
        if (message instanceof DataReply reply) {
            eventLoop.getRequestBatcher().countResponse(false, reply.hints());
        } else if (message instanceof DataRefusal refusal) {
            eventLoop.getRequestBatcher().countResponse(true, refusal.hints());
        }
        if (!isStopped()) {
            try {
                requireNonNull(stateMachine).handleMessage(sender, message);
            } catch (Throwable e) {
                reportFailure(e);
            }
        }
    }

    void deliverDisconnect(Peer peer) {
        requireNonNull(stateMachine).handleDisconnect(peer);
    }

    /** Logs why an accepted connection closed, at a limited rate, because anyone who reaches the port can cause it. */
    void logClosedConnection(Connection connection, Throwable reason, boolean wasAuthenticated) {
        long nowNanos = System.nanoTime();
        if (!(reason instanceof ClosedChannelException) && !isStopped() && nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
            LOGGER.warn(
                    "{} the connection from {}: {}",
                    wasAuthenticated ? "Closed" : "Refused",
                    connection,
                    OutboundPeer.describeFailure(reason));
        }
    }

    /** Passes the messages of the tasks that were queued before this call to their sockets. */
    private void flushMessages() {
        callAsync(() -> {
                    eventLoop.flushConnections();
                    return true;
                })
                .completeOnTimeout(false, FLUSH_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
                .exceptionally(_ -> false)
                .join();
    }

    private void shutDownEventLoop() {
        eventLoop.execute(() -> peers.values().forEach(OutboundPeer::closeConnection));
        var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    /**
     * Flushes and closes every channel, discards the queued tasks and waits for the running ones, so that the owner may then close
     * what they use. Throws IllegalStateException if one is still running after 30 s.
     */
    @Override
    public void close() {
        flushMessages();
        if (isStopped.compareAndSet(false, true)) {
            shutDownEventLoop();
        }
        try {
            if (!eventLoop.terminationFuture().await(CLOSE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
                    || !workerPools.awaitShutdown(CLOSE_TIMEOUT_NANOS)) {
                throw new IllegalStateException("a task of environment " + name + " did not end within 30 s");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while closing environment " + name, e);
        }
    }

    /** Looks the bean up once, at its first use. Each lookup takes several microseconds. */
    private static final class ThreadBeanHolder {
        static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    }
}
