package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.LimitExceededException;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.GuardOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of a command or transaction. Its changes go to a {@link RowBuffer}. */
public final class CommandExecution {
    private final RowBuffer rows;
    private final Keyspace keyspace;
    private final Reply reply;
    /** Consecutive steps on one hash load and save it once. */
    private @Nullable StoredHash openHash;

    private int scannedKeyCount;

    public CommandExecution(Keyspace keyspace) {
        this.keyspace = keyspace;
        rows = keyspace.getRows();
        reply = new Reply(rows.getBudget());
    }

    /** Returns the reply. A command whose reply is an error has at most deleted expired keys. */
    public byte[] executeCommand(DataCommand command) {
        int savepoint = rows.getSavepoint();
        try {
            executeOrWriteError(command, false);
            return reply.takeBytes();
        } catch (LimitExceededException error) {
            rows.rollBack(savepoint);
            reply.getSequenceOffsets().clear();
            return RespWriter.encodeError(String.valueOf(error.getMessage()));
        }
    }

    /** Returns the offsets in the reply at which the digits of the write's own sequence begin. */
    public List<Integer> getSequenceOffsets() {
        return reply.getSequenceOffsets();
    }

    public int getScannedKeyCount() {
        return scannedKeyCount;
    }

    public long getObservedSequence() {
        return keyspace.getObservedSequence();
    }

    private void dispatchCommand(DataCommand command) {
        CommandType type = command.type();
        switch (type) {
            case HSET,
                    HSETNX,
                    HMSET,
                    HGET,
                    HMGET,
                    HDEL,
                    HINCRBY,
                    HEXISTS,
                    HLEN,
                    HDELIFEQ,
                    HSTRLEN,
                    HGETDEL,
                    HINCRBYFLOAT ->
                HashCommands.executeCommand(type, command.arguments(), loadHash(command.arguments()[1]), reply);
            case HGETALL, HKEYS, HVALS, HSCAN -> {
                // Saving can change the layout, and with it the order of the fields.
                saveOpenHash();
                HashCommands.executeCommand(type, command.arguments(), loadHash(command.arguments()[1]), reply);
            }
            case EXPIRE, PEXPIRE, EXPIREAT, PEXPIREAT, PERSIST, TTL, PTTL, EXPIRETIME, PEXPIRETIME ->
                ExpiryCommands.executeCommand(type, command.arguments(), getSavedKeyspace(), reply);
            case GET,
                    SET,
                    SETEX,
                    PSETEX,
                    GETEX,
                    MGET,
                    INCR,
                    INCRBY,
                    DECR,
                    DECRBY,
                    SETNX,
                    MSET,
                    MSETNX,
                    MSETEX,
                    GETSET,
                    GETDEL,
                    DELIFEQ,
                    STRLEN,
                    INCRBYFLOAT -> StringCommands.executeCommand(command, getSavedKeyspace(), reply);
            case HRANDFIELD -> {
                long randomSeed = getSavedKeyspace().getContext().randomSeed() + reply.getSize();
                RandomFields.executeCommand(command.arguments(), loadHash(command.arguments()[1]), randomSeed, reply);
            }
            case DEL, UNLINK, MEMORY, SHARDCOUNT, EXISTS, TYPE, KEYVERSION, SCAN, SHARDSCAN, SHARDWATCH, SHARDEXPIRE ->
                scannedKeyCount += KeyCommands.executeCommand(command, getSavedKeyspace(), reply);
            case TXN -> executeTxn(command.steps());
            case SHARDEXEC -> executeQueuedCommands(command.steps());
            case REQUIRE,
                    REQUIREVERSION,
                    REQUIRELEN,
                    REQUIREVALUE,
                    DBSIZE,
                    ERASETAG,
                    WATCHED,
                    REQUESTID,
                    SHARDPOOLS,
                    GETREPLY,
                    TXNVOTES,
                    CANCELREQUEST -> throw new CommandException("ERR " + type + " is not valid at this position");
            case TXNPREPARE, TXNDECIDE, TXNQUERY, TXNRESOLVE, TXNFORGET ->
                throw new IllegalArgumentException("type=" + type + " needs a CommitExecution");
        }
        reply.checkSize(0);
    }

