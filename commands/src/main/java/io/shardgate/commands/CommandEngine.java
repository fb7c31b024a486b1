package io.shardgate.commands;

import io.shardgate.commands.RequestAdmission.Lookup;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowReader;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import java.util.Collection;
import java.util.List;

/**
 * Executes commands on the rows of one shard. It is stateless and thread-safe, and its results depend only on its
 * arguments, so a command that a {@link RowReader} cancels can simply be executed again. Bad input becomes an error
 * reply, never an exception. Returned changes may share arrays with {@code arguments}.
 *
 * <p>Only {@code SCAN}, and {@code HGETALL}, {@code HKEYS}, {@code HVALS} and {@code HSCAN} of a large hash, call {@link
 * RowReader#scanRows}.
 */
public final class CommandEngine {
    private final RequestAdmission admission;

    public CommandEngine(long requestIdRetentionMillis) {
        if (requestIdRetentionMillis <= 0) {
            throw new IllegalArgumentException(
                    "requestIdRetentionMillis=" + requestIdRetentionMillis + " must be positive");
        }
        admission = new RequestAdmission(requestIdRetentionMillis);
    }

    public ReadResult executeRead(RowReader reader, byte[][] arguments) {
        DataCommand command;
        try {
            command = parseCommand(arguments, false);
        } catch (CommandException error) {
            return new ReadResult(RespWriter.encodeError(error.getMessage()), reader.getSequence(), 0);
        }
        CommandExecution execution = new CommandExecution(new RowBuffer(reader, false), List.of());
        byte[] reply = execution.executeCommand(command);
        return new ReadResult(reply, execution.getObservedSequence(), execution.getScannedKeyCount());
    }

    /** Executes a write at most once for each request ID, and stores its reply, a failure included. */
    public WriteResult executeWrite(RowReader reader, byte[] requestId, byte[][] arguments, long timeMillis) {
        return executeWrite(reader, new WriteRequest(requestId, arguments), TimeBounds.createExact(timeMillis));
    }

    /** {@code reader} has every chunk of the staged values of {@code request}. */
    public WriteResult executeWrite(RowReader reader, WriteRequest request, TimeBounds time) {
        RowBuffer rows = new RowBuffer(reader, true);
        try {
            DataCommand command = request.getCommand();
            Lookup lookup = admission.admitRequestId(rows, request.requestId, command, time);
            if (lookup.storedRow() != null) {
                return answerDuplicate(RequestRecord.decodeRow(lookup.storedRow()), request);
            }
            Speculation speculation = request.speculation;
            if (speculation != null && !speculation.validateOutcome(rows, reader)) {
                speculation = null;
            }
            byte[] reply = speculation != null
                    ? speculation.getReply()
                    : RequestBatch.isBatch(command)
                            ? executeBatch(rows, command, time)
                            : new CommandExecution(rows, request.stagedValues).executeCommand(command);
            long sequence = rows.getSequence() + 1;
            lookup.saveRecord(rows, new RequestRecord(request.getDigest(), sequence, reply));
            return speculation == null
                    ? createResult(rows, reply)
                    : new WriteResult(
                            reply, speculation.rebaseChanges(sequence, rows.collectChanges()), sequence, false);
        } catch (CommandException refusal) {
            return createResult(rows, RespWriter.encodeError(refusal.getMessage()));
        }
    }

    /**
     * Runs a large write on rows that may be outdated by the time of {@link #executeWrite}, and stores in {@code request}
     * what shortens that call: the values to stage in chunks of {@code chunkBytes}, or else the outcome.
     */
    public void prepareWrite(RowReader reader, WriteRequest request, int chunkBytes, TimeBounds time) {
        RowBuffer rows = new RowBuffer(reader, true);
        DataCommand command;
        try {
            command = request.getCommand();
            if (RequestBatch.isBatch(command)
                    || admission
                                    .admitRequestId(rows, request.requestId, command, time)
                                    .storedRow()
                            != null) {
                return;
            }
        } catch (CommandException reportedByExecuteWrite) {
            return;
        }
        Speculation speculation = new Speculation(reader, command);
        if (request.stagedValues.isEmpty()) {
            request.stagedValues = StagedValue.selectValues(command.arguments(), speculation.getChanges(), chunkBytes);
        }
        request.speculation = request.stagedValues.isEmpty() ? speculation : null;
    }

