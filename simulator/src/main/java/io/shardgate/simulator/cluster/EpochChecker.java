package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.coordinator.metadata.WitnessRequest;
import io.shardgate.coordinator.metadata.WitnessedSession;
import io.shardgate.coordinator.metadata.WriteWitness;
import io.shardgate.simulator.runtime.InvariantViolation;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Fails the run if a metadata epoch continues without a write that has taken effect, or ends without a cause. */
final class EpochChecker {
    private static final long MAX_LISTING_DELAY_NANOS = WriteWitnesses.SESSION_TIMEOUT_NANOS + 2 * SECOND;

    private final WriteWitnesses witnesses;
    private final Set<Long> effectiveEpochIds = new HashSet<>();
    private final Set<Long> rolledBackEpochIds = new HashSet<>();
    private MetadataVersion lastEffective = MetadataVersion.NONE;

    EpochChecker(WriteWitnesses witnesses) {
        this.witnesses = witnesses;
    }

    /** A coordinator acts on {@code version}. A deposed one may do that after its successor has acted. */
    void recordEffect(MetadataVersion version) {
        long epochId = version.epoch.id();
        boolean isFirstOfEpoch = effectiveEpochIds.add(epochId);
        boolean isLate = version.writeNumber < lastEffective.writeNumber;
        boolean hasLostWrite = isLate
                ? epochId == lastEffective.epoch.id() && !lastEffective.includesWrite(version)
                : !isFirstOfEpoch && !version.includesWrite(lastEffective);
        if (hasLostWrite) {
            throw new InvariantViolation(
                    "EpochKeepsWrites", "metadataEpoch=" + epochId + " continues without an acknowledged write");
        }
        lastEffective = isLate ? lastEffective : version;
    }

    /** A write is in effect once a majority of its witnesses has recorded it, even if its writer never learns of that. */
    void recordWitnessState(MetadataVersion version, WriteWitness state) {
        WitnessRequest request = version.epoch.request();
        if (request == null
                || !version.epoch.hasWriteWitnesses()
                || request.version().ballot() != request.ballot()
                || state.ballot() != request.ballot()
                || !state.version().equals(request.version())) {
            return;
        }
        boolean wasInEffect = hasMajorities(request, version.recordedWitnessIds);
        version.recordedWitnessIds.add(state.id());
        if (!wasInEffect && hasMajorities(request, version.recordedWitnessIds)) {
            recordEffect(version);
        }
    }

    private static boolean hasMajorities(WitnessRequest request, Collection<Long> witnessIds) {
        return Stream.of(request.witnessIds(), request.formerWitnessIds())
                .allMatch(ids -> ids.isEmpty()
                        || ids.stream()
                                        .filter(id -> id != 0 && witnessIds.contains(id))
                                        .count()
                                >= 2);
    }

    /** Returns the action that excuses the loss of all later writes, for a rollback that includes every witness. */
    Runnable saveLastEffect() {
        MetadataVersion saved = lastEffective;
        return () -> lastEffective = saved;
    }

    void recordRollback(MetadataVersion current, MetadataVersion restored) {
        if (restored.writeNumber != current.writeNumber) {
            rolledBackEpochIds.add(restored.epoch.id());
        }
    }

    /** An election that has read {@code stored} starts an epoch after {@code waitNanos}. */
    void checkEpochStart(MetadataEpoch stored, long waitNanos) {
        WitnessRequest request = stored.request();
        if (request == null || !stored.hasWriteWitnesses() || rolledBackEpochIds.contains(stored.id())) {
            return;
        }
        boolean hasTimedOut = waitNanos >= WitnessedSession.TIMEOUT_MILLIS * MILLISECOND;
        List<Long> usableIds = hasTimedOut ? witnesses.listResponsiveIds(SECOND) : witnesses.listRecordedIds();
        if (hasMajorities(request, usableIds)) {
            throw new InvariantViolation(
                    "EpochEndsForCause", "an election has left " + stored + " beside witnessIds=" + usableIds);
        }
    }

    /** The elected coordinator has acted on {@code stored}, and has been able to list witnesses for {@code durationNanos}. */
    void checkWitnessList(MetadataEpoch stored, long durationNanos) {
        WitnessRequest request = stored.request();
        if (request != null && durationNanos > MAX_LISTING_DELAY_NANOS) {
            List<Long> runningIds = witnesses.listResponsiveIds(MAX_LISTING_DELAY_NANOS);
            if (!request.witnessIds().containsAll(runningIds)) {
                throw new InvariantViolation("WitnessIsListed", stored + " lacks one of witnessIds=" + runningIds);
            }
        }
    }
}
