package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.protocol.ClusterIds;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PoolTableTest {
    private final PoolTable table = PoolTable.createInitial(ClusterIds.createClusterId(4, true, -1), 4)
            .withPool("eu", 2)
            .withPool("eu-2", 3);

    @ParameterizedTest
    @CsvSource({
        "{@eu:1}:a, eu",
        "a{@eu-2:}, eu-2",
        "@eu:1, eu",
        "@eu:{1}, default",
        "{@eu}:1, default",
        "{eu:1}, default",
        "{@default:1}, default",
        "'', default",
        "@, default"
    })
    void hashTagSelectsThePool(String key, String expectedName) {
        assertThat(table.getPoolOfShard(table.computeShardId(key.getBytes(UTF_8)))
                        .name())
                .isEqualTo(expectedName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{@EU:1}", "{@e:1}", "{@:1}"})
    void unknownNameIsRefused(String key) {
        assertThatThrownBy(() -> table.computeShardId(key.getBytes(UTF_8))).isInstanceOf(UnknownPoolException.class);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "16384, false", "1, true", "16383, true"})
    void clusterIdIsPositiveAndKeepsItsParts(int shardCount, boolean hasPools) {
        long clusterId = ClusterIds.createClusterId(shardCount, hasPools, -1);

        assertThat(clusterId).isPositive();
        assertThat(ClusterIds.getDefaultShardCount(clusterId)).isEqualTo(shardCount);
        assertThat(ClusterIds.hasPools(clusterId)).isEqualTo(hasPools);
    }

    @Test
    void poolCountIsLimitedByTheScanCursor() {
        PoolTable fullTable = Stream.iterate(table, previous -> previous.withPool("p" + previous.getPoolCount(), 1))
                .skip(61)
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> fullTable.withPool("excess", 1)).hasMessageContaining("limit of 64 pools");
        assertThat(ScanCursors.addPoolIndex(ScanCursors.convertToKeyCursor(-1), fullTable.getPoolCount() - 1))
                .isEqualTo((1L << 53) - 1);
    }
}
