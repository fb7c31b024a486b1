package io.shardgate.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The work and the memory of commands whose requests are small in comparison. */
class CommandWorkTest {
    private static final String PAGE_VALUE = "v".repeat(8_000);

    private final InMemoryShard shard = new InMemoryShard();

    @Test
    void reportsTheUsageOfRepeatedNamesAndOfPatterns() {
        shard.runLine("SET {t}s " + "v".repeat(4_000));
        shard.runLine("HSET {t}h f " + PAGE_VALUE + " " + "a".repeat(4_000) + " 1");
        for (String command : List.of(
                "MGET" + " {t}s".repeat(2_000),
                "HMGET {t}h" + " f".repeat(1_000),
                "TXN" + (" 5 HSCAN {t}h 0 MATCH *" + "a".repeat(2_000) + "b").repeat(16),
                "TXN 4 HSET {t}own f " + PAGE_VALUE + " 2 EXISTS {t}own".repeat(2_000))) {
            shard.peakUsedBytes = 0;
            shard.runLine(command);
            assertThat(shard.peakUsedBytes).as(command.substring(0, 10)).isGreaterThan(7_000_000);
        }
    }

    @Test
    void limitsTheDataThatTheStepsOfAWriteList() {
        shard.runLine("HSET {t}h" + joinNames(0, 100, " " + PAGE_VALUE));
        for (String step : List.of(" 2 HKEYS {t}h", " 7 HSCAN {t}h 0 COUNT 100 MATCH x")) {
            assertThat(shard.runLine("TXN 2 INCR {t}n" + step.repeat(100)))
                    .startsWith("-TOOLARGE the data that a write examines");
        }
    }

    @Test
    void patternWithManyPartialMatchesExaminesEachNameOnce() {
        shard.runLine("SET {t}" + "a".repeat(4_000) + " 1");

        assertThat(shard.runLine("TXN 2 INCR {t}n" + (" 4 SCAN 0 MATCH {t}*" + "a".repeat(2_000) + "b").repeat(100)))
                .isEqualTo("*2 :1 *101 :1" + " *2 $1 0 *0".repeat(100));
    }

    @Test
    void hmgetReadsEachPageOnceAndRepliesInArgumentOrder() {
        int fieldCount = 20_000;
        IntFunction<String> valueFactory = index -> "%01000d".formatted(index);
        shard.runLine("HSET h"
                + IntStream.range(0, fieldCount)
                        .mapToObj(index -> " " + index + " " + valueFactory.apply(index))
                        .collect(joining()));
        shard.lookupCount = 0;

        String reply = shard.runLine("HMGET h absent 7" + joinNames(0, fieldCount, ""));

        assertThat(shard.lookupCount).isLessThan((int) shard.countRows("@") + 10);
        String expectedValues = IntStream.concat(IntStream.of(7), IntStream.range(0, fieldCount))
                .mapToObj(index -> " $1000 " + valueFactory.apply(index))
                .collect(joining());
        assertThat(reply).hasSameHashCodeAs("*20002 _" + expectedValues);
    }

    @Test
    void hdelDoesNotRetainTheDeletedValues() {
        int fieldCount = 12_000;
        for (int index = 0; index <= fieldCount; index += 500) {
            shard.runLine("HSET h" + joinNames(index, 500, " " + PAGE_VALUE));
        }
        long initialBytes = measureLiveHeapBytes();
        shard.lookupListener = () -> {
            if (shard.lookupCount % 5_000 == 0) {
                assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(32L << 20);
            }
        };

        assertThat(shard.runLine("HDEL h" + joinNames(0, fieldCount, ""))).isEqualTo(":" + fieldCount);
    }

    @Test
    void splitsAPageThatGrowsSeveralfoldAfterOtherSplitsHaveFilledTheEntry() {
        shard.runLine("HSET {t}small" + joinNames(0, 200, " " + "v".repeat(60)));
        for (int index = 0; index < 4_000; index += 500) {
            shard.runLine("HSET {t}wide" + joinNames(index, 500, " " + "v".repeat(7_000)));
        }
        shard.runTxn(
                "HSET {t}wide" + joinNames(4_000, 4_000, " " + "v".repeat(3_000)),
                "HSET {t}small" + joinNames(200, 100_000, " 1"));

        assertThat(shard.runLine("HLEN {t}small")).isEqualTo(":100200");
        assertThat(shard.rows.values().stream()
                        .mapToInt(row -> row.length)
                        .max()
                        .orElseThrow())
                .isLessThan(256 << 10);
    }

    private static long measureLiveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static String joinNames(int firstIndex, int count, String suffix) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> " " + index + suffix)
                .collect(joining());
    }
}
