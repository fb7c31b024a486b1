package io.shardgate.coordinator.metadata;

import static java.util.Objects.requireNonNullElse;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Within one epoch the metadata has lost no acknowledged write. Each write stores this record. Release 0.4.0 also used
 * tag 2.
 *
 * @param request null unless a {@link WitnessedSession} has written it
 * @param uptime null if an earlier release has written this record
 */
public record MetadataEpoch(
        @Tag(1) long id,

        @Tag(value = 600, level = FormatLevels.WRITE_WITNESSES) @Nullable
        WitnessRequest request,

        @Tag(920) @Nullable QuorumUptime uptime) {
    /** That of empty metadata, and of metadata that release 0.2.0 has written. No election continues it. */
    public static final MetadataEpoch NONE = new MetadataEpoch(0);

    public MetadataEpoch(long id) {
        this(id, null, null);
    }

    public boolean hasWriteWitnesses() {
        return request != null && !request.witnessIds().isEmpty();
    }

    public QuorumUptime getUptime() {
        return requireNonNullElse(uptime, QuorumUptime.INITIAL);
    }
}
