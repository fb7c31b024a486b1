package io.shardgate.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.lang.reflect.Method;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import jdk.net.ExtendedSocketOptions;

/** The system interface of an event loop and its sockets. */
public enum IoBackend {
    EPOLL,
    /** Portable. Timers have a resolution of one millisecond, and there is no limit on unacknowledged data's age. */
    NIO;

    /** Ends a connection before the retransmission interval exceeds 1.6 s, which bounds recovery from a partition. */
    private static final int USER_TIMEOUT_MILLIS = 3000;

    /**
     * Keep-alive only frees idle connections to lost machines. Its delay is random, because a fleet's 40,000 connections
     * become idle together, a burst of probes loses some, and the user timeout ends a connection after one lost probe.
     */
    private static final int MIN_KEEPALIVE_IDLE_SECONDS = 30;

    private static final int MAX_KEEPALIVE_IDLE_SECONDS = 600;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;

    /** {@code ESTABLISHED}, {@code FIN_WAIT1} and {@code FIN_WAIT2}. */
    private static final Set<Integer> TCP_STATES_OF_OPEN_PEER = Set.of(1, 4, 5);

    /** Returns epoll where it is available, and NIO elsewhere. */
    public static IoBackend detectDefault() {
        return Epoll.isAvailable() ? EPOLL : NIO;
    }

    public IoHandlerFactory createIoHandlerFactory() {
        return switch (this) {
            case EPOLL -> EpollIoHandler.newFactory();
            case NIO -> NioIoHandler.newFactory();
        };
    }

    public Class<? extends ServerSocketChannel> getServerChannelType() {
        return switch (this) {
            case EPOLL -> EpollServerSocketChannel.class;
            case NIO -> NioServerSocketChannel.class;
        };
    }

    public Class<? extends SocketChannel> getChannelType() {
        return switch (this) {
            case EPOLL -> EpollSocketChannel.class;
            case NIO -> NioSocketChannel.class;
        };
    }

    /**
     * Returns whether the kernel has transmitted new data of {@code channel} in the last {@code intervalMillis}. A full socket
     * becomes writable only after megabytes of that. Always false with NIO.
     */
    public static boolean hasRecentlyTransmitted(Channel channel, long intervalMillis) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            EpollTcpInfo info = socket.tcpInfo();
            return info.lastDataSent() <= intervalMillis && info.retransmits() == 0;
        }
        return false;
    }

    /** Returns whether the kernel has received the peer's close or reset, possibly behind unread input. Always false with NIO. */
    public static boolean hasPeerClosed(Channel channel) {
        return channel instanceof EpollSocketChannel socket
                && socket.isActive()
                && !TCP_STATES_OF_OPEN_PEER.contains(socket.tcpInfo().state());
    }

    /**
     * Lets an epoll channel resume reading after it has paused behind its peer's close. Netty removes a socket without any event flag from
     * epoll, and cannot add it again. It prevents that after the end of the input with the same flag.
     */
    public static void keepRegistered(Channel channel) {
        try {
            Method setFlag = Class.forName("io.netty.channel.epoll.AbstractEpollChannel")
                    .getDeclaredMethod("setFlag", int.class);
            setFlag.setAccessible(true);
            setFlag.invoke(channel, EpollIoOps.EPOLLET.value());
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("cannot set EPOLLET on channel=" + channel, error);
        }
    }

    /** Sets the socket options of a connection between processes. */
    void configureSocket(ChannelConfig config) {
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        int idleSeconds = ThreadLocalRandom.current().nextInt(MIN_KEEPALIVE_IDLE_SECONDS, MAX_KEEPALIVE_IDLE_SECONDS);
        switch (this) {
            case EPOLL -> {
                config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MILLIS);
                config.setOption(EpollChannelOption.TCP_KEEPIDLE, idleSeconds);
                config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
            }
            case NIO -> {
                config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), idleSeconds);
                config.setOption(
                        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEPALIVE_INTERVAL_SECONDS);
            }
        }
    }
}
