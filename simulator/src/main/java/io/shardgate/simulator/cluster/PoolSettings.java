package io.shardgate.simulator.cluster;

import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The named pools of a simulated cluster.
 *
 * @param initialPools take their shards from {@link ClusterSettings#shardCount}
 * @param addedPools a random simulation adds them during its faults
 */
public record PoolSettings(List<PoolSpecification> initialPools, List<PoolSpecification> addedPools) {
    public static final PoolSettings NONE = new PoolSettings(List.of(), List.of());

    /** {@code regions} are those that a pool can be bound to. */
    public static PoolSettings createRandom(SeededRandom random, int shardCount, List<String> regions) {
        if (shardCount == 1 || random.nextBoolean(regions.isEmpty() ? 0.7 : 0.3)) {
            return NONE;
        }
        List<PoolSpecification> pools = IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(index -> new PoolSpecification(
                        "pool-" + index,
                        random.nextInt(1, index == 0 ? shardCount : 3),
                        regions.isEmpty() || random.nextBoolean(0.3) ? "" : random.chooseElement(regions)))
                .toList();
        return new PoolSettings(pools.subList(0, 1), pools.subList(1, pools.size()));
    }

    public int countInitialShards() {
        return initialPools.stream().mapToInt(PoolSpecification::shardCount).sum();
    }

    public int countAddedShards() {
        return addedPools.stream().mapToInt(PoolSpecification::shardCount).sum();
    }
}
