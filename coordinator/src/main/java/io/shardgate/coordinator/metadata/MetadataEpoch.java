package io.shardgate.coordinator.metadata;

import static java.util.Objects.requireNonNullElse;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Within one epoch the metadata has lost no acknowledged write. Each write stores this record.
 *
 * @param witnessIds the {@link RestartWitness} IDs that members of the store had at some time before that write; empty once
 *     {@code request} lists witnesses
 * @param request null unless a {@link WitnessedSession} has written it
 * @param uptime null if an earlier release has written this record
 */
public record MetadataEpoch(
        @Tag(1) long id,
        @Tag(2) List<Long> witnessIds,

        @Tag(value = 600, level = FormatLevels.WRITE_WITNESSES) @Nullable
        WitnessRequest request,

        @Tag(920) @Nullable QuorumUptime uptime) {
    /** That of empty metadata, and of metadata that release 0.2.0 has written. No election continues it. */
    public static final MetadataEpoch NONE = new MetadataEpoch(0, List.of());

    public MetadataEpoch(long id, List<Long> witnessIds) {
        this(id, witnessIds, null, null);
    }

    public boolean hasWriteWitnesses() {
        return request != null && !request.witnessIds().isEmpty();
    }

    public QuorumUptime getUptime() {
        return requireNonNullElse(uptime, QuorumUptime.INITIAL);
    }

    /** Returns the uptime as an epoch of its own, because without write witnesses it continues by the same rule. */
    public MetadataEpoch getUptimeAsEpoch() {
        return new MetadataEpoch(getUptime().id(), getUptime().processIds());
    }

    /** The inverse of {@link #getUptimeAsEpoch}. */
    public MetadataEpoch withUptime(MetadataEpoch uptimeAsEpoch) {
        return new MetadataEpoch(
                id, witnessIds, request, new QuorumUptime(uptimeAsEpoch.id(), uptimeAsEpoch.witnessIds(), List.of()));
    }

    /**
     * Returns the epoch of an election that has read this record. Only the vote of a restarted member can have lost a later write.
     *
     * @param currentWitnessIds the IDs that distinct members have reported after that read
     */
    public long selectNextId(List<Long> currentWitnessIds, int quorumSize, LongSupplier idSupplier) {
        return countListed(currentWitnessIds) >= quorumSize ? id : idSupplier.getAsLong();
    }

    public long countListed(List<Long> currentWitnessIds) {
        return currentWitnessIds.stream().filter(witnessIds::contains).count();
    }
}
