package io.shardgate.commands;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.shardgate.commands.execution.CommandExecution;
import io.shardgate.commands.idempotency.RequestAdmission;
import io.shardgate.commands.idempotency.RequestAdmission.Lookup;
import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.commands.idempotency.RetentionState;
import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.keyspace.KeyLockedException;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.LimitExceededException;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.transaction.Intent;
import io.shardgate.commands.transaction.Receipts;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.protocol.command.CommitDecision;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.StoredVote;
import io.shardgate.protocol.command.TransactionReplies;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * One execution of a command of {@link CommitCommands}. Invariants: an attempt gets a decision only together with the record of its request
 * ID, and never after an abort record; an intent exists exactly as long as the locks of its keys; no limit refuses its resolution.
 */
final class CommitExecution {
    private static final byte[] CONFLICT_REPLY = CommitCommands.encodeRetryError(0);

    private final RequestAdmission admission;
    private final Keyspace keyspace;
    private final RowBuffer rows;
    private final WriteRequest request;
    private final DataCommand command;
    private final byte[] attemptId;
    private final TimeBounds time;
    private boolean dependsOnSequence;

    CommitExecution(RequestAdmission admission, Keyspace keyspace, WriteRequest request, TimeBounds time) {
        this.admission = admission;
        this.keyspace = keyspace;
        this.request = request;
        this.time = time;
        rows = keyspace.getRows();
        command = request.getCommand();
        attemptId = CommitCommands.getAttemptId(command);
    }

    /** Throws KeyLockedException if the command has to wait, and CommandException if it is refused. */
    WriteResult executeCommand() {
        int savepoint = rows.getSavepoint();
        try {
            return switch (command.type()) {
                case TXNPREPARE -> createResult(prepareIntent());
                case TXNDECIDE -> decideAttempt();
                case TXNQUERY -> createResult(queryDecision());
                case TXNRESOLVE -> createResult(resolveIntent());
                default -> createResult(forgetDecisions());
            };
        } catch (KeyLockedException conflict) {
            if (!request.isYielding() || !request.mustYieldTo(conflict.getLock())) {
                throw conflict;
            }
            return refuseAttempt(savepoint, CONFLICT_REPLY);
        } catch (LimitExceededException error) {
            return refuseAttempt(savepoint, RespWriter.encodeError(String.valueOf(error.getMessage())));
        }
    }

    private WriteResult refuseAttempt(int savepoint, byte[] reply) {
        rows.rollBack(savepoint);
        if (command.type() == CommandType.TXNDECIDE) {
            // The router drops the intents, and another send of this command may still arrive.
            admission.abortAttempt(rows, getHashTag(), attemptId, time);
        }
        return createResult(reply);
    }

    /** The keys are locked even if a step fails, because the home stores that failure as the result. */
    private byte[] prepareIntent() {
        byte[] intentKey = TransactionRows.createIntentKey(command.slot(), attemptId);
        if (rows.findRecord(intentKey) != null) {
            return CONFLICT_REPLY;
        }
        List<byte[]> keys = listDistinctKeys(command);
        List<String> typeNames = loadTypeNames(keys);
        int savepoint = rows.getSavepoint();
        byte[] vote = executeSteps(keyspace, command.steps());
        List<String> changedTypeNames = loadTypeNames(keys);
        long bytesWithSteps = rows.getBudget().getChangedBytes();
        rows.rollBack(savepoint);
        long stepBytes = bytesWithSteps - rows.getBudget().getChangedBytes();
        for (int index = 0; index < keys.size(); index++) {
            boolean changesListing = !typeNames.get(index).equals(changedTypeNames.get(index));
            KeyLock.lockKey(
                    rows, RowKeys.createHeadKey(keys.get(index)), CommitCommands.getPriority(command), changesListing);
        }
        // The resolution logs the steps, and the headers that the locks have. Only here is a refusal safe.
        rows.getBudget().checkReplySize(stepBytes);
        saveRow(intentKey, new Intent(command, keyspace.getContext()).encodeRow());
        return RespValues.joinArray(List.of(vote));
    }

