package io.shardgate.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MapChecksumsTest {
    private static final int SHARD_ID = 70;

    /** After a restore, a move can give an undone generation to another group. */
    @Test
    void bucketDiffersIfOneGenerationHasTwoOwners() {
        MapChecksums published = computeChecksums(1);

        assertThat(published.findDifferentBuckets(computeChecksums(1).listChecksums()).stream())
                .isEmpty();
        assertThat(published.findDifferentBuckets(computeChecksums(2).listChecksums()).stream())
                .containsExactly(MapChecksums.getBucketIndex(SHARD_ID));
    }

    private static MapChecksums computeChecksums(int groupId) {
        MapChecksums checksums = new MapChecksums();
        checksums.replaceShard(null, new ShardRoute(SHARD_ID, 2, groupId));
        return checksums;
    }
}
