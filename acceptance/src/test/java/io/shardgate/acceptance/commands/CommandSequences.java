package io.shardgate.acceptance.commands;

import static net.jqwik.api.Arbitraries.frequencyOf;
import static net.jqwik.api.Arbitraries.just;
import static net.jqwik.api.Arbitraries.oneOf;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Tuple;

/** Generates sequences of the Redis commands that Shardgate supports, valid and invalid, on two connections. */
final class CommandSequences {
    /** Stands in key names for text that is unique to one run. */
    static final String NAMESPACE = "<namespace>";

    private static final String TAG = "{" + NAMESPACE + "}";

    record Step(int connectionIndex, List<String> arguments) {}

    private final Arbitrary<String> taggedKeys = Arbitraries.of(TAG + "a", TAG + "b", TAG + "\r\n\u00ff");
    private final Arbitrary<String> fields = Arbitraries.of("gold", "f1", "f2", "f33", "", "a*", "]", "\0\u00ff");
    private final Arbitrary<String> numbers = frequencyOf(
            Tuple.of(4, Arbitraries.of("0", "1", "-1", "100")),
            Tuple.of(1, Arbitraries.of("9223372036854775807", "-9223372036854775808", "9223372036854775808")),
            Tuple.of(1, Arbitraries.of("", "01", "+1", "-0", " 1", "1.5")));
    private final Arbitrary<String> values = frequencyOf(
            Tuple.of(5, numbers),
            Tuple.of(3, Arbitraries.of("text", "$3\r\n", "x".repeat(100))),
            Tuple.of(1, Arbitraries.of("y".repeat(1_500), "z".repeat(5_000), "w".repeat(17_000))));
    private final Arbitrary<String> patterns = oneOf(
            Arbitraries.of("*", "f?", "f[1-3]*", "*[^0-9]", "a\\*"),
            Arbitraries.strings().withChars("f13a*?[]^-\\").ofMaxLength(6));

    /** Each is in the past or far away, as a duration and as a Unix time in either unit. */
    private final Arbitrary<String> times =
            Arbitraries.of("0", "-1", "x", "500000000", "4000000000000", "9000000000000", "9223372036854775807");

    private final Arbitrary<String> floats = Arbitraries.of(
            "1", "0.1", "-0.3", "1000.1", "3e10", "-1e-20", "123456789.123456789", "inf", "nan", "1e9999", "", " 1");
    private final boolean hasExtendedCommands;

    /** With {@code hasExtendedCommands}, half of the data commands are from {@link #generateExtendedCommands}. */
    CommandSequences(boolean hasExtendedCommands) {
        this.hasExtendedCommands = hasExtendedCommands;
    }

    /** {@code connectionIndexes} chooses the connection of each command outside a transaction. */
    Arbitrary<List<Step>> generateSequences(Arbitrary<Integer> connectionIndexes) {
        Arbitrary<String> anyKeys =
                frequencyOf(Tuple.of(4, taggedKeys), Tuple.of(1, Arbitraries.of(NAMESPACE + "x", NAMESPACE + "y")));
        Arbitrary<List<String>> commands = frequencyOf(
                Tuple.of(20, generateDataCommands(anyKeys)),
                Tuple.of(2, generateScans(anyKeys)),
                Tuple.of(1, generateRefusedCommands()));
        Arbitrary<List<Step>> singleSteps = Combinators.combine(connectionIndexes, commands)
                .as((index, command) -> List.of(new Step(index, command)));
        return frequencyOf(Tuple.of(6, singleSteps), Tuple.of(1, generateTransactions()))
                .list()
                .ofMinSize(1)
                .ofMaxSize(60)
                .map(CommandSequences::concatenateLists);
    }

    private Arbitrary<List<String>> generateDataCommands(Arbitrary<String> keys) {
        return hasExtendedCommands
                ? oneOf(generateBasicCommands(keys), generateExtendedCommands(keys))
                : generateBasicCommands(keys);
    }