    private WriteResult decideAttempt() {
        byte[] decisionKey = TransactionRows.createDecisionKey(command.slot(), attemptId);
        Lookup lookup = admission.admitRequestId(rows, request.requestId, command, time);
        if (lookup.storedRecord() != null) {
            WriteResult original = CommandEngine.answerDuplicate(lookup.storedRecord(), request);
            byte[] reply = rows.findRecord(decisionKey) == null
                    ? original.reply()
                    : RespValues.joinArray(List.of(original.reply()));
            return new WriteResult(reply, List.of(), original.sequence(), true, false, List.of());
        }
        List<byte[]> replies = new ArrayList<>(CommitCommands.listVotes(command));
        if (replies.isEmpty() || RequestAdmission.isAttemptAborted(rows, getHashTag(), attemptId)) {
            return createResult(encodeRetryError());
        }
        int savepoint = rows.getSavepoint();
        CommitDecision decision = CommitDecision.decodeValue(CommitCommands.getEncodedDecision(command))
                .withReaderMask(CommitCommands.computeReaderMask(
                        CommitCommands.parseTransaction(command.arguments()), CommitCommands.getPartIndexes(command)));
        byte[] votes = StoredVote.encodeVotes(decision);
        // The decision precedes the steps, so that a write which exceeds its limit fails as a step.
        saveRow(decisionKey, decision.encodeValue());
        replies.addFirst(executeSteps(keyspace, command.steps()));
        // The reply must be stored even if it is that of an exceeded limit, or a delayed attempt could still commit.
        keyspace.getRows().getBudget().removeLimits();
        byte[] reply = TransactionReplies.mergeReplies(CommitCommands.getPartIndexes(command), replies);
        boolean isCommitted = TransactionReplies.isSuccess(reply);
        if (!isCommitted) {
            keyspace.rollBack(savepoint);
        }
        lookup.saveRecord(rows, new RequestRecord(request.getDigest(), rows.getSequence() + 1, reply, votes));
        return createResult(isCommitted ? RespValues.joinArray(List.of(reply)) : reply);
    }

    private byte[] queryDecision() {
        byte[] decision = rows.copyRow(TransactionRows.createDecisionKey(command.slot(), attemptId));
        if (decision == null) {
            // A forced recovery has brought back an intent whose resolution was confirmed.
            decision = Receipts.findDecision(rows, command.slot(), attemptId);
        }
        if (decision != null) {
            return decision;
        }
        admission.abortAttempt(rows, getHashTag(), attemptId, time);
        return RespValues.NULL;
    }

    private byte[] resolveIntent() {
        rows.getBudget().removeLimits();
        byte[] intentKey = TransactionRows.createIntentKey(command.slot(), attemptId);
        long committedSequence = CommitCommands.getPrepareSequence(command);
        boolean isAbort = committedSequence == CommitCommands.ABORT_SEQUENCE;
        byte[] row = rows.copyRow(intentKey);
        if (row == null) {
            return encodeInteger(isAbort ? CommitCommands.NO_INTENT : confirmAbsence(committedSequence));
        }
        Intent intent = Intent.decodeRow(row);
        boolean isCommitted = false;
        for (byte[] key : listDistinctKeys(intent.prepare())) {
            KeyLock lock =
                    requireNonNull(KeyLock.findLock(rows, RowKeys.createHeadKey(key)), "lock of an intent's key");
            isCommitted = lock.prepareSequence() == committedSequence;
            lock.unlockKey(rows);
        }
        rows.deleteDescribedRow(intentKey, CommitCommands.getHomeKey(intent.prepare()));
        if (isCommitted) {
            List<DataCommand> writeSteps = intent.prepare().steps().stream()
                    .filter(DataCommand::isWrite)
                    .toList();
            byte[] reply = executeSteps(keyspace.withContext(intent.context()), writeSteps);
            if (!TransactionReplies.isSuccess(reply)) {
                // The intent stays, and the cluster's status lists it.
                rows.rollBack(0);
                return reply;
            }
            var participant =
                    new CommitDecision.Participant(CommitCommands.getKey(intent.prepare()), committedSequence);
            Receipts.saveReceipt(
                    rows,
                    command.slot(),
                    attemptId,
                    writeSteps.isEmpty() ? Receipts.Role.READER : Receipts.Role.WRITER,
                    requireNonNullElseGet(
                            CommitCommands.findEncodedDecision(command),
                            () -> new CommitDecision(CommitCommands.getHomeKey(intent.prepare()), List.of(participant))
                                    .encodeValue()));
        }
        // An intent of another prepare sequence is that of a resend, and not the one that has voted.
        return encodeInteger(isCommitted || isAbort ? CommitCommands.RESOLVED : confirmAbsence(committedSequence));
    }

