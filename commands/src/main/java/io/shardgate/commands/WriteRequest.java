package io.shardgate.commands;

import io.shardgate.commands.idempotency.RequestDigests;
import io.shardgate.commands.keyspace.ChunkedValue;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.row.RowKey;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write that may be executed several times, by one thread at a time, and what its earlier executions have computed. */
public final class WriteRequest {
    final byte[] requestId;
    final long randomSeed;
    List<ChunkedValue> chunkedValues = List.of();
    boolean lacksStartTime;

    private final byte[][] arguments;
    private @Nullable DataCommand command;
    private long digest;
    private boolean isYielding;
    private int formatLevel = FormatLevels.MIN_RUNNING;

    public WriteRequest(byte[] requestId, byte[][] arguments) {
        this(requestId, arguments, 0);
    }

    /** {@code nonce} varies the write's random samples. A caller chooses {@code requestId}, and may use it for many hash tags. */
    public WriteRequest(byte[] requestId, byte[][] arguments, long nonce) {
        this.requestId = requestId;
        randomSeed = SipHash.computeHash(nonce, requestId);
        this.arguments = arguments;
    }

    /** Returns the values that {@link CommandEngine#speculateWrite} selected to be logged ahead of the write. */
    public List<ChunkedValue> getChunkedValues() {
        return chunkedValues;
    }

    /** Returns whether the last execution's result is invalid, because it has used a relative time that the members' clocks do not decide. */
    public boolean lacksStartTime() {
        return lacksStartTime;
    }

    /** Returns a value whose further chunks must be logged before the write executes, if there is one. */
    public @Nullable ChunkedValue findIncompleteValue() {
        for (int i = 0; i < chunkedValues.size(); i++) {
            if (!chunkedValues.get(i).isComplete()) {
                return chunkedValues.get(i);
            }
        }
        return null;
    }

    /** Returns a hash of the first key's hash tag, without parsing the command. It is arbitrary for an invalid one. */
    public long estimateTagHash() {
        return RowKey.computeHash(Slots.getHashTag(estimateFirstKey()));
    }

    /** Returns the slot, without parsing the command. It is arbitrary for an invalid one. */
    public int estimateSlot() {
        return Slots.computeSlot(estimateFirstKey());
    }

    /** Returns the keys that an execution has found, or none if the arguments were invalid. */
    public List<byte[]> listKeys() {
        return command == null ? List.of() : command.getKeys();
    }

    /** Returns whether the write is more than a deletion. An execution must have found the arguments valid. */
    public boolean mayAddData() {
        return getCommand().mayAddData();
    }

    /** Returns the type of a command of {@link CommitCommands} without parsing it, and null for any other. */
    public @Nullable CommandType findCommitType() {
        CommandType type = arguments.length == 0 ? null : CommandTable.findType(arguments[0]);
        return type != null && CommitCommands.isCommitCommand(type) ? type : null;
    }

    /** See {@link CommitCommands#isResolution}. */
    public boolean isResolution() {
        CommandType type = findCommitType();
        return type != null && CommitCommands.isResolution(type);
    }

    /** Returns whether the write deletes the expired keys of a read. An execution must have found the arguments valid. */
    public boolean isExpiry() {
        return getCommand().type() == CommandType.SHARDEXPIRE;
    }

    /** Returns whether the write is a valid command that locks keys. */
    public boolean isPrepare() {
        try {
            return findCommitType() == CommandType.TXNPREPARE && getCommand().isWrite();
        } catch (CommandException reportedByItsExecution) {
            return false;
        }
    }

    /** Returns whether the write, which a lock has blocked, needs several keys to be unlocked at once. */
    public boolean needsSeveralKeys() {
        return CommandEngine.needsSeveralKeys(getCommand());
    }

    /** Orders the writes that a lock has blocked: first those that release other locks, and last those that lock the key again. */
    public long getWaitRank() {
        return switch (getCommand().type()) {
            case TXNDECIDE -> -1;
            case TXNPREPARE -> CommitCommands.getPriority(getCommand());
            default -> 0;
        };
    }

    /** Returns whether waiting for {@code lock}, which has blocked this write, could be part of a deadlock that this write must end. */
    public boolean mustYieldTo(KeyLock lock) {
        return CommitCommands.hasOtherLocks(getCommand())
                && CommitCommands.getPriority(getCommand()) >= lock.priority();
    }

    /** Makes the write abort its attempt, instead of being blocked, at a lock to which it {@linkplain #mustYieldTo must yield}. */
    public void enableYielding() {
        isYielding = true;
    }

    public boolean isYielding() {
        return isYielding;
    }

    /** The write may store only what the group's committed {@code formatLevel} permits. */
    public void setFormatLevel(int formatLevel) {
        this.formatLevel = formatLevel;
    }

    public int getFormatLevel() {
        return formatLevel;
    }

    /** Throws CommandException if the arguments are not a valid write. */
    DataCommand getCommand() {
        if (command == null) {
            command = CommandEngine.parseCommand(arguments, true);
            if (command.type() == CommandType.TXNDECIDE) {
                digest = RequestDigests.computeDigest(CommitCommands.parseTransaction(arguments));
            } else if (!CommitCommands.isCommitCommand(command.type())) {
                digest = RequestDigests.computeDigest(command);
            }
        }
        return command;
    }

    /** Valid after {@link #getCommand}. */
    long getDigest() {
        return digest;
    }

    /** Each step of a transaction begins with its argument count. The first argument of two kinds of steps is not a key. */
    private byte[] estimateFirstKey() {
        boolean hasSteps = arguments.length > 3
                && (Arguments.isKeyword(arguments[0], "TXN") || Arguments.isKeyword(arguments[0], "SHARDEXEC"));
        int keyIndex = hasSteps ? 3 : 1;
        try {
            while (hasSteps
                    && keyIndex < arguments.length
                    && (Arguments.isKeyword(arguments[keyIndex - 1], "SCAN")
                            || Arguments.isKeyword(arguments[keyIndex - 1], "REQUESTID"))) {
                keyIndex += 1 + Math.clamp(Arguments.parseInteger(arguments[keyIndex - 2]), 0, arguments.length);
            }
        } catch (CommandException invalidCount) {
            return requestId;
        }
        if (keyIndex < arguments.length && Arguments.isKeyword(arguments[keyIndex - 1], "MSETEX")) {
            keyIndex++;
        }
        return keyIndex < arguments.length ? arguments[keyIndex] : requestId;
    }
}
