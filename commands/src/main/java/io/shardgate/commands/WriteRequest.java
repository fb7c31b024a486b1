package io.shardgate.commands;

import io.shardgate.protocol.command.DataCommand;
import org.jspecify.annotations.Nullable;

/**
 * A write that may be executed several times, by one thread at a time. Only the first execution parses and hashes its
 * arguments.
 */
public final class WriteRequest {
    final byte[] requestId;
    final byte[][] arguments;

    @Nullable
    DataCommand command;

    /** Set together with {@link #command}. */
    long digest;

    public WriteRequest(byte[] requestId, byte[][] arguments) {
        this.requestId = requestId;
        this.arguments = arguments;
    }
}
