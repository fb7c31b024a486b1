package io.shardgate.router.dispatch;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.ShardIds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The outcome of a {@link ShardRequest}.
 *
 * @param reply one RESP3 value, possibly an error
 * @param sequence the shard sequence that the reply reflects, or {@code NO_SEQUENCE} if no node answered
 * @param transactionSequence see {@link io.shardgate.core.message.DataMessage.DataReply}
 * @param shardId the shard under which a session records {@code sequence}, which a split may have changed since the request
 * @param participants those of a transaction on several slots
 * @param committedSequence the node's newest sequence, at least {@code sequence}. The open-ended entry of a duplicate gets it, because its shard
 *     would refuse the original's if a forced recovery has kept that write
 */
public record CallResult(
        Status status,
        byte[] reply,
        long sequence,
        long transactionSequence,
        int shardId,
        List<Participant> participants,
        long committedSequence) {
    /** The sequence at which a transaction has locked a shard, the exact entry of a shard that it has only read, or the {@linkplain SessionSummaries summary} of a stored reply. */
    public record Participant(int shardId, long sequence) {}

    /** The {@code transactionSequence} of the result of a transaction on several slots. */
    private static final long OWN_TRANSACTION = Long.MAX_VALUE;

    /** The {@code transactionSequence} of the result of a read-only transaction on shards in which no transaction has taken effect. */
    private static final long OWN_READ_TRANSACTION = -1;

    public CallResult(Status status, byte[] reply, long sequence) {
        this(status, reply, sequence, 0, ShardIds.NO_SHARD);
    }

    public CallResult(Status status, byte[] reply, long sequence, long transactionSequence, int shardId) {
        this(status, reply, sequence, transactionSequence, shardId, List.of(), sequence);
    }

    public enum Status {
        /** The command ran after the request reached this router. */
        EXECUTED,
        /** The reply is the stored one of an attempt that may be older than this request. */
        DUPLICATE,
        /** Not applied, now or later. */
        TRYAGAIN,
        /** The write may have been applied, or may be applied later. */
        TIMEOUT,
        BADTOKEN,
        /** A read of several slots was not executed, because its shard was split, or {@code DBSIZE} has omitted a pool. Its command must be planned again. */
        SPLIT,
        /** Not applied, now or later. A retry helps only after space was freed. */
        NOSPACE,
        /** An ordered request was not applied, now or later, because its shard is down or its slot has an unresolved write. */
        CLUSTERDOWN,
        /** An ordered request was not applied, now or later, because its client has closed the connection. */
        DROPPED
    }

    public static final CallResult DROPPED = new CallResult(
            Status.DROPPED,
            RespWriter.encodeError("ERR not executed, because the client closed the connection during a stall"),
            NO_SEQUENCE);
    public static final CallResult BEHIND_UNRESOLVED_WRITE = createError(
            Status.CLUSTERDOWN, "not executed, because the outcome of an earlier write on its slot is unknown");

    public static final CallResult SPLIT =
            new CallResult(Status.SPLIT, RespWriter.encodeError("TRYAGAIN the shard was split"), NO_SEQUENCE);

    public static final CallResult REPLY_TOO_LARGE = createCommandError(Limits.REPLY_TOO_LARGE_ERROR);

    /** Returns an error that the command itself causes, and no fault. */
    public static CallResult createCommandError(String errorText) {
        return new CallResult(Status.EXECUTED, RespWriter.encodeError(errorText), NO_SEQUENCE);
    }

    /** Returns an error whose prefix is the name of {@code status}. */
    public static CallResult createError(Status status, String description) {
        return new CallResult(status, RespWriter.encodeError(status + " " + description), NO_SEQUENCE);
    }

    public boolean isError() {
        return reply[0] == '-';
    }

    public boolean hasUnknownParticipant() {
        return !participants.isEmpty()
                && participants.stream()
                        .anyMatch(participant -> participant.shardId() == SessionSummaries.ENTRY_ID
                                ? participant.sequence() == SessionSummaries.UNKNOWN_SHARDS
                                : status == Status.DUPLICATE && participant.sequence() == 0);
    }

    /** Returns whether the reply is the result of an earlier write, which needs at least a folded entry. */
    public boolean isDuplicateResult() {
        return status == Status.DUPLICATE && !isError();
    }

    /**
     * Returns the session's new entry for the shard, or {@code NO_SEQUENCE} if the entry must not change. A node's error
     * raises it too, because an error such as {@code WRONGTYPE} reveals the state of a key. A duplicate or an error
     * creates no unfolded entry: its sequence may precede writes that were acknowledged before the request.
     */
    public long computeTokenEntry(long tokenSequence) {
        if (sequence == NO_SEQUENCE || (tokenSequence == NO_SEQUENCE && (status == Status.DUPLICATE || isError()))) {
            return NO_SEQUENCE;
        }
        return Math.max(sequence, tokenSequence);
    }

    /**
     * Returns the exact folded entry that replaces a missing or exact {@code entry} after a reply that cannot unfold it, or
     * {@code NO_SEQUENCE}. An open-ended entry covers the reply already.
     */
    public long computeFoldedEntry(long entry) {
        boolean isReplaced = FoldedSequences.isExact(entry)
                ? status == Status.DUPLICATE || isError()
                : entry == NO_SEQUENCE && isDuplicateResult();
        return isReplaced && sequence != NO_SEQUENCE
                ? FoldedSequences.foldExactly(Math.max(FoldedSequences.unfoldSequence(entry), sequence))
                : NO_SEQUENCE;
    }

    /**
     * Returns whether the session must fold its entries of all other shards. A new entry at {@code committedSequence} may follow a
     * transaction that the reply does not name.
     */
    public boolean dropsOtherEntries(long entry) {
        return mayShowTransaction(entry)
                || (sequence != NO_SEQUENCE
                        && (transactionSequence == OWN_READ_TRANSACTION
                                || (entry == NO_SEQUENCE && isDuplicateResult())));
    }

    /**
     * Returns whether the reply may be the first sight of a transaction for a session with {@code entry}. The other parts have unknown shards
     * and sequences, so the session's entries of all other shards must become open-ended.
     */
    public boolean mayShowTransaction(long entry) {
        // A folded entry still tells which transactions of its own shard the session has accounted for.
        long tokenSequence = FoldedSequences.discardIfFolded(FoldedSequences.unfoldSequence(entry));
        return sequence != NO_SEQUENCE
                && (transactionSequence == OWN_TRANSACTION
                        || (transactionSequence > 0 && tokenSequence < Math.min(sequence, transactionSequence)));
    }

    public CallResult asDuplicate() {
        return new CallResult(
                Status.DUPLICATE, reply, sequence, transactionSequence, shardId, participants, committedSequence);
    }

    public CallResult withReply(byte[] newReply) {
        return new CallResult(
                status, newReply, sequence, transactionSequence, shardId, participants, committedSequence);
    }

    /** Returns this result of a stored transaction, with a {@code summary} for the parts that its participants may not cover. */
    public CallResult withSummary(long summary) {
        List<Participant> allParticipants = new ArrayList<>(participants);
        allParticipants.add(new Participant(SessionSummaries.ENTRY_ID, summary));
        return new CallResult(status, reply, sequence, OWN_TRANSACTION, shardId, allParticipants, committedSequence);
    }

    /** Returns this result of a home as that of its whole transaction. {@code partResults} are those of its reads or votes. */
    public CallResult asTransactionResult(List<CallResult> partResults) {
        return addParts(partResults, false);
    }

    /** The sequences of a read-only transaction's parts are exact, unless one part may show a transaction that another precedes. */
    public CallResult asReadTransactionResult(List<CallResult> partResults) {
        return addParts(
                partResults,
                transactionSequence == 0 && partResults.stream().allMatch(part -> part.transactionSequence == 0));
    }

    private CallResult addParts(List<CallResult> partResults, boolean isExact) {
        Map<Integer, Long> sequencesByShardId = new LinkedHashMap<>();
        partResults.stream()
                .filter(part -> sequence != NO_SEQUENCE && part.shardId != shardId)
                .forEach(part -> sequencesByShardId.merge(
                        part.shardId,
                        isExact ? FoldedSequences.foldExactly(part.sequence) : part.sequence,
                        CallResult::mergeParts));
        List<Participant> otherShards = sequencesByShardId.entrySet().stream()
                .map(entry -> new Participant(entry.getKey(), entry.getValue()))
                .toList();
        long kind = isExact ? OWN_READ_TRANSACTION : OWN_TRANSACTION;
        return new CallResult(status, reply, sequence, kind, shardId, otherShards, committedSequence);
    }

    /** An unfolded sequence of a participant is open-ended. */
    private static long mergeParts(long first, long second) {
        long entry = FoldedSequences.mergeSequences(first, second);
        return FoldedSequences.isExact(first) && FoldedSequences.isExact(entry)
                ? entry
                : Math.min(FoldedSequences.unfoldSequence(first), FoldedSequences.unfoldSequence(second));
    }
}
