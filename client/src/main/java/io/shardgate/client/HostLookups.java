package io.shardgate.client;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;

/** Resolves host names on other threads. Netty's default resolver would block all calls of an I/O thread. */
final class HostLookups {
    private static final Executor EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("shardgate-resolver", true));

    private HostLookups() {}

    /** Blocks. The result is unresolved if the host is unknown. */
    static InetSocketAddress resolveAddress(InetSocketAddress address) {
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }

    /** Runs {@code resolver} on the calling thread only for an IP address, which needs no lookup. */
    static CompletableFuture<InetSocketAddress> startLookup(
            InetSocketAddress address, UnaryOperator<InetSocketAddress> resolver) {
        String host = address.getHostString();
        boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return CompletableFuture.supplyAsync(() -> resolver.apply(address), isLiteral ? Runnable::run : EXECUTOR);
    }
}
