package io.shardgate.transport;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.AdminMessage;
import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A blocking client that authenticates as administrator. It allows one call at a time for each address. */
public final class AdminClient implements AutoCloseable {
    private final NettyEnvironment environment;
    private final Map<Peer, CompletableFuture<AdminMessage>> pendingCalls = new HashMap<>();

    public AdminClient(SecuritySettings security) {
        this(security, null);
    }

    /** {@code directory} checks each coordinator, and learns the current addresses from it. */
    public AdminClient(SecuritySettings security, @Nullable CoordinatorDirectory directory) {
        environment = new NettyEnvironment(
                "admin-client",
                new ProcessIdentity("admin-client", directory),
                Service.COORDINATOR,
                new TransportSettings(security, IoBackend.NIO, TransportSettings.DEFAULT_SEND_BUFFER_LIMIT_BYTES),
                new MetricRegistry(),
                cause -> pendingCalls.values().forEach(call -> call.completeExceptionally(cause)));
        environment.startStateMachine(ReplyDispatcher::new);
    }

    /**
     * Sends {@code request} and returns the next message from {@code address}.
     *
     * @throws HandshakeException if the credentials, the certificate or the protocol are refused
     * @throws IOException if the connection fails or {@code timeout} passes; the request may have been executed
     */
    public AdminMessage sendRequest(String address, AdminMessage request, Duration timeout) throws IOException {
        CompletableFuture<AdminMessage> reply = new CompletableFuture<>();
        environment.execute(() -> {
            Peer peer = getPeer(address);
            pendingCalls.put(peer, reply);
            peer.sendMessage(request);
        });
        try {
            return reply.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            String description = "address=" + address + ": " + OutboundPeer.describeFailure(cause);
            throw cause instanceof HandshakeException || cause instanceof SSLException
                    ? new HandshakeException(description)
                    : new IOException(description, cause);
        } catch (TimeoutException e) {
            abandonCall(address);
            throw new SocketTimeoutException("address=" + address + ": no reply within " + timeout.toMillis() + " ms");
        } catch (InterruptedException e) {
            abandonCall(address);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("address=" + address + ": interrupted");
        }
    }

    /** Closes the connection, so that a late reply cannot answer the next call. */
    private void abandonCall(String address) {
        environment.execute(() -> getPeer(address).closeConnection());
    }

    private OutboundPeer getPeer(String address) {
        return environment.getOutboundPeer(
                OutboundPeer.Target.createForCoordinator(address), ConnectionRole.ADMINISTRATOR);
    }

    @Override
    public void close() {
        environment.close();
    }

    private final class ReplyDispatcher implements StateMachine {
        @Override
        public void handleStart() {}

        @Override
        public void handleMessage(Peer sender, Message message) {
            CompletableFuture<AdminMessage> reply = pendingCalls.remove(sender);
            if (reply != null) {
                reply.complete((AdminMessage) message);
            }
        }

        @Override
        public void handleDisconnect(Peer peer) {
            CompletableFuture<AdminMessage> reply = pendingCalls.remove(peer);
            if (reply != null) {
                reply.completeExceptionally(requireNonNull(((OutboundPeer) peer).getLastFailure()));
            }
        }
    }
}