    /** Generates the commands on deadlines, floats, random fields and several strings, and the combined reads and writes. */
    private Arbitrary<List<String>> generateExtendedCommands(Arbitrary<String> keys) {
        Arbitrary<List<String>> key = keys.map(List::of);
        Arbitrary<List<String>> field = fields.map(List::of);
        Arbitrary<List<String>> value = values.map(List::of);
        Arbitrary<List<String>> time = times.map(List::of);
        Arbitrary<List<String>> pair = joinParts(taggedKeys.map(List::of), value);
        Arbitrary<List<String>> options = oneOf(
                        chooseWord("NX", "XX", "GET", "KEEPTTL", "PERSIST", "EX"),
                        joinParts(chooseWord("EX", "px", "EXAT", "PXAT"), time),
                        joinParts(chooseWord("IFEQ"), value))
                .list()
                .ofMaxSize(2)
                .map(CommandSequences::concatenateLists);
        return oneOf(List.of(
                joinParts(chooseWord("SET"), key, value, options),
                joinParts(chooseWord("SETEX", "PSETEX"), key, time, value),
                joinParts(chooseWord("GETEX"), key, options),
                joinParts(
                        chooseWord("EXPIRE", "PEXPIRE"),
                        key,
                        time,
                        Arbitraries.of("NX", "XX", "BAD").list().ofMaxSize(2)),
                joinParts(
                        chooseWord("EXPIREAT", "PEXPIREAT"),
                        key,
                        time,
                        Arbitraries.of("NX", "xx", "GT", "LT").list().ofMaxSize(2)),
                joinParts(chooseWord("TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"), key),
                joinParts(chooseWord("PERSIST", "GETDEL", "STRLEN"), key),
                joinParts(chooseWord("SETNX", "GETSET", "DELIFEQ"), key, value),
                joinParts(chooseWord("MSET", "MSETNX"), pair, oneOf(pair, value)),
                joinParts(chooseWord("MSETEX"), chooseWord("2"), pair, pair, options),
                joinParts(chooseWord("UNLINK"), taggedKeys.list().ofMinSize(1).ofMaxSize(2)),
                joinParts(chooseWord("HSTRLEN"), key, field),
                joinParts(
                        chooseWord("HGETDEL"),
                        key,
                        chooseWord("FIELDS"),
                        chooseWord("1", "2", "x"),
                        fields.list().ofMinSize(1).ofMaxSize(2)),
                joinParts(
                        chooseWord("HRANDFIELD"),
                        key,
                        chooseWord("0", "1000", "x"),
                        Arbitraries.of("WITHVALUES").list().ofMaxSize(2)),
                joinParts(chooseWord("INCRBYFLOAT"), key, floats.map(List::of)),
                joinParts(chooseWord("HINCRBYFLOAT"), key, field, floats.map(List::of))));
    }

    private Arbitrary<List<String>> generateBasicCommands(Arbitrary<String> keys) {
        Arbitrary<List<String>> key = keys.map(List::of);
        Arbitrary<List<String>> field = fields.map(List::of);
        Arbitrary<List<String>> value = values.map(List::of);
        Arbitrary<List<String>> number = numbers.map(List::of);
        Arbitrary<List<String>> pairs = frequencyOf(
                Tuple.of(
                        8,
                        joinParts(field, value)
                                .list()
                                .ofMinSize(1)
                                .ofMaxSize(3)
                                .map(CommandSequences::concatenateLists)),
                Tuple.of(1, joinParts(field, value, field)),
                Tuple.of(1, Arbitraries.of(20, 70).map(CommandSequences::createPairs)));
        return frequencyOf(
                Tuple.of(8, joinParts(chooseWord("HSET", "hset", "HMSET"), key, pairs)),
                Tuple.of(1, joinParts(chooseWord("HSETNX"), key, field, value)),
                Tuple.of(3, joinParts(chooseWord("HINCRBY"), key, field, number)),
                Tuple.of(2, joinParts(chooseWord("HGET", "HEXISTS"), key, field)),
                Tuple.of(
                        4,
                        joinParts(
                                chooseWord("HMGET", "HDEL"),
                                key,
                                fields.list().ofMinSize(1).ofMaxSize(5))),
                Tuple.of(5, joinParts(chooseWord("HGETALL", "HKEYS", "HVALS", "HLEN", "GET", "TYPE"), key)),
                Tuple.of(
                        3,
                        joinParts(
                                chooseWord("SET"),
                                key,
                                value,
                                Arbitraries.of("NX", "xx", "GET", "BAD").list().ofMaxSize(2))),
                Tuple.of(1, joinParts(chooseWord("INCR", "DECR"), key)),
                Tuple.of(2, joinParts(chooseWord("INCRBY", "DECRBY"), key, number)),
                Tuple.of(
                        2,
                        joinParts(
                                chooseWord("MGET", "EXISTS"),
                                keys.list().ofMinSize(1).ofMaxSize(4))),
                Tuple.of(
                        2,
                        joinParts(
                                chooseWord("DEL"),
                                taggedKeys.list().ofMinSize(1).ofMaxSize(3))));
    }

