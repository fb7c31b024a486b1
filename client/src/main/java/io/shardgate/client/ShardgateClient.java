package io.shardgate.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Multiplexes any number of {@link Session}s over a few router connections. Thread-safe; one for each process. */
public final class ShardgateClient implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final List<CallDispatcher> dispatchers = new ArrayList<>();

    /** Sends large requests and decodes large replies. Its thread and connections start on first use. */
    private final CallDispatcher largeCallDispatcher;

    private final ClusterIdentity identity = new ClusterIdentity();
    private final RetryCounts retryCounts = new RetryCounts();
    private final AtomicInteger assignedThreadCount = new AtomicInteger();
    private final AtomicBoolean isClosed = new AtomicBoolean();

    /** Holds an index, so that a calling thread does not retain a closed client. */
    @SuppressWarnings("ThreadLocalUsage") // Each client has its own I/O threads.
    private final ThreadLocal<Integer> dispatcherIndex = ThreadLocal.withInitial(this::assignDispatcher);

    private final long callTimeoutNanos;
    private final int maxInFlightCount;

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
    private ShardgateClient(ClientSettings settings) {
        callTimeoutNanos = settings.getCallTimeout().toNanos();
        maxInFlightCount = settings.getMaxInFlightCount();
        eventLoops = new MultiThreadIoEventLoopGroup(
                settings.getThreadCount() + 1,
                new DefaultThreadFactory("shardgate-client", true),
                NioIoHandler.newFactory());
        String clientName = "java-" + UUID.randomUUID();
        EventLoop largeCallLoop = eventLoops.next();
        for (EventExecutor executor : eventLoops) {
            if (!executor.equals(largeCallLoop)) {
                dispatchers.add(new CallDispatcher(
                        (EventLoop) executor, largeCallLoop, settings, identity, retryCounts, clientName));
            }
        }
        largeCallDispatcher =
                new CallDispatcher(largeCallLoop, Runnable::run, settings, identity, retryCounts, clientName);
        TimeoutWatchdog watchdog =
                new TimeoutWatchdog(Stream.concat(dispatchers.stream(), Stream.of(largeCallDispatcher))
                        .toList());
        eventLoops.terminationFuture().addListener(termination -> watchdog.stopThreads());
    }

    /**
     * Creates a client and waits until one router has accepted a connection.
     *
     * @throws NotAppliedException if none does within the call timeout, or if each has failed and one has refused the password
     */
    public static ShardgateClient connectToCluster(ClientSettings settings) {
        ShardgateClient client = new ShardgateClient(settings);
        try {
            client.dispatchers.forEach(CallDispatcher::startTimer);
            client.identity.awaitRouter(settings.getRouters(), settings.getCallTimeout());
            return client;
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    /** Starts a session. That is always safe when a token was lost. */
    public Session createSession() {
        return new Session(this, new SessionEntries());
    }

    /**
     * Continues a session from the token of {@link Session#exportToken} or of a {@code SESSION} reply.
     *
     * @throws io.shardgate.protocol.InvalidTokenException if {@code token} is malformed or from another cluster
     */
    public Session resumeSession(String token) {
        SessionEntries entries = new SessionEntries();
        entries.importToken(SessionToken.parseToken(token.getBytes(UTF_8), getClusterId()));
        return new Session(this, entries);
    }

    public long getClusterId() {
        return identity.getClusterId();
    }

    /** Returns the shard count of the default pool, which has all shards in a cluster without pools. */
    public int getShardCount() {
        return getPools().getPool(0).shardCount();
    }

    /** Returns the pools that the routers have announced so far. Commands may also name a pool that was added since. */
    public PoolTable getPools() {
        return identity.getPools();
    }

    /** Returns the number of retries so far, by cause: {@code TRYAGAIN}, {@code TIMEOUT} or {@code DISCONNECTED}. */
    public Map<String, Long> getRetryCounts() {
        return retryCounts.getCounts();
    }

    /** Fails every unfinished call and ends the I/O threads. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // An I/O thread cannot wait for its own end.
    public void close() {
        if (isClosed.compareAndSet(false, true)) {
            dispatchers.forEach(dispatcher -> dispatcher.eventLoop.execute(dispatcher::closeConnections));
            largeCallDispatcher.eventLoop.execute(largeCallDispatcher::closeConnections);
            eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS);
        }
        if (!isOnIoThread()) {
            eventLoops.terminationFuture().awaitUninterruptibly();
        }
    }

    <T extends @Nullable Object> Call<T> submitCall(SessionEntries entries, Command<T> command, Callback<T> callback) {
        CallDispatcher dispatcher = command.isLarge ? largeCallDispatcher : dispatchers.get(dispatcherIndex.get());
        if (command.isLarge) {
            dispatcher.startTimer();
        }
        boolean isOverloaded =
                dispatcher.inFlightCount.incrementAndGet() - dispatcher.getWaitingBulkReadCount() > maxInFlightCount;

        long deadlineNanos = System.nanoTime() + callTimeoutNanos;
        Call<T> call = new Call<>(entries, command, callback, identity, deadlineNanos, dispatcher.inFlightCount);
        if (isOverloaded) {
            call.refuseCall(
                    ShardgateException.OVERLOADED + " the client has reached maxInFlightCount=" + maxInFlightCount);
        } else {
            dispatcher.submitCall(call);
        }
        return call;
    }

    void checkBlockingAllowed(String operation) {
        if (isOnIoThread()) {
            throw new IllegalStateException(operation + " would block I/O thread="
                    + Thread.currentThread().getName() + "; use submitCommand in callbacks");
        }
    }

    private boolean isOnIoThread() {
        return findCurrentDispatcher() >= 0 || largeCallDispatcher.eventLoop.inEventLoop();
    }

    private int assignDispatcher() {
        int currentIndex = findCurrentDispatcher();
        return currentIndex >= 0
                ? currentIndex
                : Math.floorMod(assignedThreadCount.getAndIncrement(), dispatchers.size());
    }

    private int findCurrentDispatcher() {
        int index = dispatchers.size() - 1;
        while (index >= 0 && !dispatchers.get(index).eventLoop.inEventLoop()) {
            index--;
        }
        return index;
    }
}
