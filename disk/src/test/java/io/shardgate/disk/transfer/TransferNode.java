package io.shardgate.disk.transfer;

import io.shardgate.core.message.Message;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.disk.DiskSettings;
import io.shardgate.disk.FileDisk;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.ProcessIdentity;
import io.shardgate.transport.Service;
import io.shardgate.transport.TransportSettings;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.security.SecuritySettings;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A disk and its transfer service on a loopback port. */
public final class TransferNode implements AutoCloseable {
    final Path directory;
    public final FileDisk disk;
    final NettyEnvironment environment;
    public final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    /** Replaces each incoming message, or drops it by returning null. */
    volatile UnaryOperator<Message> messageFilter = UnaryOperator.identity();

    private final HostPort address;

    public TransferNode(Path directory) {
        this.directory = directory;
        disk = FileDisk.openDisk(new DiskSettings(directory, 32 << 20, "storage-0-0", "unused:1"));
        environment = new NettyEnvironment(
                "transfer",
                new ProcessIdentity("storage-0-0"),
                Service.TRANSFER,
                TransportSettings.createDefault(SecuritySettings.NONE),
                new MetricRegistry(),
                failure::complete);
        environment.startStateMachine(() -> new FilteredService(disk.createTransferService(environment, environment)));
        address = environment.startListener(new HostPort("127.0.0.1", 0));
    }

    /** Inserts the port, which was not known when the disk was opened. */
    public CheckpointLocation resolveLocation(CheckpointLocation location) {
        return new CheckpointLocation(
                address.toString(),
                location.checkpointId(),
                location.sequence(),
                location.byteCount(),
                location.nodeId());
    }

    @Override
    public void close() {
        environment.close();
        disk.close();
    }

    private final class FilteredService implements StateMachine {
        private final StateMachine service;

        FilteredService(StateMachine service) {
            this.service = service;
        }

        @Override
        public void handleStart() {
            service.handleStart();
        }

        @Override
        public void handleMessage(Peer sender, Message message) {
            Message filtered = messageFilter.apply(message);
            if (filtered != null) {
                service.handleMessage(sender, filtered);
            }
        }

        @Override
        public void handleDisconnect(Peer peer) {
            service.handleDisconnect(peer);
        }
    }
}
