package io.shardgate.commands;

import io.shardgate.protocol.command.DataCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write that may be executed several times, by one thread at a time, and what its earlier executions have computed. */
public final class WriteRequest {
    final byte[] requestId;
    List<StagedValue> stagedValues = List.of();

    @Nullable
    Speculation speculation;

    private final byte[][] arguments;
    private @Nullable DataCommand command;
    private long digest;

    public WriteRequest(byte[] requestId, byte[][] arguments) {
        this.requestId = requestId;
        this.arguments = arguments;
    }

    /** Returns the values that {@link CommandEngine#prepareWrite} selected. They must be complete before the execution. */
    public List<StagedValue> getStagedValues() {
        return stagedValues;
    }

    /** Frees the memory of the outcome that {@link CommandEngine#prepareWrite} stored. */
    public void discardSpeculation() {
        speculation = null;
    }

    /** Returns whether the write is more than a deletion. An execution must have found the arguments valid. */
    public boolean mayAddData() {
        return getCommand().mayAddData();
    }

    /** Throws CommandException if the arguments are not a valid write. */
    DataCommand getCommand() {
        if (command == null) {
            command = CommandEngine.parseCommand(arguments, true);
            digest = RequestDigests.computeDigest(command);
        }
        return command;
    }

    /** Valid after {@link #getCommand}. */
    long getDigest() {
        return digest;
    }
}
