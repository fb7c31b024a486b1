package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;

/** The cluster's format level. It is absent until the level is first raised. */
@Tag(20)
public record FormatRecord(@Tag(1) int formatLevel) implements StoredMetadata.Entry {
    @Override
    public String getKey() {
        return MetadataStore.FORMAT_KEY;
    }
}
