package io.shardgate.core.topology;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The named pools as the coordinators and every group store them. A new pool is first a proposal, and becomes a pool only after
 * every group has committed that proposal. So any single group knows whether a further pool may have keys.
 *
 * @param pools only ever appended to
 * @param proposal the pool that may follow {@code pools}
 */
public record PoolCatalog(
        @Tag(1) List<PoolDefinition> pools,
        @Tag(2) @Nullable PoolDefinition proposal) {
    public static final PoolCatalog EMPTY = new PoolCatalog(List.of(), null);

    private static final RecordCodec<PoolCatalog> CODEC = new RecordCodec<>(PoolCatalog.class);

    /** Decodes the reply of {@link InternalCommands#READ_POOLS}. */
    public static PoolCatalog decodeReply(byte[] reply) {
        return CODEC.decodeRecord(RespValues.readBulkString(reply, 0));
    }

    public byte[] encodeReply() {
        return new RespWriter()
                .writeBulkString(CODEC.encodeRecord(this, FormatLevels.MAX_SUPPORTED))
                .toByteArray();
    }

    public PoolCatalog withoutProposal() {
        return new PoolCatalog(pools, null);
    }

    /** Returns {@code table} with the pools of this catalog that it lacks. */
    public PoolTable extendTable(PoolTable table) {
        PoolTable extended = table;
        for (int index = table.getPoolCount() - 1; index < pools.size(); index++) {
            extended =
                    extended.withPool(pools.get(index).name(), pools.get(index).shardCount());
        }
        return extended;
    }

    /** Returns false if the catalogs have different pools at one index, as after a restore from an older backup. */
    public boolean isCompatibleWith(PoolCatalog other) {
        return IntStream.range(0, Math.min(pools.size(), other.pools.size()))
                .allMatch(index ->
                        pools.get(index).identity() == other.pools.get(index).identity());
    }

    /** Returns the newest parts of both catalogs. The result is independent of the order and the repetition of merges. */
    public PoolCatalog mergeWith(PoolCatalog other) {
        if (!isCompatibleWith(other)) {
            throw new IllegalStateException("pools=" + pools + " conflict with otherPools=" + other.pools);
        } else if (other.pools.size() > pools.size()) {
            return other.mergeWith(this);
        }
        List<PoolDefinition> merged = new ArrayList<>(pools);
        for (int index = 0; index < other.pools.size(); index++) {
            merged.set(
                    index,
                    Collections.max(List.of(pools.get(index), other.pools.get(index)), PoolDefinition.VERSION_ORDER));
        }
        return new PoolCatalog(
                List.copyOf(merged),
                Stream.of(this, other)
                        .filter(catalog -> catalog.pools.size() == merged.size())
                        .flatMap(catalog -> Stream.ofNullable(catalog.proposal))
                        .max(PoolDefinition.VERSION_ORDER)
                        .orElse(null));
    }

    /** Returns the shards that {@code groupId} creates if the proposal becomes a pool. */
    public List<Integer> listProposedShardIds(int groupId) {
        return proposal == null ? List.of() : proposal.listInitialShardIds(groupId);
    }

    /** Returns whether the proposal of this catalog is a pool in {@code other}. */
    public boolean isProposalAcceptedBy(PoolCatalog other) {
        return proposal != null
                && other.pools.size() > pools.size()
                && other.pools.get(pools.size()).identity() == proposal.identity();
    }
}