    /** Returns whether {@code rowKey} is in the contiguous range of the rows that hold one hash field or string chunk. */
    public static boolean isFieldKey(byte[] rowKey) {
        return rowKey[0] == RowKeys.FIELD_TABLE;
    }

    /** Returns the start of the rows of all keys and values, which include no request record. */
    public static byte[] createDataStartKey() {
        return RowKeys.createBodyRangeStart();
    }

    /** Returns the exclusive end of the rows of all keys and values. */
    public static byte[] createDataEndKey() {
        return RowKeys.createHeadRangeEnd(-1);
    }

    /** Returns whether {@code rowKey} is that of a request record which never expires. */
    public static boolean isPermanentRequestKey(byte[] rowKey) {
        return rowKey[0] == RowKeys.PERMANENT_REQUEST_TABLE;
    }

    /**
     * Returns the entry that frees expired request records, or nothing if none is due. It needs one lookup. The entry
     * raises the watermark irreversibly, so real time must have passed {@code confirmedTimeMillis}.
     */
    public List<RowChange> expireRequestIds(RowReader reader, long confirmedTimeMillis) {
        RowBuffer rows = new RowBuffer(reader, true);
        admission.discardExpiredRecords(rows, confirmedTimeMillis);
        return rows.collectChanges();
    }

    /**
     * Returns the entry that frees the staged values to which no key refers, or nothing if there are none. {@code
     * usedSequences} has the {@link StagedValue#getSequence} of those whose write may still execute. It needs one lookup.
     */
    public List<RowChange> discardStagedValues(RowReader reader, Collection<Long> usedSequences) {
        RowBuffer rows = new RowBuffer(reader, true);
        StagedObjects.discardUnusedObjects(rows, usedSequences);
        return rows.collectChanges();
    }

    private byte[] executeBatch(RowBuffer rows, DataCommand command, TimeBounds time) {
        RequestBatch batch = RequestBatch.admitBatch(
                command, (requestId, write) -> admission.admitRequestId(rows, requestId, write, time));
        if (batch != null) {
            int savepoint = rows.getSavepoint();
            byte[] reply = new CommandExecution(rows, List.of()).executeCommand(command);
            if (reply[0] == '*' && reply.length <= RequestBatch.MAX_REPLY_BYTES) {
                batch.saveRecords(rows, reply);
                return reply;
            }
            rows.rollBack(savepoint);
        }
        return RespWriter.encodeError(InternalCommands.UNBATCH_ERROR);
    }

    private static WriteResult answerDuplicate(RequestRecord original, WriteRequest request) {
        // A stored refusal may have replaced the record of this command, which REQIDREUSED would report as not applied.
        if (original.digest() != request.getDigest()
                && RequestIds.findTimeRefusal(original.reply()) == null
                && !RequestDigests.matchesFormat1Digest(request.getCommand(), original.digest())) {
            throw new CommandException("REQIDREUSED the request ID was already used for a different command");
        }
        return new WriteResult(original.reply(), List.of(), original.sequence(), true);
    }

    private static WriteResult createResult(RowBuffer rows, byte[] reply) {
        List<RowChange> changes = rows.collectChanges();
        return new WriteResult(reply, changes, rows.getSequence() + (changes.isEmpty() ? 0 : 1), false);
    }

    static DataCommand parseCommand(byte[][] arguments, boolean isWriteExpected) {
        DataCommand command = CommandTable.parseRouterCommand(arguments);
        if (command.isWrite() != isWriteExpected) {
            throw new CommandException("ERR " + command.type() + " was sent as a "
                    + (isWriteExpected ? "write, but is a read" : "read, but is a write"));
        }
        return command;
    }
}
