package io.shardgate.coordinator.metadata;

import io.shardgate.coordinator.metadata.WitnessRequest.Version;
import io.shardgate.core.codec.Tag;
import java.util.Collections;
import java.util.List;

/**
 * What one coordinator has seen of the metadata's writes. It is kept outside the store, so it shows whether the store has lost one.
 *
 * @param id changes only if this state is lost, or if the store shows another epoch
 * @param ballot the highest that it has seen in {@code epochId}. It records no write of a lower one
 * @param version the highest that it has recorded in {@code epochId}
 * @param processId changes with {@code id}, and at each start of the coordinator
 */
public record WriteWitness(
        @Tag(1) long id,
        @Tag(2) long epochId,
        @Tag(3) long ballot,
        @Tag(4) Version version,
        @Tag(920) long processId) {
    /** That of a coordinator without a continuity record, and of a store whose writes have no witnesses. */
    public static final WriteWitness NONE = new WriteWitness(0, 0, 0, new Version(0, 0), 0);

    /** Returns the state of a new process that has read this one. {@code unusedId} is as in {@link #recordEpoch}. */
    public WriteWitness beginProcess(long unusedId) {
        return equals(NONE) ? NONE : new WriteWitness(id, epochId, ballot, version, unusedId);
    }

    /** Returns the state after the store has shown {@code stored}. {@code unusedId} is not 0, and no witness has had it. */
    public WriteWitness recordEpoch(MetadataEpoch stored, long unusedId) {
        WitnessRequest request = stored.request();
        if (request == null) {
            return NONE;
        } else if (stored.id() != epochId) {
            return new WriteWitness(unusedId, stored.id(), request.ballot(), request.version(), unusedId);
        } else if (request.ballot() < ballot) {
            return this;
        }
        return new WriteWitness(
                id, epochId, request.ballot(), Collections.max(List.of(version, request.version())), processId);
    }

    boolean hasRecorded(WitnessRequest request) {
        return ballot == request.ballot() && version.equals(request.version());
    }

    boolean isAheadOf(WitnessRequest request) {
        return ballot > request.ballot() || version.compareTo(request.version()) > 0;
    }
}
