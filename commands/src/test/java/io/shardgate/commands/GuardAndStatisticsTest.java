package io.shardgate.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.commands.keyspace.ExecutionContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers the commands whose replies cannot be compared with Valkey's. */
class GuardAndStatisticsTest {
    private final InMemoryShard shard = new InMemoryShard();

    @ParameterizedTest
    @CsvSource({
        "REQUIRELEN {t}h LT 3, *2 :1",
        "REQUIRELEN {t}h LT 2, *2 :0 :2",
        "REQUIRELEN {t}h eq 2, *2 :1",
        "REQUIRELEN {t}none EQ 0, *2 :1",
        "REQUIRELEN {t}s GE 0, -TXNABORT 2 WRONGTYPE",
        "REQUIREVALUE {t}s EQ v, *2 :1",
        "REQUIREVALUE {t}s NE v, *2 :0 :2",
        "REQUIREVALUE {t}none EQ v, *2 :0 :2",
        "REQUIREVALUE {t}none NE v, *2 :1",
        "REQUIREVALUE {t}h EQ v, -TXNABORT 2 WRONGTYPE"
    })
    void guardSeesEarlierSteps(String guard, String expectedPrefix) {
        assertThat(shard.runTxn("SET {t}s v", "HSET {t}h a 1 b 2", guard)).startsWith(expectedPrefix);
    }

    @ParameterizedTest
    @CsvSource({
        "REQUIRELEN k EXISTS 1, must be EQ",
        "REQUIRELEN k LT x, not an integer",
        "REQUIREVALUE k LT 1, must be EQ or NE",
        "MSETEX 0 k v, numkeys",
        "MSETEX 2 k v, syntax",
        "MEMORY DOCTOR, supports USAGE",
        "MSET a 1 b 2, CROSSSLOT"
    })
    void invalidStepIsRefused(String step, String expectedText) {
        assertThatThrownBy(() -> shard.runTxn(step)).hasMessageContaining(expectedText);
    }

    @Test
    void sampleOfALargeHashReadsFewPagesAndReachesEveryField() {
        shard.runLine("HSET h"
                + IntStream.range(0, 2_000)
                        .mapToObj(index -> " f" + index + " v")
                        .collect(Collectors.joining()));
        shard.lookupCount = 0;
        assertThat(shard.runLine("HRANDFIELD h")).matches("\\$\\d f\\d+");
        assertThat(shard.lookupCount).isLessThan(5);
        Set<String> sampledNames = new HashSet<>();
        for (int seed = 0; seed < 500; seed++) {
            byte[] reply = shard.engine
                    .executeRead(
                            shard,
                            InMemoryShard.encodeArguments("HRANDFIELD", "h", "100"),
                            new ExecutionContext(0, seed))
                    .reply();
            List<String> names = Stream.of(InMemoryShard.formatReply(reply).split(" "))
                    .filter(word -> word.startsWith("f"))
                    .toList();
            assertThat(names).hasSize(100).doesNotHaveDuplicates();
            sampledNames.addAll(names);
        }
        assertThat(sampledNames.size()).isEqualTo(2_000);
    }

    @Test
    void negativeCountRepeatsFields() {
        shard.runLine("HSET h f v");
        assertThat(shard.runLine("HRANDFIELD h -2 WITHVALUES")).isEqualTo("*2 *2 $1 f $1 v *2 $1 f $1 v");
        assertThat(shard.runLine("HRANDFIELD h -2000000000")).startsWith("-TOOLARGE");
        assertThat(shard.runLine("HRANDFIELD none -2")).isEqualTo("*0");
        assertThat(shard.runLine("HRANDFIELD none")).isEqualTo("_");
    }

    @Test
    void usageCountsNamesAndValues() {
        shard.runLine("HSET key field " + "v".repeat(20_000));
        assertThat(shard.runLine("MEMORY USAGE key SAMPLES 0")).isEqualTo(":20008");
        assertThat(shard.runLine("MEMORY USAGE none")).isEqualTo("_");
    }

    @Test
    void countIsLimitedToItsSlots() {
        // Their slots are 15495, 3300 and 7365.
        Stream.of("a", "b", "c").forEach(key -> shard.runLine("SET " + key + " 1"));
        assertThat(shard.runLine("SHARDCOUNT 0 16383")).isEqualTo(":3");
        assertThat(shard.runLine("SHARDCOUNT 3300 7365")).isEqualTo(":2");
        assertThat(shard.runLine("SHARDCOUNT 3301 7364")).isEqualTo(":0");
    }
}
