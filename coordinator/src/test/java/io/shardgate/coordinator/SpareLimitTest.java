package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.runtime.PlacementSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareLimitTest {
    /** The limit is 5% of the members, and at least 3. */
    @ParameterizedTest
    @CsvSource({"20,3", "40,6"})
    void limitsConcurrentRebuildsEvenAfterAnElection(int groupCount, int expectedLimit) {
        FakeCluster cluster = FakeCluster.createRunning(groupCount, groupCount);
        List<FakeNode> spares = IntStream.rangeClosed(0, expectedLimit)
                .mapToObj(index -> cluster.startBlank("spare-" + index, "spare-" + index + ":1"))
                .toList();
        for (int index = 0; index < spares.size(); index++) {
            spares.get(index).canCatchUp = false;
            cluster.killNode("c" + index);
            cluster.getNode("a" + index).excludedPosition = 2;
        }
        long delayMillis = PlacementSettings.DEFAULT.replaceAfterMillis() + 5_000;
        int lastIndex = spares.size() - 1;

        cluster.advanceTime(delayMillis);
        assertThat(cluster.getStatus().placement().spareIds()).containsExactly("spare-" + lastIndex);
        cluster.store.reelectCoordinator();
        cluster.advanceTime(delayMillis);
        assertThat(cluster.getStatus().problems())
                .contains("group %d: the replacement of c%d waits: %d members are being rebuilt, and the limit is %d"
                        .formatted(lastIndex, lastIndex, expectedLimit, expectedLimit));

        spares.getFirst().canCatchUp = true;
        cluster.advanceTime(2_000);
        assertThat(cluster.getGroup(lastIndex).memberIds())
                .containsExactly("a" + lastIndex, "b" + lastIndex, "spare-" + lastIndex);
    }
}
