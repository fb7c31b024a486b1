package io.shardgate.commands;

import io.shardgate.commands.execution.CommandExecution;
import io.shardgate.commands.idempotency.RequestAdmission;
import io.shardgate.commands.idempotency.RequestAdmission.Lookup;
import io.shardgate.commands.idempotency.RequestBatch;
import io.shardgate.commands.idempotency.RequestDigests;
import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.ExecutionContext;
import io.shardgate.commands.keyspace.FormerLayout;
import io.shardgate.commands.keyspace.KeyEntry;
import io.shardgate.commands.keyspace.KeyLockedException;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.commands.keyspace.UnreferencedChunkList;
import io.shardgate.commands.migration.Format1Conversion;
import io.shardgate.commands.migration.Format1Layout;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.protocol.command.TransactionReplies;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Executes commands on the records of one shard. It is stateless and thread-safe, and its results depend only on its
 * arguments, so a command that a {@link RecordReader} cancels can simply be executed again. Bad input becomes an error
 * reply, never an exception. Returned changes may share arrays with {@code arguments}.
 *
 * <p>Only {@code SCAN}, and reading a whole large hash of format 1, call {@link RecordReader#scanRows}.
 */
public final class CommandEngine {
    private static final FormerLayout FORMER_LAYOUT = new Format1Layout();

    private final RequestAdmission admission;
    private final LayoutLimits limits;

    public CommandEngine(long requestIdRetentionMillis) {
        this(requestIdRetentionMillis, LayoutLimits.DEFAULT);
    }

    public CommandEngine(long requestIdRetentionMillis, LayoutLimits limits) {
        if (requestIdRetentionMillis <= 0) {
            throw new IllegalArgumentException(
                    "requestIdRetentionMillis=" + requestIdRetentionMillis + " must be positive");
        }
        this.admission = new RequestAdmission(requestIdRetentionMillis);
        this.limits = limits;
    }

    public ReadResult executeRead(RecordReader reader, byte[][] arguments) {
        return executeRead(reader, arguments, ExecutionContext.WITHOUT_TIME);
    }

    /** The read also returns expired keys, so the caller must check {@link ReadResult#deadlines}. */
    public ReadResult executeRead(RecordReader reader, byte[][] arguments, ExecutionContext context) {
        return executeRead(reader, arguments, context, Long.MAX_VALUE);
    }

    /** The read must see the writes up to {@code requiredSequence}, so the locks that those have set block it. See {@link Keyspace#checkIgnoredLocks} for later ones. */
    public ReadResult executeRead(
            RecordReader reader, byte[][] arguments, ExecutionContext context, long requiredSequence) {
        DataCommand command;
        try {
            command = parseCommand(arguments, false);
        } catch (CommandException error) {
            return new ReadResult(RespWriter.encodeError(error.getMessage()), reader.getSequence(), 0);
        }
        RowBuffer rows = new RowBuffer(reader, false);
        if (command.type() == CommandType.GETREPLY || command.type() == CommandType.TXNVOTES) {
            return new ReadResult(readRequestRecord(rows, command), reader.getSequence(), 0);
        }
        Keyspace keyspace = createKeyspace(rows, context);
        CommandExecution execution = new CommandExecution(keyspace);
        keyspace.ignoreLocksAfter(requiredSequence);
        try {
            byte[] reply = execution.executeCommand(command);
            keyspace.checkIgnoredLocks(command);
            return new ReadResult(
                    reply,
                    execution.getObservedSequence(),
                    execution.getScannedKeyCount(),
                    keyspace.getObservedDeadlines(),
                    null,
                    keyspace.hasIgnoredLock(),
                    false);
        } catch (KeyLockedException conflict) {
            return new ReadResult(RespValues.NULL, 0, 0, null, conflict.getLock(), false, needsSeveralKeys(command));
        }
    }

    /** Executes a write at most once for each request ID, and stores its reply, a failure included. */
    public WriteResult executeWrite(RecordReader reader, byte[] requestId, byte[][] arguments, long timeMillis) {
        return executeWrite(reader, new WriteRequest(requestId, arguments), TimeBounds.createExact(timeMillis));
    }

    /** {@code reader} has every chunk of the chunked values of {@code request}. */
    public WriteResult executeWrite(RecordReader reader, WriteRequest request, TimeBounds time) {
        return executeInKeyspace(createWriteKeyspace(reader, request, time), request, time);
    }

    /**
     * Executes a write on records that may be outdated by the time that it is logged; see {@link WriteResult#rebaseResult}.
     * Returns null if {@link WriteRequest#findIncompleteValue} then names a long value that must be logged first.
     */
    public @Nullable WriteResult speculateWrite(RecordReader reader, WriteRequest request, TimeBounds time) {
        if (request.findIncompleteValue() == null) {
            Keyspace keyspace = createWriteKeyspace(reader, request, time);
            WriteResult result = executeInKeyspace(keyspace, request, time);
            if (request.chunkedValues.isEmpty() && !request.isResolution()) {
                request.chunkedValues = keyspace.listChunkableValues(result.changes());
            }
            if (request.findIncompleteValue() == null) {
                return result;
            }
        }
        // The entry of a first chunk needs this row.
        UnreferencedChunkList.loadList(reader);
        return null;
    }

    /** Returns the next step of the conversion from format 1, of about {@code maxBytes}. */
    public Format1Conversion.Step convertNextRows(RecordReader reader, Format1Conversion.Cursor cursor, int maxBytes) {
        return Format1Conversion.convertNextRows(reader, limits, cursor, maxBytes);
    }

    /** Returns the deletion of up to {@code maxKeyCount} keys that have expired at {@code timeMillis}, from the index row {@code fromRowKey} on. */
    public ExpirySweep sweepExpiredKeys(
            RecordReader reader, long timeMillis, byte[] fromRowKey, int maxKeyCount, IntPredicate isOwnSlot) {
        Keyspace keyspace = createKeyspace(new RowBuffer(reader, true), new ExecutionContext(timeMillis, 0));
        return ExpirySweep.deleteNextKeys(keyspace, fromRowKey, maxKeyCount, isOwnSlot);
    }

    /** Makes {@code reader} prefetch the pages of the key whose head has {@code headKey}, if it has any. */
    public static void prefetchValue(RecordReader reader, byte[] headKey) {
        visitHash(new RowBuffer(reader, false), headKey, StoredHash::prefetchPages);
    }

    /** Makes {@code reader} read what the writes to the key of {@code headKey} need; see {@link StoredHash#prefetchForWrites}. */
    public static void prefetchForWrites(RecordReader reader, byte[] headKey, boolean mayLoadAllPages) {
        visitHash(new RowBuffer(reader, true), headKey, hash -> hash.prefetchForWrites(mayLoadAllPages));
    }

    private static void visitHash(RowBuffer rows, byte[] headKey, Consumer<StoredHash> visitor) {
        Keyspace keyspace = new Keyspace(rows, LayoutLimits.DEFAULT, FORMER_LAYOUT);
        keyspace.ignoreLocksAfter(0);
        KeyEntry entry = keyspace.loadKey(RowKeys.copyKeyName(headKey));
        if (entry.isHash()) {
            visitor.accept(new StoredHash(keyspace, entry));
        }
    }

    /**
     * Returns the entry that frees expired request records, or nothing if none is due. It needs one lookup. The entry
     * raises the watermark irreversibly, so real time must have passed {@code confirmedTimeMillis}.
     */
    public List<RowChange> expireRequestIds(RecordReader reader, long confirmedTimeMillis) {
        RowBuffer rows = new RowBuffer(reader, true);
        admission.discardExpiredRecords(rows, confirmedTimeMillis);
        return rows.collectChanges();
    }

    /**
     * Returns the entry that frees the chunked values to which no key refers, or nothing if there are none. {@code
     * usedSequences} has the sequences of those whose write may still execute. It needs one lookup.
     */
    public List<RowChange> discardUnreferencedChunks(RecordReader reader, Collection<Long> usedSequences) {
        RowBuffer rows = new RowBuffer(reader, true);
        UnreferencedChunkList.discardUnusedValues(rows, usedSequences);
        return rows.collectChanges();
    }

    private Keyspace createWriteKeyspace(RecordReader reader, WriteRequest request, TimeBounds time) {
        return new Keyspace(
                new RowBuffer(reader, true),
                limits.withFormatLevel(request.getFormatLevel()),
                FORMER_LAYOUT,
                new ExecutionContext(time.expiryMillis(), time.deadlineBaseMillis(), request.randomSeed));
    }

    private Keyspace createKeyspace(RowBuffer rows, ExecutionContext context) {
        return new Keyspace(rows, limits, FORMER_LAYOUT, context);
    }

    private WriteResult executeInKeyspace(Keyspace keyspace, WriteRequest request, TimeBounds time) {
        WriteResult result = executeRequest(keyspace, request, time);
        // A resolution executes its steps in another keyspace, with the time of its intent.
        request.lacksStartTime = keyspace.hasReadStartTime() && !time.hasStartTime();
        return result;
    }

    private WriteResult executeRequest(Keyspace keyspace, WriteRequest request, TimeBounds time) {
        RowBuffer rows = keyspace.getRows();
        keyspace.setLoggedValues(request.chunkedValues);
        byte[] reply;
        CommandExecution execution = new CommandExecution(keyspace);
        try {
            DataCommand command = request.getCommand();
            if (CommitCommands.isCommitCommand(command.type())) {
                return new CommitExecution(admission, keyspace, request, time).executeCommand();
            } else if (command.type() == CommandType.CANCELREQUEST) {
                reply = cancelRequest(rows, request, time);
            } else if (command.type() == CommandType.SHARDEXPIRE) {
                reply = execution.executeCommand(command);
            } else {
                Lookup lookup = admission.admitRequestId(rows, request.requestId, command, time);
                if (lookup.storedRecord() != null) {
                    return answerDuplicate(lookup.storedRecord(), request);
                }
                if (command.type() == CommandType.ERASETAG) {
                    reply = TagErasure.eraseTag(keyspace, command.arguments()[1]);
                } else if (RequestBatch.isBatch(command)) {
                    reply = executeBatch(rows, execution, command, time);
                } else {
                    reply = execution.executeCommand(command);
                }
                lookup.saveRecord(rows, new RequestRecord(request.getDigest(), rows.getSequence() + 1, reply));
            }
        } catch (KeyLockedException conflict) {
            return WriteResult.createBlocked(conflict.getLock());
        } catch (CommandException refusal) {
            reply = RespWriter.encodeError(refusal.getMessage());
        }
        List<RowChange> changes = rows.collectChanges();
        long sequence = rows.getSequence() + (changes.isEmpty() ? 0 : 1);
        // The records of a batch each have a part of the reply.
        boolean dependsOnSequence = keyspace.hasExposedWriteSequence()
                || (!execution.getSequenceOffsets().isEmpty() && RequestBatch.isBatch(request.getCommand()));
        return new WriteResult(reply, changes, sequence, false, dependsOnSequence, execution.getSequenceOffsets());
    }

    private static byte[] readRequestRecord(RowBuffer rows, DataCommand command) {
        byte[][] arguments = command.arguments();
        RequestRecord record = RequestAdmission.findStoredRecord(rows, Slots.getHashTag(arguments[1]), arguments[2]);
        if (record == null || !record.hasResult()) {
            return RespValues.NULL;
        } else if (command.type() == CommandType.GETREPLY) {
            return RespValues.joinArray(List.of(record.reply()));
        }
        if (record.votes().length > 0) {
            return new RespWriter().writeBulkString(record.votes()).takeBytes();
        }
        // The empty array stands for unknown votes.
        return TransactionReplies.isSuccess(record.reply())
                        && TransactionRows.mayPrecedeReceipts(rows, record.sequence())
                ? RespValues.EMPTY_ARRAY
                : RespValues.NULL;
    }

    /** The record of the cancelled ID makes a repetition reply the same, so the ID of {@code request} itself is not used. */
    private byte[] cancelRequest(RowBuffer rows, WriteRequest request, TimeBounds time) {
        DataCommand command = request.getCommand();
        Lookup lookup = admission.admitRequestId(rows, command.arguments()[2], command, time);
        RequestRecord record = lookup.storedRecord();
        if (record == null) {
            record = RequestRecord.createCancellation(request.getDigest(), rows.getSequence() + 1);
            lookup.saveRecord(rows, record);
        } else if (!record.hasResult() && !record.isCancellation()) {
            // A stored refusal may have replaced a result, so neither 0 nor 1 is certain.
            return record.reply();
        }
        return new RespWriter().writeInteger(record.isCancellation() ? 1 : 0).toByteArray();
    }

    private byte[] executeBatch(RowBuffer rows, CommandExecution execution, DataCommand command, TimeBounds time) {
        RequestBatch batch = RequestBatch.admitBatch(
                command, (requestId, write) -> admission.admitRequestId(rows, requestId, write, time));
        if (batch != null) {
            int savepoint = rows.getSavepoint();
            byte[] reply = execution.executeCommand(command);
            if (reply[0] == '*' && reply.length <= RequestBatch.MAX_REPLY_BYTES) {
                batch.saveRecords(rows, reply);
                return reply;
            }
            rows.rollBack(savepoint);
        }
        return RespWriter.encodeError(InternalCommands.UNBATCH_ERROR);
    }

    static WriteResult answerDuplicate(RequestRecord original, WriteRequest request) {
        // A stored refusal may have replaced the record of this command, which REQIDREUSED would report as not applied.
        if (!original.hasDigest(request.getDigest())
                && original.hasResult()
                && !RequestDigests.matchesFormat1Digest(request.getCommand(), original.digest())) {
            boolean hasFailed = TransactionReplies.isFailure(original.reply());
            throw new CommandException(RequestIds.REUSED_ERROR_PREFIX
                    + "the request ID was already used for a different command"
                    + (hasFailed ? ", which failed; nothing was applied with this ID" : ""));
        }
        return new WriteResult(original.reply(), List.of(), original.sequence(), true, false, List.of());
    }

    /** Returns whether locks on different keys can block {@code command}. */
    static boolean needsSeveralKeys(DataCommand command) {
        List<byte[]> keys = command.getKeys();
        return command.type() == CommandType.ERASETAG
                || command.type() == CommandType.SCAN
                || command.steps().stream().anyMatch(step -> step.type() == CommandType.SCAN)
                || keys.stream().anyMatch(key -> !Arrays.equals(key, keys.getFirst()));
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