    private Arbitrary<List<String>> generateScans(Arbitrary<String> keys) {
        Arbitrary<List<String>> fieldOptions = frequencyOf(
                Tuple.of(5, patterns.map(pattern -> List.of("MATCH", pattern))),
                Tuple.of(3, Arbitraries.of(List.of("COUNT", "3"), List.of("count", "1000"), List.of("NOVALUES"))),
                Tuple.of(
                        1,
                        Arbitraries.of(
                                List.of("COUNT", "0"),
                                List.of("COUNT", "x"),
                                List.of("BAD"),
                                List.of("TYPE", "hash"))));
        Arbitrary<List<String>> keyOptions = Arbitraries.of(
                List.of(),
                List.of("TYPE", "hash"),
                List.of("TYPE", "STRING"),
                List.of("TYPE", "list"),
                List.of("TYPE", "bad"),
                List.of("NOVALUES"));
        Arbitrary<List<String>> keyPatterns = Arbitraries.of(
                List.of("MATCH", TAG + "*", "COUNT", "1"),
                List.of("MATCH", TAG + "a"),
                List.of("MATCH", "*" + NAMESPACE + "*", "COUNT", "10000"));
        return oneOf(
                joinParts(
                        chooseWord("HSCAN"),
                        keys.map(List::of),
                        chooseWord("0"),
                        fieldOptions.list().ofMaxSize(3).map(CommandSequences::concatenateLists)),
                joinParts(just(List.of("SCAN", "0")), keyPatterns, keyOptions));
    }

    private static Arbitrary<List<String>> generateRefusedCommands() {
        return oneOf(
                chooseWord(
                        ("HSET HSETNX HMSET HGET HMGET HGETALL HDEL HINCRBY HEXISTS HLEN HKEYS HVALS HSCAN GET SET MGET INCR"
                                        + " INCRBY DECR DECRBY DEL EXISTS TYPE SCAN WATCH EXEC DISCARD")
                                .split(" ")),
                Arbitraries.of(
                        List.of("SHARDWATCH", "k"),
                        List.of("GET", "k", "extra"),
                        List.of("SCAN", "-1"),
                        List.of("HSCAN", "k", "x")));
    }

    /** Connection 0 runs the transaction, and connection 1 may change the watched keys first. */
    private Arbitrary<List<Step>> generateTransactions() {
        Arbitrary<List<String>> commands = generateDataCommands(taggedKeys);
        Arbitrary<List<String>> watches =
                joinParts(chooseWord("WATCH"), taggedKeys.list().ofMinSize(1).ofMaxSize(2));
        Arbitrary<List<String>> queuedCommands = frequencyOf(
                Tuple.of(30, commands),
                Tuple.of(2, Arbitraries.of(List.of("PING"), List.of("ECHO", "text"), List.of("UNWATCH"))),
                Tuple.of(1, Arbitraries.of(List.of("GET"), List.of("SHARDEXEC", "2", "GET", "k"))));
        return joinParts(
                assignConnection(0, watches.list().ofMaxSize(2)),
                assignConnection(1, commands.list().ofMaxSize(3)),
                assignConnection(
                        0,
                        frequencyOf(Tuple.of(3, commands), Tuple.of(1, chooseWord("UNWATCH")))
                                .list()
                                .ofMaxSize(1)),
                assignConnection(0, just(List.of(List.of("MULTI")))),
                assignConnection(0, queuedCommands.list().ofMaxSize(6)),
                assignConnection(
                        0,
                        frequencyOf(Tuple.of(9, chooseWord("EXEC")), Tuple.of(1, chooseWord("DISCARD")))
                                .map(List::of)));
    }

    private static Arbitrary<List<Step>> assignConnection(int connectionIndex, Arbitrary<List<List<String>>> commands) {
        return commands.map(list ->
                list.stream().map(command -> new Step(connectionIndex, command)).toList());
    }

    private static List<String> createPairs(int fieldCount) {
        return IntStream.range(0, fieldCount)
                .boxed()
                .flatMap(index -> Stream.of("f" + index, "7"))
                .toList();
    }

    private static Arbitrary<List<String>> chooseWord(String... words) {
        return Arbitraries.of(words).map(List::of);
    }

    @SafeVarargs
    private static <T> Arbitrary<List<T>> joinParts(Arbitrary<List<T>>... parts) {
        return Combinators.combine(List.of(parts)).as(CommandSequences::concatenateLists);
    }

    private static <T> List<T> concatenateLists(List<List<T>> lists) {
        List<T> result = new ArrayList<>();
        lists.forEach(result::addAll);
        return result;
    }
}
