package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.Slots;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommandTableTest {
    @ParameterizedTest
    @EnumSource(CommandType.class)
    void findsExactlyTheClientCommands(CommandType type) {
        assertThat(CommandTable.findClientCommand(type.getLowerCaseName().getBytes(ISO_8859_1)))
                .isEqualTo(type.isClientCommand() ? type : null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            FLUSHALL now | ERR unknown command 'FLUSHALL', with args beginning with: 'now'
            SHARDEXEC 2 GET k | ERR unknown command 'SHARDEXEC'
            SHARDWATCH k | ERR unknown command 'SHARDWATCH'
            SHARDSCAN 1 0 | ERR unknown command 'SHARDSCAN'
            REQUIRE k f EXISTS | ERR unknown command 'REQUIRE'
            HSET k f v g | ERR wrong number of arguments for 'hset' command
            SET k v NX XX | ERR syntax error
            SET k v EX 10 KEEPTTL | ERR syntax error
            SET k v EX 0 | ERR invalid expire time in 'set' command
            SCAN 18446744073709551616 | ERR invalid cursor
            SCAN 0 COUNT 0 | ERR syntax error
            DEL a b | CROSSSLOT
            TXN 2 GET a 4 SCAN 0 MATCH {b}* | CROSSSLOT
            TXN 3 MGET a b | CROSSSLOT
            TXN 2 SCAN 0 | CROSSSLOT
            TXN 2 GET k 3 GET k | ERR TXN step 1: argument count '3'
            TXN x GET k | ERR TXN step 0: argument count 'x'
            TXN 2 SHARDWATCH k | ERR TXN step 0: 'SHARDWATCH' is not a data command
            TXN 3 WATCHED k 1 | ERR TXN step 0: 'WATCHED' is not a data command
            TXN 4 TXN 2 GET k | ERR TXN step 0: 'TXN' is not a data command
            TXN 5 REQUIRE k f GE x | ERR TXN step 0: value is not an integer
            TXN 4 REQUIRE k f GE | ERR TXN step 0: REQUIRE GE takes one value, not 0
            TXN 5 REQUIRE k f ABOVE 1 | ERR TXN step 0: REQUIRE operator 'ABOVE'
            """)
    void refusesCommand(String commandLine, String errorStart) {
        assertRefused(commandLine, errorStart);
    }

    @Test
    void namesTheExceededLimit() {
        String name = "n".repeat(Limits.MAX_NAME_BYTES);
        String value = "v".repeat(Limits.MAX_VALUE_BYTES);
        assertThat(parseLine("HSET " + name + " " + name + " " + value).isWrite())
                .isTrue();
        assertRefused("MGET k " + name + "n", "TOOLARGE key of 4097 bytes exceeds the limit of 4096 bytes");
        assertRefused("HSET k f v " + name + "n v", "TOOLARGE field name of 4097 bytes");
        assertRefused("TXN 4 REQUIRE k " + name + "n EXISTS", "TOOLARGE field name of 4097 bytes");
        assertRefused("SET k " + value + "v", "TOOLARGE value of 8388609 bytes");
        assertThat(parseLine("TXN" + " 2 GET k".repeat(10_000)).steps()).hasSize(10_000);
        assertRefused("TXN" + " 2 GET k".repeat(10_001), "TOOLARGE transaction exceeds the limit of 10000 steps");
    }

    @Test
    void txnIsAWriteOnlyWithAWriteStep() {
        assertThat(parseLine("TXN 4 REQUIRE {p}a f EXISTS 2 GET {p}b").isWrite())
                .isFalse();
        DataCommand write = parseLine("TXN 4 REQUIRE {p}a f EXISTS 3 DEL {p}b {p}c");
        assertThat(write.isWrite()).isTrue();
        assertThat(write.slot()).isEqualTo(Slots.computeSlot(new byte[] {'p'}));
        assertThat(write.getKeys()).containsExactly(encodeLine("{p}a {p}b {p}c"));
    }

    @ParameterizedTest
    @CsvSource({"{p1}:*, p1", "a{p1}?, p1", "exact, exact", "{p*}:a,", "*{p1},", "{}{p1}*,", "\\{p1}*,", "p1*,"})
    void scanPatternFixesSlotOnlyIfEveryMatchHasIt(String pattern, String hashTag) {
        assertThat(parseLine("SCAN 0 MATCH " + pattern).slot())
                .isEqualTo(hashTag == null ? DataCommand.MULTIPLE_SLOTS : Slots.computeSlot(encodeLine(hashTag)[0]));
    }

    @Test
    void execRefusesWatchInAnotherSlot() {
        List<InternalCommands.Watch> watches = List.of(new InternalCommands.Watch(new byte[] {'a'}, 1));
        assertThatThrownBy(() -> InternalCommands.createExec(watches, List.of(parseLine("GET b"))))
                .hasMessage(CommandTable.CROSS_SLOT_ERROR);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -1, 10, Long.MIN_VALUE, Long.MAX_VALUE})
    void parsesCanonicalInteger(long value) {
        assertThat(Arguments.parseInteger(Arguments.formatInteger(value))).isEqualTo(value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-", "-0", "+1", "01", "1 ", "1.0", "9223372036854775808", "-9223372036854775809"})
    void refusesOtherInteger(String text) {
        assertThatThrownBy(() -> Arguments.parseInteger(text.getBytes(ISO_8859_1)))
                .hasMessage(Arguments.NOT_INTEGER_ERROR);
    }

    private static void assertRefused(String commandLine, String errorStart) {
        assertThatThrownBy(() -> parseLine(commandLine))
                .isInstanceOf(CommandException.class)
                .hasMessageStartingWith(errorStart);
    }

    private static DataCommand parseLine(String commandLine) {
        return CommandTable.parseCommand(encodeLine(commandLine));
    }

    private static byte[][] encodeLine(String commandLine) {
        return Arrays.stream(commandLine.split(" "))
                .map(word -> word.getBytes(ISO_8859_1))
                .toArray(byte[][]::new);
    }
}
