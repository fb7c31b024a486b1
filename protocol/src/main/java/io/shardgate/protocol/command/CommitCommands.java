package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds and reads the internal commands of two-phase commit, which docs/internals/transactions.md describes. Each starts with a key of its slot
 * and an attempt ID, so that it can be routed with any later shard map.
 */
public final class CommitCommands {
    /** The index of the first step's argument count in a prepare or a decide command. */
    public static final int FIRST_STEP_INDEX = 7;

    /** No intent has this prepare sequence, so resolving with it drops the intent. */
    public static final long ABORT_SEQUENCE = 0;

    /** The reply of a resolve command that has removed the intent of its prepare sequence, or with {@link #ABORT_SEQUENCE} any intent. */
    public static final int RESOLVED = 1;

    /** The reply of a resolve command that has found no such intent. */
    public static final int NO_INTENT = 0;

    /** Replaces {@link #NO_INTENT} if a forced recovery may have lost the intent. */
    public static final int POSSIBLY_LOST = -1;

    private static final String RETRY_PREFIX = "TXNRETRY ";
    private static final byte[] RETRY_REPLY_PREFIX = ("-" + RETRY_PREFIX).getBytes(US_ASCII);

    /**
     * One attempt of a transaction.
     *
     * @param attemptId a UUIDv7
     * @param priority equal for all attempts; the lower one wins a conflict
     * @param timeoutMillis the age from which nodes report the attempt's intents
     */
    public record Attempt(byte[] attemptId, byte[] homeKey, long priority, int timeoutMillis) {}

    private CommitCommands() {}

    /** The reply is an error, or an array with the vote, which is the reply of {@code part}. The write's sequence is the prepare sequence. */
    public static DataCommand createPrepare(Attempt attempt, DataCommand part, boolean hasOtherLocks) {
        return createWithSteps(
                CommandType.TXNPREPARE,
                attempt,
                part,
                part,
                Arguments.formatInteger(hasOtherLocks ? 1 : 0),
                attempt.homeKey(),
                Arguments.formatInteger(attempt.timeoutMillis()));
    }

    /**
     * The reply is the client's, inside an array of one element if this attempt has committed; or a retry error.
     *
     * @param partIndexes for each step of {@code transaction}, the index of its part; that of {@code home} is 0
     * @param votes one for each participant, or none to abort the attempt and only look the request ID up
     */
    public static DataCommand createDecide(
            Attempt attempt,
            DataCommand transaction,
            DataCommand home,
            byte[] partIndexes,
            CommitDecision decision,
            List<byte[]> votes) {
        return createWithSteps(
                CommandType.TXNDECIDE,
                attempt,
                home,
                transaction,
                partIndexes,
                decision.encodeValue(),
                RespValues.joinArray(votes));
    }

    /** The reply is the {@link CommitDecision}, or a null if the attempt can no longer commit. */
    public static DataCommand createQuery(byte[] homeKey, byte[] attemptId) {
        return createCommand(CommandType.TXNQUERY, List.of(homeKey, attemptId));
    }

    /** Applies the attempt's intent if it has {@code prepareSequence}, and otherwise drops it. */
    public static DataCommand createResolve(byte[] key, byte[] attemptId, long prepareSequence) {
        return createCommand(CommandType.TXNRESOLVE, List.of(key, attemptId, Arguments.formatInteger(prepareSequence)));
    }

    /** Like the other method. The receipt keeps {@code decision}. */
    public static DataCommand createResolve(
            byte[] key, byte[] attemptId, long prepareSequence, CommitDecision decision) {
        return createCommand(
                CommandType.TXNRESOLVE,
                List.of(key, attemptId, Arguments.formatInteger(prepareSequence), decision.encodeValue()));
    }

    /** A read, whose reply is a null or a bulk string with the {@link StoredVote}s in the record of {@code requestId}. */
    public static DataCommand createVotesRead(byte[] key, byte[] requestId) {
        return CommandTable.parseRouterCommand(
                new byte[][] {InternalCommands.encodeName(CommandType.TXNVOTES), key, requestId});
    }

    /** Returns the {@link CommitDecision#readerMask} of {@code transaction}. */
    public static int computeReaderMask(DataCommand transaction, byte[] partIndexes) {
        int partMask = 0;
        int writerMask = 0;
        for (int stepIndex = 0; stepIndex < partIndexes.length; stepIndex++) {
            partMask |= 1 << partIndexes[stepIndex];
            writerMask |= transaction.steps().get(stepIndex).isWrite() ? 1 << partIndexes[stepIndex] : 0;
        }
        return partMask & ~writerMask;
    }

    /** Deletes decisions of one shard. {@code keysAndAttemptIds} alternates between a home key and its attempt ID. */
    public static DataCommand createForget(List<byte[]> keysAndAttemptIds) {
        return createCommand(CommandType.TXNFORGET, keysAndAttemptIds);
    }

    /** Returns whether {@code type} only finishes a transaction, so that refusing it would keep keys locked or rows stored. */
    public static boolean isResolution(CommandType type) {
        return type == CommandType.TXNRESOLVE || type == CommandType.TXNQUERY || type == CommandType.TXNFORGET;
    }

    public static boolean isCommitCommand(CommandType type) {
        return hasSteps(type) || isResolution(type);
    }

