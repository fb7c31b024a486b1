package io.shardgate.router.server;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.util.function.Predicate;

/** Decides when one client connection moves to another event loop, and deregisters its channel for that. */
final class ConnectionMigration {
    /** More than the commands with which any client sets up a connection, so that a multiplexing one never migrates. */
    static final int MIN_SEQUENTIAL_COMMAND_COUNT = 16;

    private final RespServer server;
    private final Channel channel;
    private final long clientId;

    /** The number of consecutive commands that each arrived after the reply to the previous one. */
    private long sequentialCommandCount;

    private boolean hasMigrated;
    private boolean isDeregistering;

    ConnectionMigration(RespServer server, Channel channel, long clientId) {
        this.server = server;
        this.channel = channel;
        this.clientId = clientId;
    }

    /**
     * Reports that the connection is idle again after {@code commandCount} commands. If it belongs on another loop,
     * {@code migrator} later gets that loop, and returns whether it has taken over the channel.
     */
    void handleIdle(long commandCount, Predicate<RouterLoop> migrator) {
        if (commandCount == 0 || isDeregistering) {
            return;
        }
        sequentialCommandCount = commandCount == 1 ? sequentialCommandCount + 1 : 0;
        boolean hasLongPipeline = commandCount > MIN_SEQUENTIAL_COMMAND_COUNT;

        boolean isSequential = sequentialCommandCount >= MIN_SEQUENTIAL_COMMAND_COUNT;
        // A short pipeline, such as a transaction, is no reason to leave an active loop while there are inactive ones.
        boolean isDue = server.hasInactiveLoops() ? isSequential || (hasMigrated && hasLongPipeline) : hasMigrated;
        RouterLoop target = server.selectLoop(clientId, isSequential);
        if (isDue && !target.environment().getEventLoop().inEventLoop()) {
            deregisterChannel(target, migrator);
        }
    }

    private void deregisterChannel(RouterLoop target, Predicate<RouterLoop> migrator) {
        isDeregistering = true;
        hasMigrated = true;
        var _ = channel.deregister().addListener(_ -> {
            isDeregistering = false;
            if (channel.isOpen() && !migrator.test(target)) {
                if (((DuplexChannel) channel).isInputShutdown()) {
                    // Netty's epoll channel fails if reading resumes after the end of the input.
                    channel.config().setAutoRead(false);
                }
                var _ = channel.eventLoop().register(channel);
            }
        });
    }
}
