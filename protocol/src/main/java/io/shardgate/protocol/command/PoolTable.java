package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.Slots;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to the shards of a cluster. In a cluster with pools, a hash tag that starts with {@code @NAME:} selects a pool, and
 * every other key is in the default pool. Pools are only appended, so an outdated table lacks pools or splits but is never wrong.
 * Instances are immutable.
 */
public final class PoolTable {
    public static final String DEFAULT_POOL_NAME = "default";

    /** Includes the default pool. A scan cursor has 6 bits for the pool index. */
    public static final int MAX_POOL_COUNT = 64;

    /** The limit for all pools together. */
    public static final int MAX_SHARD_COUNT = Slots.SLOT_COUNT;

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,32}");

    /** Consecutive root shards that divide their own 16,384 slots among them. */
    public record Pool(int index, String name, int firstShardId, int shardCount) {
        public int getRootId(int slot) {
            return firstShardId + Slots.getShardId(slot, shardCount);
        }

        public SlotRange getSlots(int shardId) {
            int rootIndex = ShardIds.getRootId(shardId) - firstShardId;
            return ShardIds.getSlots(
                    shardId,
                    new SlotRange(Slots.getFirstSlot(rootIndex, shardCount), Slots.getLastSlot(rootIndex, shardCount)));
        }

        /** Returns some key of {@code slot}, after about 16,000 checksums. */
        public byte[] createKey(int slot) {
            String prefix = index == 0 ? "{" : "{@" + name + ":";
            for (int number = 0; ; number++) {
                byte[] key = (prefix + number + "}").getBytes(US_ASCII);
                if (Slots.computeSlot(key) == slot) {
                    return key;
                }
            }
        }

        /** Returns a number for {@code slot} that is unique among the slots of all pools. */
        public int getClusterSlot(int slot) {
            return index * Slots.SLOT_COUNT + slot;
        }
    }

    private final boolean hasPools;
    private final Pool[] pools;
    private final byte[][] tagPrefixes;

    private final Set<Integer> splitShardIds;

    private PoolTable(boolean hasPools, Set<Integer> splitShardIds, Pool... pools) {
        this.splitShardIds = splitShardIds;
        this.hasPools = hasPools;
        this.pools = pools;
        tagPrefixes = new byte[pools.length][];
        Arrays.setAll(tagPrefixes, index -> ("@" + pools[index].name() + ":").getBytes(US_ASCII));
    }

    /** Returns the table that has only the default pool. */
    public static PoolTable createInitial(long clusterId, int defaultShardCount) {
        return new PoolTable(
                ClusterIds.hasPools(clusterId), Set.of(), new Pool(0, DEFAULT_POOL_NAME, 0, defaultShardCount));
    }

    /**
     * Returns this table with a further pool.
     *
     * @throws IllegalArgumentException if the name is invalid or in use, or if a limit is exceeded
     */
    public PoolTable withPool(String name, int shardCount) {
        int freeShardCount = MAX_SHARD_COUNT - getRootCount();
        if (!hasPools) {
            throw new IllegalArgumentException(
                    "the cluster was created without --pool, so '@' has no meaning in its keys, and a pool could hide some of them");
        } else if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "pool name '" + name + "' must have 1 to 32 ASCII letters, digits, '.', '_' or '-'");
        } else if (findPoolByName(name) != null) {
            throw new IllegalArgumentException("pool name '" + name + "' is already in use");
        } else if (pools.length == MAX_POOL_COUNT) {
            throw new IllegalArgumentException(
                    "pool '" + name + "' exceeds the limit of " + MAX_POOL_COUNT + " pools, the default one included");
        } else if (shardCount < 1 || shardCount > freeShardCount) {
            throw new IllegalArgumentException(
                    "shardCount=" + shardCount + " of pool '" + name + "' must be positive, and at most the "
                            + freeShardCount + " that remain of the cluster's limit of " + MAX_SHARD_COUNT);
        }
        Pool[] extended = Arrays.copyOf(pools, pools.length + 1);
        extended[pools.length] = new Pool(pools.length, name, getRootCount(), shardCount);
        return new PoolTable(true, splitShardIds, extended);
    }

    /** Returns this table with exactly the shards of {@code shardIds} replaced by their children. */
    public PoolTable withSplitShards(Collection<Integer> shardIds) {
        return new PoolTable(hasPools, new HashSet<>(shardIds), pools);
    }

    /** Returns this table with every ancestor of {@code shardIds} split too. */
    public PoolTable withShards(Collection<Integer> shardIds) {
        List<Integer> addedIds = shardIds.stream()
                .flatMap(shardId -> ShardIds.streamPath(shardId).skip(1).boxed())
                .filter(shardId -> !isSplit(shardId))
                .toList();
        return addedIds.isEmpty()
                ? this
                : withSplitShards(
                        Stream.concat(splitShardIds.stream(), addedIds.stream()).toList());
    }

    public boolean isSplit(int shardId) {
        return !splitShardIds.isEmpty() && splitShardIds.contains(shardId);
    }

    /** Returns whether {@code shardId} is not split, and all of its ancestors are. */
    public boolean isLeaf(int shardId) {
        for (int id = shardId; !ShardIds.isRoot(id); id = ShardIds.getParentId(id)) {
            if (!isSplit(ShardIds.getParentId(id))) {
                return false;
            }
        }
        return !isSplit(shardId);
    }

    /** Returns the shards that are not split, in the order of their pools and slots. */
    public List<Integer> listShardIds() {
        return IntStream.range(0, getRootCount())
                .flatMap(rootId -> ShardIds.streamLeaves(rootId, this::isSplit))
                .boxed()
                .toList();
    }

    public SlotRange getSlots(int shardId) {
        return getPoolOfShard(shardId).getSlots(shardId);
    }

    /** Returns {@code shardId}, or if that is split, its descendant that contains {@code slot} or is nearest to it. */
    public int findLeafId(int shardId, int slot) {
        int leafId = shardId;
        for (SlotRange slots = null; isSplit(leafId); ) {
            slots = slots == null ? getSlots(leafId) : slots;
            int childIndex = slot <= slots.getHalf(0).lastSlot() ? 0 : 1;
            slots = slots.getHalf(childIndex);
            leafId = ShardIds.getChildId(leafId, childIndex);
        }
        return leafId;
    }

    /** Returns the entry of {@code token} for {@code slot} of {@code shardId}. It does not depend on the known splits. */
    public long findTokenSequence(SessionToken token, int shardId, int slot) {
        return token.findMaxSequence(entryId -> entryId == shardId
                || (ShardIds.haveCommonSlots(entryId, shardId)
                        && getSlots(entryId).containsSlot(slot)));
    }

    public int getShardId(Pool pool, int slot) {
        return findLeafId(pool.getRootId(slot), slot);
    }

    /** Returns whether the cluster was created with pools, even if this table lists none yet. */
    public boolean hasPools() {
        return hasPools;
    }

    public List<Pool> listPools() {
        return List.of(pools);
    }

    public int getPoolCount() {
        return pools.length;
    }

    /** Returns the number of root shards in all pools. */
    public int getRootCount() {
        Pool last = pools[pools.length - 1];
        return last.firstShardId() + last.shardCount();
    }

    public Pool getPool(int poolIndex) {
        return pools[poolIndex];
    }

    public @Nullable Pool findPoolByName(String name) {
        return Arrays.stream(pools)
                .filter(pool -> pool.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    public Pool getPoolOfShard(int shardId) {
        int index = pools.length - 1;
        while (pools[index].firstShardId() > ShardIds.getRootId(shardId)) {
            index--;
        }
        return pools[index];
    }

    /** Returns the shard of a result of {@link Pool#getClusterSlot}. */
    public int getShardId(int clusterSlot) {
        return getShardId(pools[clusterSlot / Slots.SLOT_COUNT], clusterSlot % Slots.SLOT_COUNT);
    }

    /** Throws {@link UnknownPoolException} like {@link #getPoolOfKey}. */
    public int computeClusterSlot(byte[] key) {
        return getPoolOfKey(key).getClusterSlot(Slots.computeSlot(key));
    }

    /** Throws {@link UnknownPoolException} like {@link #getPoolOfKey}. */
    public int computeShardId(byte[] key) {
        return getShardId(getPoolOfKey(key), Slots.computeSlot(key));
    }

    /** Throws {@link UnknownPoolException} if the hash tag of {@code key} names a pool that this table lacks. */
    public Pool getPoolOfKey(byte[] key) {
        return hasPools ? getPoolOfTag(Slots.getHashTag(key)) : pools[0];
    }

    /**
     * Returns the pool of a command that has a single slot.
     *
     * @throws CommandException {@code CROSSSLOT} if its keys are in different pools
     * @throws UnknownPoolException if one of its keys names a pool that this table lacks
     */
    public Pool getPoolOfCommand(DataCommand command) {
        if (!hasPools) {
            return pools[0];
        } else if (command.type() == CommandType.SCAN) {
            return getPoolOfTag(Objects.requireNonNull(
                    ScanOptions.parseKeyScanOptions(command.arguments(), 2).findHashTag()));
        }
        Pool pool = null;
        if (command.steps().isEmpty()) {
            for (byte[] key : command.getKeys()) {
                pool = requireSamePool(pool, getPoolOfKey(key));
            }
        }
        for (DataCommand step : command.steps()) {
            pool = requireSamePool(pool, getPoolOfCommand(step));
        }
        return Objects.requireNonNull(pool);
    }

    private static Pool requireSamePool(@Nullable Pool previous, Pool next) {
        if (previous != null && previous.index() != next.index()) {
            throw new CommandException(CommandTable.CROSS_SLOT_ERROR);
        }
        return next;
    }

    /** Identifies the pool of {@code key} for a process without a table. It is 0 if the key names none. */
    public static int computePoolHash(byte[] key) {
        byte[] tag = Slots.getHashTag(key);
        return computePrefixHash(tag, getPoolPrefixLength(tag));
    }

    /** Returns the pool of a result of {@link #computePoolHash}, or null if this table lacks it. */
    public @Nullable Pool findPoolByHash(int poolHash) {
        if (!hasPools || poolHash == 0) {
            return pools[0];
        }
        return Arrays.stream(pools)
                .filter(pool ->
                        computePrefixHash(tagPrefixes[pool.index()], tagPrefixes[pool.index()].length) == poolHash)
                .findFirst()
                .orElse(null);
    }

    private static int computePrefixHash(byte[] tag, int prefixLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(tag, 0, prefixLength);
        return (int) checksum.getValue();
    }

    /** Returns the length of {@code @NAME:} at the start of {@code tag}, or 0. */
    private static int getPoolPrefixLength(byte[] tag) {
        int prefixLength = tag.length > 0 && tag[0] == '@' ? Slots.findByte(tag, ':', 1) + 1 : 0;
        return prefixLength > tag.length ? 0 : prefixLength;
    }

    private Pool getPoolOfTag(byte[] tag) {
        int prefixLength = getPoolPrefixLength(tag);
        if (prefixLength == 0) {
            return pools[0];
        }
        for (int index = 0; index < pools.length; index++) {
            if (Arrays.equals(tag, 0, prefixLength, tagPrefixes[index], 0, tagPrefixes[index].length)) {
                return pools[index];
            }
        }
        throw new UnknownPoolException(UnknownPoolException.REASON_PREFIX
                + Arguments.quoteArgument(Arrays.copyOfRange(tag, 1, prefixLength - 1)));
    }
}
