package io.shardgate.client;

import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.command.GuardOperator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@code TXN}: guards and commands on up to 16 slots that run in order, all or nothing. The first key is the scope of the request ID,
 * and its slot is never locked, so put the busiest key first. Not thread-safe.
 */
public final class Transaction {
    private final List<byte[]> arguments = new ArrayList<>(List.of(Commands.encodeArguments("TXN")));

    /** The command of each step; null for a guard. */
    private final List<@Nullable Command<?>> steps = new ArrayList<>();

    /** A comparison of integers reads a missing field as 0. */
    public enum Comparison {
        EQ,
        NE,
        LT,
        LE,
        GT,
        GE
    }

    /** {@code EQ} and {@code NE} compare bytes, and a missing field equals nothing. The others compare integers. */
    public Transaction requireField(String key, String field, Comparison comparison, String value) {
        return addGuard("REQUIRE", key, field, comparison.name(), value);
    }

    /** Compares integers. A field that is not an integer aborts the transaction. */
    public Transaction requireField(String key, String field, Comparison comparison, long value) {
        String operator = switch (comparison) {
            case EQ -> GuardOperator.INTEQ.name();
            case NE -> GuardOperator.INTNE.name();
            default -> comparison.name();
        };
        return addGuard("REQUIRE", key, field, operator, Long.toString(value));
    }

    public Transaction requireFieldExists(String key, String field) {
        return addGuard("REQUIRE", key, field, "EXISTS");
    }

    public Transaction requireFieldMissing(String key, String field) {
        return addGuard("REQUIRE", key, field, "MISSING");
    }

    /** Compares the number of fields of a hash. An absent key has 0. */
    public Transaction requireFieldCount(String key, Comparison comparison, long count) {
        return addGuard("REQUIRELEN", key, comparison.name(), Long.toString(count));
    }

    /** Compares a string by {@code EQ} or {@code NE}. An absent key equals nothing. */
    public Transaction requireValue(String key, Comparison comparison, String value) {
        return addGuard("REQUIREVALUE", key, comparison.name(), value);
    }

    /** Requires the value of {@link Commands#getKeyVersion}. */
    public Transaction requireVersion(String key, long version) {
        return addGuard("REQUIREVERSION", key, Long.toString(version));
    }

    /** Adds a step, whose result {@link TransactionResult#getResult} finds by the same {@code command} object. */
    public Transaction addCommand(Command<?> command) {
        if (command.requestId != null || command.isFresh) {
            throw new IllegalArgumentException("step index=" + steps.size()
                    + " has a request ID or is a fresh read; set those on the result of buildCommand()");
        }
        return addStep(command.arguments, command);
    }

    /** Returns the transaction as one command; throws {@link IllegalArgumentException} if a router would refuse it. */
    public Command<TransactionResult> buildCommand() {
        List<@Nullable Command<?>> builtSteps = new ArrayList<>(steps);
        return Command.wrapArguments(arguments.toArray(byte[][]::new), reply -> decodeResult(builtSteps, reply));
    }

    private Transaction addGuard(String... guardArguments) {
        return addStep(Commands.encodeArguments(guardArguments), null);
    }

    private Transaction addStep(byte[][] stepArguments, @Nullable Command<?> command) {
        arguments.addAll(List.of(Commands.encodeArguments(Integer.toString(stepArguments.length))));
        arguments.addAll(List.of(stepArguments));
        steps.add(command);
        return this;
    }

    private static TransactionResult decodeResult(List<@Nullable Command<?>> steps, RespReplyParser reply) {
        List<@Nullable Object> results = new ArrayList<>();
        reply.readElementCount();
        if (reply.readInteger() == 0) {
            return new TransactionResult((int) reply.readInteger(), steps, results);
        }
        reply.readElementCount();
        for (Command<?> step : steps) {
            results.add(step == null ? reply.readValue() : reply.decodeValue(step.decoder::decodeReply));
        }
        return new TransactionResult(-1, steps, results);
    }
}
