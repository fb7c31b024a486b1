package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import java.util.Comparator;
import java.util.List;

/**
 * What each {@link WriteWitness} must record before the write that stores this record takes effect.
 *
 * @param ballot that of the last election
 * @param version that of the last write other than an election's fence
 * @param witnessIds the witnesses of which a majority must record it, with 0 for a vacancy; empty while the first ones enroll
 * @param formerWitnessIds the preceding list while the list changes, of which a majority must record it too; otherwise empty
 */
public record WitnessRequest(
        @Tag(1) long ballot,
        @Tag(2) Version version,
        @Tag(3) List<Long> witnessIds,
        @Tag(4) List<Long> formerWitnessIds) {
    /** Orders the writes of one epoch. */
    public record Version(@Tag(1) long ballot, @Tag(2) long writeCount) implements Comparable<Version> {
        private static final Comparator<Version> ORDER =
                Comparator.comparingLong(Version::ballot).thenComparingLong(Version::writeCount);

        @Override
        public int compareTo(Version other) {
            return ORDER.compare(this, other);
        }
    }

    static final WitnessRequest INITIAL = new WitnessRequest(0, new Version(0, 0), List.of(), List.of());

    /** The increment is random, so that two elections which read the same record, before and after a rollback, differ. */
    WitnessRequest createFence(long randomBits) {
        return new WitnessRequest(
                ballot + 1 + Integer.toUnsignedLong(Long.hashCode(randomBits)), version, witnessIds, formerWitnessIds);
    }

    WitnessRequest createWrite(List<Long> newWitnessIds, List<Long> newFormerWitnessIds) {
        return new WitnessRequest(
                ballot, new Version(ballot, version.writeCount() + 1), newWitnessIds, newFormerWitnessIds);
    }
}
