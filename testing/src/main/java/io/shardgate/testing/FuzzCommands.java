package io.shardgate.testing;

import java.util.List;

/** Client commands with a few wrong arguments. Their keys have the hash tags {@code a} and {@code b}. */
public final class FuzzCommands {
    /** One valid form of the commands that a storage node executes. */
    public static final List<String> DATA_COMMANDS = """
            SET {b}s 1 PX 100000 NX GET
            SET {b}s 2 IFEQ 1 KEEPTTL
            SETEX {b}s 100 1.5
            PSETEX {b}s 100000 1
            GETEX {b}s EXAT 1900000000
            GETEX {b}s PERSIST
            EXPIRE {b}h 100 GT
            PEXPIREAT {b}s 1900000000000 XX
            EXPIRETIME {b}s
            PTTL {b}h
            PERSIST {b}h
            MSET {b}s 1 {b}t 2
            MSETNX {b}s 1 {b}t 2
            MSETEX 2 {b}s 1 {b}t 2 XX EX 100
            MGET {a}s {b}s
            GETSET {b}s 1
            GETDEL {b}s
            DELIFEQ {b}s 1
            STRLEN {b}s
            INCRBYFLOAT {b}s 1.5e3
            HSET {b}h f 1 g 2
            HINCRBYFLOAT {b}h f 0.1
            HGETDEL {b}h FIELDS 2 f g
            HRANDFIELD {b}h -3 WITHVALUES
            HSTRLEN {b}h f
            HSCAN {b}h 0 MATCH * COUNT 1 NOVALUES
            SCAN 0 MATCH {b}* COUNT 1 TYPE hash
            UNLINK {b}s {b}h
            MEMORY USAGE {b}h SAMPLES 1
            DBSIZE
            ERASETAG b
            GETREPLY {b}s id
            CANCELREQUEST {b}s id
            TXN 4 REQUIRELEN {b}h GE 1 4 REQUIREVALUE {b}s NE 1 3 PEXPIRE {b}h 1
            TXN 3 SET {a}s 1 4 HSET {b}h f 1
            """.lines().toList();

    private static final List<String> INSERTIONS =
            List.of((" 0 1 -1 2 3 007 +1 2147483648 -2147483649 9223372036854775 9223372036854775807"
                            + " -9223372036854775808 18446744073709551616 1e308 1e-4950 1e99999999999 inf nan 0x10 . {b}s {b}h {a}s {} { {@pool:b} f"
                            + " id \r\n \377 * [ EX PX EXAT PXAT NX XX GT LT GET IFEQ KEEPTTL PERSIST FIELDS COUNT MATCH EQ ID NAME NEW REQID TXN")
                    .split(" ", -1));

    private FuzzCommands() {}

    public static List<String> createCommand(FuzzInputs inputs, List<String> validCommands) {
        return inputs.mutateTokens(List.of(inputs.chooseElement(validCommands).split(" ", -1)), INSERTIONS);
    }
}