    public static boolean hasSteps(CommandType type) {
        return type == CommandType.TXNPREPARE || type == CommandType.TXNDECIDE;
    }

    public static byte[] getKey(DataCommand command) {
        return command.arguments()[1];
    }

    public static byte[] getAttemptId(DataCommand command) {
        return command.arguments()[2];
    }

    /** Requires {@link #hasSteps}. */
    public static long getPriority(DataCommand command) {
        return Arguments.parseInteger(command.arguments()[3]);
    }

    /** Returns whether the transaction of {@code command} may hold locks in other slots. */
    public static boolean hasOtherLocks(DataCommand command) {
        return command.type() == CommandType.TXNDECIDE
                || (command.type() == CommandType.TXNPREPARE && Arguments.parseInteger(command.arguments()[4]) != 0);
    }

    public static byte[] getHomeKey(DataCommand prepare) {
        return prepare.arguments()[5];
    }

    public static long getTimeoutMillis(DataCommand prepare) {
        return Arguments.parseInteger(prepare.arguments()[6]);
    }

    public static byte[] getPartIndexes(DataCommand decide) {
        return decide.arguments()[4];
    }

    public static byte[] getEncodedDecision(DataCommand decide) {
        return decide.arguments()[5];
    }

    public static List<byte[]> listVotes(DataCommand decide) {
        return RespValues.splitArray(decide.arguments()[6]);
    }

    public static long getPrepareSequence(DataCommand resolve) {
        return Arguments.parseInteger(resolve.arguments()[3]);
    }

    public static byte @Nullable [] findEncodedDecision(DataCommand resolve) {
        return resolve.arguments().length > 4 ? resolve.arguments()[4] : null;
    }

    /** Returns the {@code TXN} of all steps in the {@code arguments} of a prepare or a decide command. */
    public static DataCommand parseTransaction(byte[][] arguments) {
        byte[][] transaction = Arrays.copyOfRange(arguments, FIRST_STEP_INDEX - 1, arguments.length);
        transaction[0] = InternalCommands.encodeName(CommandType.TXN);
        return CommandTable.parseCommand(transaction);
    }

    /** Returns the {@code TXN} of {@code steps}, which have one slot. */
    public static DataCommand joinSteps(List<DataCommand> steps) {
        List<byte[]> arguments = new ArrayList<>();
        arguments.add(InternalCommands.encodeName(CommandType.TXN));
        boolean isWrite = false;
        for (DataCommand step : steps) {
            InternalCommands.addStep(arguments, step.arguments());
            isWrite |= step.isWrite();
        }
        return new DataCommand(
                CommandType.TXN, arguments.toArray(new byte[0][]), steps.get(0).slot(), isWrite, steps);
    }

    /** Returns the reply to an attempt that will never commit. The next attempt's ID needs at least {@code minTimeMillis}, which is 0 after a conflict. */
    public static byte[] encodeRetryError(long minTimeMillis) {
        return RespWriter.encodeError(RETRY_PREFIX + minTimeMillis);
    }

    public static boolean isRetryError(byte[] reply) {
        return RespValues.hasPrefix(reply, RETRY_REPLY_PREFIX);
    }

    public static long getMinTimeMillis(byte[] retryError) {
        return RespValues.readInteger(retryError, RETRY_REPLY_PREFIX.length - 1);
    }

    /** Returns a prepare or a decide command, whose steps are those that its own slot executes. */
    static DataCommand parseWithSteps(CommandType type, byte[][] arguments) {
        List<DataCommand> steps = parseTransaction(arguments).steps();
        if (type == CommandType.TXNDECIDE) {
            byte[] partIndexes = arguments[4];
            if (partIndexes.length != steps.size()) {
                throw new CommandException(
                        "ERR TXNDECIDE has " + partIndexes.length + " part indexes for " + steps.size() + " steps");
            }
            List<DataCommand> homeSteps = new ArrayList<>();
            for (int index = 0; index < partIndexes.length; index++) {
                if (partIndexes[index] == 0) {
                    homeSteps.add(steps.get(index));
                }
            }
            steps = homeSteps;
        }
        return new DataCommand(type, arguments, Slots.computeSlot(arguments[1]), true, steps);
    }

    private static DataCommand createWithSteps(
            CommandType type, Attempt attempt, DataCommand part, DataCommand transaction, byte[]... options) {
        int stepArgumentCount = transaction.arguments().length - 1;
        byte[][] arguments = new byte[FIRST_STEP_INDEX + stepArgumentCount][];
        arguments[0] = InternalCommands.encodeName(type);
        arguments[1] = requireNonNull(part.findFirstKey());
        arguments[2] = attempt.attemptId();
        arguments[3] = Arguments.formatInteger(attempt.priority());
        System.arraycopy(options, 0, arguments, 4, options.length);
        System.arraycopy(transaction.arguments(), 1, arguments, FIRST_STEP_INDEX, stepArgumentCount);
        return new DataCommand(type, arguments, part.slot(), true, part.steps());
    }

    private static DataCommand createCommand(CommandType type, List<byte[]> operands) {
        byte[][] arguments = new byte[1 + operands.size()][];
        Arrays.setAll(arguments, index -> index == 0 ? InternalCommands.encodeName(type) : operands.get(index - 1));
        return new DataCommand(type, arguments, Slots.computeSlot(arguments[1]), true, List.of());
    }
}
