package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stored pools.
 *
 * @param placedNames the pools that this metadata has followed since their creation. The initial routes of any other pool are
 *     not used, so that a shard in a group that has not reported has no known owner
 */
@Tag(130)
public record PoolsRecord(
        @Tag(1) PoolCatalog catalog, @Tag(2) List<String> placedNames) implements StoredMetadata.Entry {
    public static final PoolsRecord EMPTY = new PoolsRecord(PoolCatalog.EMPTY, List.of());

    @Override
    public String getKey() {
        return "pools";
    }

    public PoolsRecord withCatalog(PoolCatalog newCatalog) {
        return new PoolsRecord(newCatalog, placedNames);
    }

    public PoolsRecord withPlacedPool(PoolDefinition pool) {
        return new PoolsRecord(
                new PoolCatalog(
                        Stream.concat(catalog.pools().stream(), Stream.of(pool)).toList(), null),
                Stream.concat(placedNames.stream(), Stream.of(pool.name())).toList());
    }
}
