package io.shardgate.core.topology;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of the routes in a shard map, one for each bucket of IDs. A coordinator compares them with a router's
 * and sends only the buckets that differ. A collision leaves a route stale, which a storage node's refusal corrects.
 */
public final class MapChecksums {
    private static final int BUCKET_COUNT = 64;

    private final int[] checksums = new int[BUCKET_COUNT];

    /** Returns the bucket of a shard ID or a group ID. */
    public static int getBucketIndex(int id) {
        return Math.floorMod(id, BUCKET_COUNT);
    }

    /** {@code oldRoute} is null, or has generation 0, if the map had no route of the shard. */
    public void replaceShard(@Nullable ShardRoute oldRoute, ShardRoute newRoute) {
        checksums[getBucketIndex(newRoute.shardId())] += computeHash(newRoute) - computeHash(oldRoute);
    }

    /** A null route means that the map has no route of the group. */
    public void replaceGroup(int groupId, @Nullable GroupRoute oldRoute, @Nullable GroupRoute newRoute) {
        checksums[getBucketIndex(groupId)] += computeHash(newRoute) - computeHash(oldRoute);
    }

    public List<Integer> listChecksums() {
        return Arrays.stream(checksums).boxed().toList();
    }

    /** Returns the indexes of the buckets whose checksum differs from {@code otherChecksums}, or is absent there. */
    public BitSet findDifferentBuckets(List<Integer> otherChecksums) {
        BitSet bucketIndexes = new BitSet();
        for (int index = 0; index < BUCKET_COUNT; index++) {
            bucketIndexes.set(index, index >= otherChecksums.size() || otherChecksums.get(index) != checksums[index]);
        }
        return bucketIndexes;
    }

    private static int computeHash(@Nullable GroupRoute route) {
        if (route == null) {
            return 0;
        }
        // After a restore from a backup, a term is allocated a second time, possibly with other roles.
        long contentHash = mixBits(route.groupIdentity()) + route.roleVersion();
        for (Member member : route.listMembers()) {
            contentHash = mixBits(mixBits(contentHash) + member.nodeId().hashCode())
                    + member.address().hashCode();
        }
        return computeHash(route.groupId(), route.term(), contentHash);
    }

    private static int computeHash(@Nullable ShardRoute route) {
        return route == null ? 0 : computeHash(route.shardId(), route.generation(), route.groupId());
    }

    /** The hash is not linear, so that changes of two routes do not cancel each other in a sum. */
    private static int computeHash(int id, long version, long contentHash) {
        return version == 0 ? 0 : (int) mixBits(mixBits(mixBits(version) + id) + contentHash);
    }

    private static long mixBits(long value) {
        long product = value * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 32);
    }
}
