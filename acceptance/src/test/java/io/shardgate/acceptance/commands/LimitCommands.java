package io.shardgate.acceptance.commands;

import io.shardgate.protocol.Limits;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Requests that are each within the stated limits and as expensive as possible, and the data that they use. */
final class LimitCommands {
    private static final String LARGEST_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);
    private static final String PAGE_VALUE = "v".repeat(8_000);
    private static final String LONG_NAME = "a".repeat(4_000);
    private static final String BACKTRACKING_PATTERN = "*" + "a".repeat(1_500) + "b";
    private static final String REPLY_ERROR = "-" + Pattern.quote(Limits.REPLY_TOO_LARGE_ERROR);
    private static final String EXAMINATION_ERROR = "-TOOLARGE the data that a (read|write) examines .*";
    private static final String LARGE_REPLY_ID = "largest-reply";
    private static final int STEP_COUNT = Limits.MAX_TXN_STEPS - 2;
    private static final int NAME_COUNT = Limits.MAX_LISTED_FIELDS;

    /**
     * Each of {@code steps} is a command whose arguments are separated by spaces.
     *
     * @param expectedPattern matches the error of a command whose data exceeds a limit, or else the number of the last step's reply
     *     lines and the last of them, without the contents of bulk strings
     */
    record Case(String name, boolean isWrite, String expectedPattern, Supplier<List<String>> steps) {}

    /** A command that cannot be a step of a transaction. {@code expectedPattern} is as in {@link Case}. */
    record SingleCase(String expectedPattern, Supplier<String> command) {}

    private LimitCommands() {}

    static Stream<String> streamSetUpCommands() {
        return Stream.of(
                        Stream.of(
                                "SET {t}largest " + LARGEST_VALUE,
                                "SET {t}m " + "v".repeat(1_000_000),
                                "SET {t}s " + LONG_NAME,
                                "SET {t}" + LONG_NAME + " 1",
                                "HSET {t}small f " + PAGE_VALUE + " " + LONG_NAME + " 1",
                                "HSET {t}long f " + LARGEST_VALUE),
                        IntStream.range(0, 10)
                                .mapToObj(batch -> "HSET {t}many"
                                        + joinArguments(
                                                100_000, index -> (batch * 100_000 + index) + " " + "v".repeat(40))),
                        IntStream.range(0, 100)
                                .mapToObj(batch -> "HSET {t}wide"
                                        + joinArguments(500, index -> (batch * 500 + index) + " " + PAGE_VALUE)))
                .flatMap(commands -> commands);
    }

    static List<Case> listCases() {
        return List.of(
                createRead("MGET of the largest value", "8 [$]8388608", 1, () -> "MGET" + " {t}largest".repeat(7)),
                createRead("MGET of a cached value", "68 [$]1000000", 1, () -> "MGET" + " {t}m".repeat(67)),
                createRead("MGET beyond the reply limit", REPLY_ERROR, 1, () -> "MGET" + " {t}s".repeat(NAME_COUNT)),
                createRead(
                        "EXISTS of absent keys",
                        "1 :0",
                        1,
                        () -> "EXISTS" + joinArguments(NAME_COUNT, index -> "{t}" + index)),
                createRead(
                        "HMGET of all fields",
                        "1000001 [$]40",
                        1,
                        () -> "HMGET {t}many" + joinArguments(NAME_COUNT, String::valueOf)),
                createRead("HMGET of a repeated field", "8001 [$]8000", 1, () -> "HMGET {t}small" + " f".repeat(8_000)),
                createRead("HMGET of the largest value", REPLY_ERROR, 1, () -> "HMGET {t}long" + " f".repeat(1_000)),
                createRead(
                        "HMGET of absent fields",
                        "1000001 ([$]-1|_)",
                        1,
                        () -> "HMGET {t}wide" + joinArguments(NAME_COUNT, index -> "x" + index)),
                createRead("HGETALL", "2000001 [$]40", 1, () -> "HGETALL {t}many"),
                createRead("HKEYS of the most fields", "1000001 [$][1-6]", 1, () -> "HKEYS {t}many"),
                createRead("HKEYS of large values", "50001 [$][1-5]", 1, () -> "HKEYS {t}wide"),
                createRead("HVALS", REPLY_ERROR, 1, () -> "HVALS {t}wide"),
                createRead("HKEYS", EXAMINATION_ERROR, STEP_COUNT, () -> "HKEYS {t}wide"),
                createRead("HSCAN", EXAMINATION_ERROR, STEP_COUNT, () -> "HSCAN {t}wide 0 COUNT 10000 MATCH x"),
                createRead(
                        "HSCAN with backtracking",
                        "3 [*]0",
                        20,
                        () -> "HSCAN {t}small 0 MATCH " + BACKTRACKING_PATTERN),
                createRead(
                        "SCAN with backtracking",
                        "3 [*]0",
                        STEP_COUNT,
                        () -> "SCAN 0 COUNT 100 MATCH {t}" + BACKTRACKING_PATTERN),
                createRead("GET", REPLY_ERROR, STEP_COUNT, () -> "GET {t}m"),
                createRead("HGET", REPLY_ERROR, STEP_COUNT, () -> "HGET {t}small f"),
                createRead("HEXISTS", "1 :1", STEP_COUNT, () -> "HEXISTS {t}long f"),
                createRead("HSTRLEN", EXAMINATION_ERROR, STEP_COUNT, () -> "HSTRLEN {t}long f"),
                new Case(
                        "reads of heads",
                        false,
                        "1 [+]string",
                        () -> cycleSteps("HLEN {t}small", "TYPE {t}s", "KEYVERSION {t}many")),
                new Case(
                        "write with scans",
                        true,
                        "3 [*]0",
                        () -> cycleSteps("SET {t}c 1", "SCAN 0 COUNT 100 MATCH {t}" + BACKTRACKING_PATTERN)),
                new Case(
                        "write with listings",
                        true,
                        EXAMINATION_ERROR,
                        () -> cycleSteps("SET {t}c 1", "HKEYS {t}wide")),
                new Case(
                        "write with the largest reply",
                        true,
                        "34 [$]1000000",
                        () -> List.of("SET {t}c 1", "MGET" + " {t}m".repeat(33))),
                new Case(
                        "write that reads its own value",
                        true,
                        "8001 [$]4000",
                        () -> List.of("SET {t}own " + LONG_NAME, "MGET" + " {t}own".repeat(8_000))),
                new Case(
                        "counters",
                        true,
                        "1 :[0-9]*[02468]",
                        () -> cycleSteps(
                                "INCR {t}n", "DECR {t}n", "INCRBY {t}n 2", "DECRBY {t}n 2", "HINCRBY {t}small n 1")),
                new Case(
                        "conditional writes",
                        true,
                        "1 :50000",
                        () -> cycleSteps("HSETNX {t}small g 1", "HLEN {t}wide", "HDELIFEQ {t}small g 1")),
                createRead("HRANDFIELD of large values", REPLY_ERROR, 1, () -> "HRANDFIELD {t}wide 10000 WITHVALUES"),
                createRead("HRANDFIELD of most fields", "900001 [$][1-6]", 1, () -> "HRANDFIELD {t}many 900000"),
                createRead("HRANDFIELD with repetitions", REPLY_ERROR, 1, () -> "HRANDFIELD {t}long -1000 WITHVALUES"),
                createRead("MEMORY USAGE", "1 :[0-9]{9}", 1, () -> "MEMORY USAGE {t}wide"),
                new Case(
                        "lengths of the largest values",
                        false,
                        EXAMINATION_ERROR,
                        () -> cycleSteps("STRLEN {t}largest", "HSTRLEN {t}long f")),
                new Case(
                        "deadlines",
                        true,
                        "1 [+]OK",
                        () -> cycleSteps(
                                "SETEX {t}e 9999 1",
                                "PSETEX {t}e 9999000 1",
                                "GETEX {t}e EX 9999",
                                "EXPIRE {t}many 9999",
                                "PEXPIRE {t}many 9999000",
                                "EXPIREAT {t}many 9999999999",
                                "PEXPIREAT {t}many 9999999999000",
                                "PERSIST {t}many",
                                "TTL {t}e",
                                "PTTL {t}e",
                                "EXPIRETIME {t}e",
                                "PEXPIRETIME {t}e")),
                new Case(
                        "floats",
                        true,
                        "1 [$][0-9]+",
                        () -> cycleSteps("INCRBYFLOAT {t}f 1e300", "HINCRBYFLOAT {t}small x 1e300")),
                new Case(
                        "comparisons with the largest values",
                        true,
                        EXAMINATION_ERROR,
                        () -> cycleSteps("DELIFEQ {t}largest x", "SETNX {t}largest x", "HDELIFEQ {t}long f x")),
                new Case(
                        "exchanges of a large value",
                        true,
                        "-TOOLARGE .*",
                        () -> cycleSteps("GETEX {t}m", "GETDEL {t}absent", "GETSET {t}c 1")),
                createWrite(
                        "MSET of the most keys",
                        "1 [+]OK",
                        () -> "MSET" + joinArguments(100_000, index -> "{erased}" + index + " 1")),
                createWrite(
                        "MSETNX of the most keys",
                        "1 :0",
                        () -> "MSETNX" + joinArguments(100_000, index -> "{erased}" + index + " 1")),
                createWrite(
                        "MSETEX beyond the write limit",
                        "-TOOLARGE .*",
                        () -> "MSETEX 300000" + joinArguments(300_000, index -> "{t}" + index + " 1") + " EX 9999"),
                createWrite(
                        "UNLINK of the most keys",
                        "1 :(50000|0)",
                        () -> "UNLINK" + joinArguments(50_000, index -> "{erased}" + index)),
                createWrite(
                        "HGETDEL of large values",
                        "-TOOLARGE .*",
                        () -> "HGETDEL {t}wide FIELDS 50000" + joinArguments(50_000, String::valueOf)),
                createWrite("SET with GET", "1 [$]8388608", () -> "SET {t}largest " + LARGEST_VALUE + " GET"),
                createWrite("HMSET of a repeated field", "1 [+]OK", () -> "HMSET {t}many" + " 0 1".repeat(200_000)),
                createWrite(
                        "HSET of the most fields",
                        "1 :0",
                        () -> "HSET {t}many" + joinArguments(200_000, index -> index + " 1")),
                createWrite(
                        "DEL of absent keys",
                        EXAMINATION_ERROR,
                        () -> "DEL" + joinArguments(NAME_COUNT, index -> "{t}" + index)),
                createWrite(
                        "DEL of the most keys", "1 :0", () -> "DEL" + joinArguments(400_000, index -> "{t}" + index)),
                createWrite(
                        "HDEL of large values",
                        "1 :(49000|0)",
                        () -> "HDEL {t}wide" + joinArguments(49_000, String::valueOf)));
    }

    /** They follow {@link #listCases}, whose keys they use. Each gets a new connection. */
    static List<SingleCase> listSingleCases() {
        Stream<SingleCase> arityErrors = Stream.of("DISCARD", "EXEC", "MULTI", "READONLY", "RESET", "TIME", "UNWATCH")
                .map(name -> new SingleCase("-ERR wrong number of arguments .*", () -> name + " " + LARGEST_VALUE));
        Stream<SingleCase> largeArguments = Stream.of(
                        "ACL", "AUTH", "CALL", "CLIENT SETNAME", "FAULT LAG", "HOTTAGS", "SELECT", "SLOWLOG GET")
                .map(name -> new SingleCase("-(ERR|TOOLARGE) .*", () -> name + " " + LARGEST_VALUE));
        Stream<SingleCase> others = Stream.of(
                new SingleCase("1 [$]8388608", () -> "PING " + LARGEST_VALUE),
                new SingleCase("1 [$]8388608", () -> "ECHO " + LARGEST_VALUE),
                new SingleCase("1 [+]OK", () -> "QUIT " + LARGEST_VALUE),
                new SingleCase("[0-9]+ [*]0", () -> "COMMAND INFO" + " SET".repeat(200_000)),
                new SingleCase("13 .*", () -> "CONFIG GET" + " *".repeat(NAME_COUNT)),
                new SingleCase("1 [$][0-9]+", () -> "INFO" + " all".repeat(NAME_COUNT)),
                new SingleCase("15 [*]0", () -> "HELLO 2" + " SETNAME x".repeat(400_000)),
                new SingleCase("4 [*]0", () -> "MULTIPLEX" + " POOLS".repeat(NAME_COUNT)),
                new SingleCase("-TOOLARGE .*", () -> "TOKENMERGE" + " NEW".repeat(NAME_COUNT)),
                new SingleCase("-BADTOKEN .*", () -> "SESSION " + LARGEST_VALUE + " GET {t}m"),
                new SingleCase("1 [+]OK", () -> "WATCH" + joinArguments(30_000, String::valueOf)),
                new SingleCase("1 :5[0-9]{4}", () -> "DBSIZE"),
                new SingleCase("1 :(50000|0)", () -> "ERASETAG erased"),
                new SingleCase("[0-9]+ [$]1000000", () -> "GETREPLY {t} " + LARGE_REPLY_ID),
                new SingleCase("1 :0", () -> "CANCELREQUEST {t} " + LARGE_REPLY_ID),
                new SingleCase(
                        EXAMINATION_ERROR,
                        () -> "TXN"
                                + " 5 REQUIRE {t}long f NE x 4 REQUIREVALUE {t}largest NE x 4 REQUIRELEN {t}many GT 0"
                                        .repeat(STEP_COUNT / 4)
                                + " 3 REQUIREVERSION {t}absent 0 2 GET {t}c"));
        return Stream.of(arityErrors, largeArguments, others)
                .flatMap(cases -> cases)
                .toList();
    }

    static String createLargeReplyWrite() {
        return "SESSION NEW REQID " + LARGE_REPLY_ID + " TXN 3 SET {t}c 1 34 MGET" + " {t}m".repeat(33);
    }

    private static Case createRead(String name, String expectedPattern, int stepCount, Supplier<String> command) {
        return new Case(name, false, expectedPattern, () -> Collections.nCopies(stepCount, command.get()));
    }

    private static Case createWrite(String name, String expectedPattern, Supplier<String> command) {
        return new Case(name, true, expectedPattern, () -> List.of(command.get()));
    }

    private static List<String> cycleSteps(String... steps) {
        return IntStream.range(0, STEP_COUNT)
                .mapToObj(index -> steps[index % steps.length])
                .toList();
    }

    private static String joinArguments(int count, IntFunction<String> argumentFactory) {
        return IntStream.range(0, count).mapToObj(argumentFactory).collect(Collectors.joining(" ", " ", ""));
    }
}
