package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import java.util.List;

/** The coordinators' node IDs by address. The newest name of an address is the last one. */
@Tag(70)
public record CoordinatorNamesRecord(@Tag(1) List<CoordinatorName> names) implements StoredMetadata.Entry {
    public record CoordinatorName(
            @Tag(1) String address, @Tag(2) String nodeId) {}

    @Override
    public String getKey() {
        return MetadataStore.COORDINATORS_KEY;
    }
}