    /** An empty hash is saved at once, because that deletes its key. */
    private StoredHash loadHash(byte[] key) {
        if (openHash == null || !openHash.hasKey(key) || openHash.getFieldCount() == 0) {
            saveOpenHash();
            openHash = new StoredHash(keyspace, keyspace.loadKey(key));
        }
        return openHash;
    }

    private Keyspace getSavedKeyspace() {
        saveOpenHash();
        return keyspace;
    }

    private void saveOpenHash() {
        if (openHash != null) {
            openHash.saveChanges();
            openHash = null;
        }
    }

    private void rollBack(int savepoint) {
        openHash = null;
        keyspace.rollBack(savepoint);
    }

    /** All steps or none. After an error, the caller rolls back. */
    private void executeTxn(List<DataCommand> steps) {
        RespWriter writer = reply.getWriter();
        int savepoint = rows.getSavepoint();
        int replyStart = reply.getSize();
        writer.writeArrayHeader(2).writeInteger(1).writeArrayHeader(steps.size());
        for (int index = 0; index < steps.size(); index++) {
            if (!executeTxnStep(steps.get(index), index)) {
                rollBack(savepoint);
                reply.truncateOutput(replyStart);
                writer.writeArrayHeader(2).writeInteger(0).writeInteger(index);
                return;
            }
        }
    }

    /** Returns false if the step is a guard that fails. */
    private boolean executeTxnStep(DataCommand step, int index) {
        byte[][] arguments = step.arguments();
        try {
            if (step.type().getCategory() != CommandType.Category.GUARD) {
                dispatchCommand(step);
                return true;
            }
            reply.writeOk();
            return switch (step.type()) {
                case REQUIRE -> HashCommands.evaluateGuard(arguments, loadHash(arguments[1]));
                case REQUIRELEN ->
                    GuardOperator.parseLengthOperator(arguments)
                            .compareIntegers(
                                    loadHash(arguments[1]).getFieldCount(), Arguments.parseInteger(arguments[3]));
                case REQUIREVALUE ->
                    StringCommands.hasValue(keyspace, getSavedKeyspace().loadKey(arguments[1]), arguments[3])
                            == (GuardOperator.parseValueOperator(arguments) == GuardOperator.EQ);
                default -> getSavedKeyspace().hasVersion(arguments[1], Arguments.parseInteger(arguments[2]));
            };
        } catch (CommandException error) {
            throw new CommandException("TXNABORT " + index + " " + error.getMessage());
        }
    }

    /** {@code EXEC}: the watches or request IDs come first. A command that fails leaves the others in effect. */
    private void executeQueuedCommands(List<DataCommand> steps) {
        RespWriter writer = reply.getWriter();
        int prefixCount = 0;
        while (prefixCount < steps.size() && !steps.get(prefixCount).type().isClientCommand()) {
            DataCommand step = steps.get(prefixCount++);
            byte[][] arguments = step.arguments();
            if (step.type() == CommandType.WATCHED
                    && keyspace.isChangedAfter(arguments[1], Arguments.parseInteger(arguments[2]))) {
                writer.writeNull();
                return;
            }
        }
        writer.writeArrayHeader((long) steps.size() - prefixCount);
        for (DataCommand command : steps.subList(prefixCount, steps.size())) {
            executeOrWriteError(command, true);
        }
    }

    private void executeOrWriteError(DataCommand command, boolean needsSyntaxCheck) {
        int savepoint = rows.getSavepoint();
        int replyStart = reply.getSize();
        try {
            if (needsSyntaxCheck) {
                CommandTable.checkSyntax(command);
            }
            dispatchCommand(command);
            saveOpenHash();
        } catch (CommandException error) {
            rollBack(savepoint);
            reply.truncateOutput(replyStart);
            reply.getWriter().writeError(error.getMessage());
        }
    }
}
