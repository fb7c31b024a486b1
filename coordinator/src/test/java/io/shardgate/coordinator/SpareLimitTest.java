package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.runtime.PlacementSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpareLimitTest {
    @Test
    void smallClusterRebuildsThreeMembersAtATimeEvenAfterAnElection() {
        FakeCluster cluster = FakeCluster.createRunning(20, 20);
        List<FakeNode> spares = IntStream.range(0, 4)
                .mapToObj(index -> cluster.startBlank("spare-" + index, "spare-" + index + ":1"))
                .toList();
        for (int index = 0; index < spares.size(); index++) {
            spares.get(index).canCatchUp = false;
            cluster.killNode("c" + index);
            cluster.getNode("a" + index).excludedPosition = 2;
        }
        long delayMillis = PlacementSettings.DEFAULT.replaceAfterMillis() + 5_000;

        cluster.advanceTime(delayMillis);
        assertThat(cluster.getStatus().placement().spareIds()).containsExactly("spare-3");
        cluster.store.reelectCoordinator();
        cluster.advanceTime(delayMillis);
        assertThat(cluster.getStatus().problems())
                .contains("group 3: the replacement of c3 waits: 3 members are being rebuilt, and the limit is 3");

        spares.getFirst().canCatchUp = true;
        cluster.advanceTime(2_000);
        assertThat(cluster.getGroup(3).memberIds()).containsExactly("a3", "b3", "spare-3");
    }
}
