package io.shardgate.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.ProcessIdentity;
import io.shardgate.transport.Service;
import io.shardgate.transport.metrics.MetricRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A process that connects only when a test sends a message. */
final class ProbeClient implements StateMachine, AutoCloseable {
    private final NettyEnvironment environment;
    private Peer awaitedPeer;
    private CompletableFuture<Boolean> outcome = new CompletableFuture<>();

    ProbeClient(ProcessSettings settings) {
        environment = new NettyEnvironment(
                "probe",
                new ProcessIdentity("probe"),
                Service.STORAGE,
                settings.createTransportSettings(),
                new MetricRegistry(),
                failure -> outcome.completeExceptionally(failure));
        environment.startStateMachine(() -> this);
    }

    /** Returns true for an answer to {@code message}, and false if the connection closes first. */
    boolean isAnswered(Function<Environment, Peer> peerSelector, Message message) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        environment.execute(() -> {
            outcome = result;
            awaitedPeer = peerSelector.apply(environment);
            awaitedPeer.sendMessage(message);
        });
        return result.orTimeout(60, SECONDS).join();
    }

    @Override
    public void handleStart() {}

    @Override
    public void handleMessage(Peer sender, Message message) {
        recordOutcome(sender, true);
    }

    @Override
    public void handleDisconnect(Peer peer) {
        recordOutcome(peer, false);
    }

    @Override
    public void close() {
        environment.close();
    }

    private void recordOutcome(Peer peer, boolean isAnswered) {
        if (peer.equals(awaitedPeer)) {
            outcome.complete(isAnswered);
        }
    }
}
