package io.shardgate.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.ExecutionContext;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomFieldsTest {
    private static final int FIELD_COUNT = 4_000;
    private static final int VALUE_BYTES = 8_000;

    private final InMemoryShard shard = new InMemoryShard();

    @ParameterizedTest
    @ValueSource(ints = {FIELD_COUNT / 2, -FIELD_COUNT})
    void sampleOfNamesRetainsNoValues(int count) {
        String value = "v".repeat(VALUE_BYTES);
        IntStream.range(0, FIELD_COUNT).forEach(index -> shard.runCommand("HSET", "hash", "f" + index, value));

        assertThat(measureRetainedBytes(count)).isLessThan(FIELD_COUNT * VALUE_BYTES / 4);
    }

    /** An object for each field takes at least 16 bytes beside its reference and its name, and makes each garbage collection slow. */
    @Test
    void largeSampleRetainsNoObjectForEachField() {
        int batchCount = 8;
        int batchSize = 50_000;
        for (int batch = 0; batch < batchCount; batch++) {
            shard.runLine(IntStream.range(batch * batchSize, (batch + 1) * batchSize)
                    .mapToObj(index -> index + " 1")
                    .collect(Collectors.joining(" ", "HSET hash ", "")));
        }
        int fieldCount = batchCount * batchSize;

        assertThat(measureRetainedBytes(fieldCount)).isLessThan(28L * fieldCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, -500})
    void sampleHasTheStoredValuesOfAllLengths(int count) {
        List<String> pairs = IntStream.range(0, 60)
                .mapToObj(index -> {
                    String name = "f" + index;
                    String value = (index + ",").repeat(index * index);
                    shard.runCommand("HSET", "hash", name, value);
                    return "$" + name.length() + " " + name + " $" + value.length() + " " + value;
                })
                .map(String::strip)
                .toList();

        String reply = shard.runLine("HRANDFIELD hash " + count + " WITHVALUES");

        assertThat(Stream.of(reply.split(" [*]2 ", -1)).skip(1).map(String::strip))
                .hasSize(Math.abs(count))
                .isSubsetOf(pairs);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, -2})
    void everyOrderedPairIsAboutEquallyLikely(int count) {
        shard.runLine("HSET hash a 1 b 2 c 3");
        byte[][] arguments = InMemoryShard.encodeArguments("HRANDFIELD", "hash", "" + count, "WITHVALUES");
        int pairCount = count > 0 ? 6 : 9;

        Map<String, Long> countsByReply = IntStream.range(0, 300 * pairCount)
                .mapToObj(seed -> shard.engine.executeRead(shard, arguments, new ExecutionContext(0, seed)))
                .collect(Collectors.groupingBy(
                        result -> InMemoryShard.formatReply(result.reply()), Collectors.counting()));

        assertThat(countsByReply).hasSize(pairCount).containsKey("*2 *2 $1 c $1 3 *2 $1 a $1 1");
        assertThat(countsByReply.values()).allMatch(replyCount -> replyCount > 220 && replyCount < 380);
    }

    /** Returns the live heap that a draw of {@code count} fields has added by its last lookup. */
    private long measureRetainedBytes(int count) {
        String command = "HRANDFIELD hash " + count;
        shard.lookupCount = 0;
        assertThat(shard.runLine(command)).startsWith("*" + Math.abs(count) + " ");
        int lastLookupCount = 2 * shard.lookupCount;
        long[] finalBytes = {Long.MAX_VALUE};
        shard.lookupListener = () -> {
            if (shard.lookupCount == lastLookupCount) {
                finalBytes[0] = measureLiveBytes();
            }
        };
        long initialBytes = measureLiveBytes();

        shard.runLine(command);

        return finalBytes[0] - initialBytes;
    }

    private static long measureLiveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
