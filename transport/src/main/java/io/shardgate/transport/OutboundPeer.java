package io.shardgate.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.transport.security.SecuritySettings;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An address that is dialed on demand. After a failure, sends are dropped and reported until a backoff has passed. */
final class OutboundPeer implements Peer {
    /** {@code nodeId} is empty for a coordinator. */
    record Target(Service service, String nodeId, String address, int connectionIndex) {
        Target(Service service, String nodeId, String address) {
            this(service, nodeId, address, 0);
        }

        static Target createForCoordinator(String address) {
            return new Target(Service.COORDINATOR, "", address);
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(OutboundPeer.class);
    /** Covers two SYN segments, so one is sent every second throughout a partition. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    private static final long MINIMUM_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAXIMUM_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Keeps a state machine that resends on every disconnect from spinning. */
    private static final long DROP_REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long NAME_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final NettyEnvironment environment;
    private final Target target;
    private final ConnectionRole role;
    private @Nullable Connection connection;
    private @Nullable Throwable lastFailure;
    private @Nullable Class<?> loggedFailureType;
    private long attemptStartNanos = System.nanoTime();
    private long backoffNanos;
    private boolean isDropReportScheduled;

    OutboundPeer(NettyEnvironment environment, Target target, ConnectionRole role) {
        this.environment = environment;
        this.target = target;
        this.role = role;
    }

    @Override
    public void sendMessage(Message message) {
        if (connection != null) {
            connection.sendMessage(message);
        } else if (isDropReportScheduled || environment.isStopped()) {
            // The report that is due covers this message, and must precede the next connection's messages.
            return;
        } else if (System.nanoTime() - attemptStartNanos < backoffNanos) {
            isDropReportScheduled = true;
            environment.scheduleTask(DROP_REPORT_DELAY_NANOS, () -> {
                isDropReportScheduled = false;
                environment.deliverDisconnect(this);
            });
        } else {
            attemptStartNanos = System.nanoTime();
            Connection attempt = new Connection(environment, this);
            connection = attempt;
            attempt.sendMessage(message);
            environment.deferTask(() -> resolveAndConnect(attempt));
        }
    }

    @Override
    public boolean isWritable() {
        return connection == null || connection.isWritable();
    }

    void resolveAndConnect(Connection attempt) {
        HostPort hostPort;
        try {
            hostPort = HostPort.parseAddress(target.address());
        } catch (IllegalArgumentException e) {
            attempt.closeConnection(e);
            return;
        }
        if (HostNames.isIpAddress(hostPort.host())) {
            resolveAndContinue(attempt, hostPort);
        } else {
            environment.getWorkerPools().getResolverPool().execute(() -> resolveAndContinue(attempt, hostPort));
        }
    }

    private void resolveAndContinue(Connection attempt, HostPort hostPort) {
        try {
            InetSocketAddress socketAddress = hostPort.resolveAddress();
            environment.execute(() -> connectSocket(attempt, hostPort, socketAddress));
        } catch (UncheckedIOException e) {
            environment.execute(() -> attempt.closeConnection(e));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void connectSocket(Connection attempt, HostPort hostPort, InetSocketAddress socketAddress) {
        if (attempt != connection) {
            return;
        }
        SecuritySettings security = environment.getSettings().security();
        var _ = new Bootstrap()
                .group(environment.getEventLoop())
                .channel(environment.getChannelType())
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        attempt.attachChannel(
                                channel,
                                new ClientHandshake(
                                        role, role.selectSecret(security), environment.refreshIdentity(), target));
                        if (security.tls() != null) {
                            security.tls()
                                    .addClientHandler(
                                            channel, hostPort.host(), hostPort.port(), attempt.requiresJdkTls());
                        }
                    }
                })
                .connect(socketAddress)
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        attempt.closeConnection(result.cause());
                    }
                });
        if (!HostNames.isIpAddress(hostPort.host())) {
            scheduleNameCheck(attempt, hostPort.host(), socketAddress.getAddress());
        }
    }

    /**
     * Closes {@code checked} once it is silent and {@code host} has another address. TCP does not detect a paused process,
     * whose kernel keeps acknowledging while its successor runs elsewhere.
     */
    private void scheduleNameCheck(Connection checked, String host, InetAddress connectedAddress) {
        environment.scheduleTask(NAME_CHECK_INTERVAL_NANOS, () -> {
            if (!checked.equals(connection)) {
                return;
            } else if (!checked.pollSilence()) {
                scheduleNameCheck(checked, host, connectedAddress);
                return;
            }
            environment.getWorkerPools().getResolverPool().execute(() -> {
                if (HostNames.hasOtherAddress(host, connectedAddress)) {
                    environment.execute(() -> checked.closeConnection(new UnknownHostException(
                            "host=" + host + " no longer resolves to " + connectedAddress.getHostAddress())));
                } else {
                    environment.execute(() -> scheduleNameCheck(checked, host, connectedAddress));
                }
            });
        });
    }

    void handleEstablished() {
        backoffNanos = 0;
        if (loggedFailureType != null) {
            loggedFailureType = null;
            LOGGER.info("Connected to address={}", target.address());
        }
    }

    void handleClosed(Throwable reason) {
        connection = null;
        lastFailure = reason;
        backoffNanos = Math.clamp(2 * backoffNanos, MINIMUM_BACKOFF_NANOS, MAXIMUM_BACKOFF_NANOS);
        if (role == ConnectionRole.PROCESS && reason.getClass() != loggedFailureType) {
            loggedFailureType = reason.getClass();
            LOGGER.warn("Connection to address={} failed: {}", target.address(), describeFailure(reason));
        }
        environment.deliverDisconnect(this);
    }

    static String describeFailure(Throwable reason) {
        if (reason instanceof ClosedChannelException) {
            return "closed by the other side";
        }
        return reason.getMessage() == null ? reason.toString() : reason.getMessage();
    }

    @Nullable
    Throwable getLastFailure() {
        return lastFailure;
    }

    void closeConnection() {
        if (connection != null) {
            connection.closeConnection(new ClosedChannelException());
        }
    }

    @Override
    public String toString() {
        return target.address();
    }
}
