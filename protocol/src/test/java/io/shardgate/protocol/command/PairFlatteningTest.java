package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the replies, a semicolon ends a line, and S is a string that looks like the header of a pair. */
class PairFlatteningTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            HRANDFIELD h 2 WITHVALUES | *0; | *0;
            HRANDFIELD h 2 WITHVALUES | -WRONGTYPE; | -WRONGTYPE;
            HRANDFIELD h 2 | *2;SS | *2;SS
            HRANDFIELD h 5 WITHVALUES | *5;*2;SS*2;SS*2;SS*2;SS*2;SS | *10;SSSSSSSSSS
            TXN 3 HMGET h f 4 HRANDFIELD h 1 WITHVALUES 2 GET h | *2;:1;*3;*1;_;*1;*2;SSS | *2;:1;*3;*1;_;*2;SSS
            TXN 4 HRANDFIELD h 1 WITHVALUES 4 HRANDFIELD h 1 WITHVALUES | *2;:1;*2;*1;*2;SS*1;*2;SS | *2;:1;*2;*2;SS*2;SS
            TXN 4 HRANDFIELD h 1 WITHVALUES | *2;:0;:0; | *2;:0;:0;
            """)
    void flattensOnlyThePairsOfRandomFields(String command, String reply, String expectedReply) {
        assertThat(RandomFieldOptions.flattenPairs(parseCommand(command), encodeReply(reply)))
                .isEqualTo(encodeReply(expectedReply));
    }

    /** A router's credit covers one copy of a reply. */
    @Test
    void allocatesOnlyItsResultForATransactionInsideExec() {
        DataCommand exec = InternalCommands.createExec(
                List.of(new InternalCommands.Watch(new byte[] {'h'}, 1)),
                List.of(parseCommand("TXN 4 HRANDFIELD h -100000 WITHVALUES"), parseCommand("GET h")));
        byte[] reply = encodeReply("*2;*2;:1;*1;*100000;" + "*2;SS".repeat(100_000) + "_;");
        // The first call links the code.
        assertThat(RandomFieldOptions.flattenPairs(exec, reply))
                .isEqualTo(encodeReply("*2;*2;:1;*1;*200000;" + "SS".repeat(100_000) + "_;"));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        byte[] flattened = RandomFieldOptions.flattenPairs(exec, reply);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(flattened.length + 100_000L);
    }

    private static DataCommand parseCommand(String command) {
        return CommandTable.parseCommand(Stream.of(command.split(" ", -1))
                .map(word -> word.getBytes(US_ASCII))
                .toArray(byte[][]::new));
    }

    private static byte[] encodeReply(String pattern) {
        return pattern.replace("S", "$4;*2;;").replace(";", "\r\n").getBytes(US_ASCII);
    }
}
