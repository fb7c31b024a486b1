package io.shardgate.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeHashMemoryUsageTest {
    /** Its encoding has the same length as that of the limit. */
    private static final int STORED_FIELD_COUNT = 1 << 16;

    private final InMemoryShard shard = new InMemoryShard();

    /** Writing a million fields takes over 10 s, so the test raises only the count in the hash's head. */
    @Test
    void memoryUsageMeasuresAHashThatIsTooLargeForOneReply() {
        Stream<String> pairs =
                IntStream.range(0, STORED_FIELD_COUNT).boxed().flatMap(index -> Stream.of(index.toString(), "1"));
        shard.runCommand(Stream.concat(Stream.of("HSET", "h"), pairs).toArray(String[]::new));
        long fieldCount = Limits.MAX_LISTED_FIELDS + 1;
        shard.rows.replaceAll((key, row) -> key[0] == RowTables.HEADS
                ? new String(row, ISO_8859_1)
                        .replace(encodeNumber(STORED_FIELD_COUNT), encodeNumber(fieldCount))
                        .getBytes(ISO_8859_1)
                : row);
        assertThat(shard.runLine("HLEN h")).isEqualTo(":" + fieldCount);

        String reply = shard.runLine("MEMORY USAGE h");

        assertThat(reply).startsWith(":");
        assertThat(Long.parseLong(reply.substring(1))).isGreaterThan(STORED_FIELD_COUNT);
    }

    private static String encodeNumber(long number) {
        ByteBuffer output = ByteBuffer.allocate(RowNumbers.getEncodedLength(number));
        RowNumbers.writeNumber(output, number);
        return new String(output.array(), ISO_8859_1);
    }
}
