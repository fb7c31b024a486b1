package io.shardgate.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The configuration of a {@link ShardgateClient}. Do not change it after passing it to a client. */
public final class ClientSettings {
    /** Tests replace it. */
    UnaryOperator<InetSocketAddress> hostResolver = HostLookups::resolveAddress;

    /** Tests replace it. */
    ChannelFactory<Channel> channelFactory = NioSocketChannel::new;

    private final List<InetSocketAddress> routers;
    private @Nullable String user;
    private @Nullable String password;
    private @Nullable SSLContext sslContext;
    private int threadCount = 1;
    private int connectionsPerThread = 3;
    private boolean isShardAffinityEnabled;
    private int maxInFlightCount = 65_536;
    private Duration callTimeout = Duration.ofSeconds(10);
    private Duration routerTimeout = Duration.ofSeconds(2);
    private boolean isRefusalRetried = true;

    /** Each of {@code routerAddresses} is {@code host:port}. */
    public ClientSettings(List<String> routerAddresses) {
        checkPositive("number of routerAddresses", routerAddresses.size());
        routers = routerAddresses.stream().map(ClientSettings::parseAddress).toList();
    }

    /** Sets the user of the password; null means {@code default}. */
    public ClientSettings setUser(@Nullable String user) {
        this.user = user;
        return this;
    }

    public ClientSettings setPassword(@Nullable String password) {
        this.password = password;
        return this;
    }

    /** Enables TLS. A router's certificate must be trusted by {@code sslContext} and match its host name. */
    public ClientSettings setSslContext(@Nullable SSLContext sslContext) {
        this.sslContext = sslContext;
        return this;
    }

    /** Sets the number of I/O threads (default 1). Each calling thread always uses the same one. */
    public ClientSettings setThreadCount(int threadCount) {
        checkPositive("threadCount", threadCount);
        this.threadCount = threadCount;
        return this;
    }

    /** Sets the number of routers that each I/O thread is connected to at a time (default 3). */
    public ClientSettings setConnectionsPerThread(int connectionsPerThread) {
        checkPositive("connectionsPerThread", connectionsPerThread);
        this.connectionsPerThread = connectionsPerThread;
        return this;
    }

    /** Sets each I/O thread's limit of unfinished calls (default 65,536), above which calls fail at once. */
    public ClientSettings setMaxInFlightCount(int maxInFlightCount) {
        checkPositive("maxInFlightCount", maxInFlightCount);
        this.maxInFlightCount = maxInFlightCount;
        return this;
    }

    /** Sets the time limit of a call with all of its retries, and of the first connection (default 10 s). */
    public ClientSettings setCallTimeout(Duration callTimeout) {
        checkTimeout("callTimeout", callTimeout);
        this.callTimeout = callTimeout;
        return this;
    }

    /** Sets how long a router with pending calls may send nothing (default 2 s); keep it above its request timeout. */
    public ClientSettings setRouterTimeout(Duration routerTimeout) {
        checkTimeout("routerTimeout", routerTimeout);
        this.routerTimeout = routerTimeout;
        return this;
    }

    /** Sets whether {@code TRYAGAIN} is retried (the default) or fails the call, for callers that shed load. */
    public ClientSettings setRefusalRetried(boolean isRefusalRetried) {
        this.isRefusalRetried = isRefusalRetried;
        return this;
    }

    /** Returns unresolved addresses; each connection attempt resolves its host name again. */
    public List<InetSocketAddress> getRouters() {
        return routers;
    }

    public @Nullable String getUser() {
        return user;
    }

    public @Nullable String getPassword() {
        return password;
    }

    public @Nullable SSLContext getSslContext() {
        return sslContext;
    }

    public int getThreadCount() {
        return threadCount;
    }

    public int getConnectionsPerThread() {
        return connectionsPerThread;
    }

    public int getMaxInFlightCount() {
        return maxInFlightCount;
    }

    public Duration getCallTimeout() {
        return callTimeout;
    }

    public Duration getRouterTimeout() {
        return routerTimeout;
    }

    public boolean isRefusalRetried() {
        return isRefusalRetried;
    }

    private static InetSocketAddress parseAddress(String address) {
        int separator = address.lastIndexOf(':');
        String port = address.substring(separator + 1);
        if (separator < 1
                || !address.matches("[^\\s,/]+")
                || !port.matches("[1-9][0-9]{0,4}")
                || Integer.parseInt(port) > 65_535) {
            throw new IllegalArgumentException("router address='" + address + "' must be one host:port");
        }
        String host = address.substring(0, separator).replaceAll("^\\[(.*)]$", "$1");
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
    }

    private static void checkTimeout(String name, Duration timeout) {
        if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(Duration.ofDays(365)) > 0) {
            throw new IllegalArgumentException(name + "=" + timeout + " must be from 1 ms to 365 days");
        }
    }

    private static void checkPositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + "=" + value + " must be positive");
        }
    }

    /**
     * Sends each shard's calls to the same few routers from every client, so that a router serves a part of the storage
     * nodes. All clients need the same router list, in the same order, and the same {@code connectionsPerThread}.
     * It saved 11% of a large fleet's CPU, all of it in the network, and doubled the p99 latency, so it is off. Turn it on
     * where packets are the limit; see journal/fleet.md.
     */
    public ClientSettings setShardAffinityEnabled(boolean isEnabled) {
        isShardAffinityEnabled = isEnabled;
        return this;
    }

    public boolean isShardAffinityEnabled() {
        return isShardAffinityEnabled;
    }
}