    /** A deposed primary may never have had the intent. It cannot commit this change, so it does not acknowledge the resolution. */
    private int confirmAbsence(long prepareSequence) {
        TransactionRows.saveMarker(rows);
        return rows.getLostHistory().isWriteLost(prepareSequence)
                ? CommitCommands.POSSIBLY_LOST
                : CommitCommands.NO_INTENT;
    }

    private byte[] forgetDecisions() {
        rows.getBudget().removeLimits();
        byte[][] arguments = command.arguments();
        for (int index = 1; index + 1 < arguments.length; index += 2) {
            int slot = Slots.computeSlot(arguments[index]);
            byte[] key = TransactionRows.createDecisionKey(slot, arguments[index + 1]);
            byte[] decision = rows.copyRow(key);
            if (decision != null) {
                rows.deleteRow(key);
                Receipts.saveReceipt(rows, slot, arguments[index + 1], Receipts.Role.HOME, decision);
            }
        }
        return RespValues.OK;
    }

    private byte[] executeSteps(Keyspace stepKeyspace, List<DataCommand> steps) {
        CommandExecution execution = new CommandExecution(stepKeyspace);
        byte[] reply = execution.executeCommand(
                new DataCommand(CommandType.TXN, command.arguments(), command.slot(), true, steps));
        dependsOnSequence = stepKeyspace.hasExposedWriteSequence()
                || !execution.getSequenceOffsets().isEmpty();
        return reply;
    }

    private void saveRow(byte[] key, byte[] value) {
        if (!TransactionRows.hasCurrentMarker(rows)) {
            TransactionRows.saveMarker(rows);
        }
        rows.putRow(key, value);
    }

    private List<String> loadTypeNames(List<byte[]> keys) {
        return keys.stream().map(key -> keyspace.loadKey(key).getTypeName()).toList();
    }

    private static List<byte[]> listDistinctKeys(DataCommand prepare) {
        Set<byte[]> keys = new TreeSet<>(Arrays::compare);
        keys.addAll(prepare.getKeys());
        return List.copyOf(keys);
    }

    private byte[] getHashTag() {
        return Slots.getHashTag(CommitCommands.getKey(command));
    }

    private byte[] encodeRetryError() {
        return CommitCommands.encodeRetryError(
                Math.max(time.timeMillis(), RetentionState.loadState(rows).watermarkMillis()));
    }

    private static byte[] encodeInteger(int value) {
        return new RespWriter().writeInteger(value).takeBytes();
    }

    /** Like a duplicate, a result without an entry does not prove that this node is still the primary. */
    private WriteResult createResult(byte[] reply) {
        List<RowChange> changes = rows.collectChanges();
        return new WriteResult(
                reply,
                changes,
                rows.getSequence() + (changes.isEmpty() ? 0 : 1),
                changes.isEmpty(),
                dependsOnSequence,
                List.of());
    }
}
