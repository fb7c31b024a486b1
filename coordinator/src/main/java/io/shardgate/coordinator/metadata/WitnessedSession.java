package io.shardgate.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.FormatLevels;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Decides one election's metadata epoch, and when each of its writes takes effect: once a majority of the listed {@link WriteWitness}es has
 * recorded it. An election fences such a majority, and so meets every write that has taken effect. The caller stores {@link #getEpoch} first,
 * and then follows {@link #selectStep}. See journal/metadata-epoch.md.
 */
public final class WitnessedSession {
    /** Bounds the wait for a listed witness that may be gone. It decides only availability, since a new epoch is always safe. */
    public static final long TIMEOUT_MILLIS = 10_000;

    /** A smaller number would need all of them for each write. */
    public static final int MIN_COORDINATOR_COUNT = 3;

    /** What the caller does next. */
    public enum Step {
        /** Stores {@link #getEpoch}. */
        STORE,
        /** Waits for further answers. */
        WAIT,
        /** Acts on everything that the store holds. */
        PROCEED,
        /** Discards the session. Its last write may or may not take effect. */
        ABORT
    }

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final int coordinatorCount;
    private final LongSupplier idSupplier;
    private MetadataEpoch epoch;
    private boolean isFencing;
    private long deadlineMillis = NO_DEADLINE;

    /**
     * @param stored the session's last read or write. Without listed witnesses, this election must have begun its epoch
     * @param idSupplier returns random numbers that are not 0
     */
    public WitnessedSession(MetadataEpoch stored, int coordinatorCount, LongSupplier idSupplier) {
        this.coordinatorCount = coordinatorCount;
        this.idSupplier = idSupplier;
        isFencing = stored.hasWriteWitnesses();
        WitnessRequest request = isFencing ? requireNonNull(stored.request()) : WitnessRequest.INITIAL;
        epoch = new MetadataEpoch(stored.id(), request.createFence(idSupplier.getAsLong()), stored.uptime());
    }

    public static boolean isApplicable(int formatLevel, int coordinatorCount) {
        return formatLevel >= FormatLevels.WRITE_WITNESSES && coordinatorCount >= MIN_COORDINATOR_COUNT;
    }

    /**
     * Returns a session for an election that starts an epoch without write witnesses. Its metadata may be from before the upgrade. After
     * {@link Step#PROCEED}, a majority of the witnesses has left the epoch of any later metadata, which therefore cannot continue.
     */
    public static WitnessedSession createReset(int coordinatorCount, LongSupplier idSupplier) {
        return new WitnessedSession(new MetadataEpoch(idSupplier.getAsLong()), coordinatorCount, idSupplier);
    }

    public MetadataEpoch getEpoch() {
        return epoch;
    }

    /** Advances {@link #getEpoch} for a write of entries. Call it only after {@link Step#PROCEED}. */
    public void beginWrite() {
        prepareWrite(getRequest().witnessIds(), getRequest().formerWitnessIds(), epoch.getUptime());
    }

    /** {@code answers} has a state, of any age, for each witness that has a session with the store. */
    public Step selectStep(Collection<WriteWitness> answers, long nowMillis) {
        WitnessRequest request = getRequest();
        List<WriteWitness> witnesses = answers.stream()
                .filter(witness -> witness.epochId() == epoch.id())
                .toList();
        List<WriteWitness> recorded = witnesses.stream()
                .filter(witness -> witness.hasRecorded(request))
                .toList();
        List<Long> recordedIds =
                recorded.stream().map(WriteWitness::id).distinct().toList();
        boolean hasMajorityAnswered = recordedIds.size() > coordinatorCount / 2;
        if (witnesses.stream().anyMatch(witness -> witness.isAheadOf(request))) {
            return abandonEpoch();
        } else if (!epoch.hasWriteWitnesses()) {
            return hasMajorityAnswered
                    ? prepareWrite(
                            fillList(recordedIds.stream()),
                            List.of(),
                            createUptime(epoch.getUptime().id(), recorded))
                    : awaitAnswers(nowMillis);
        } else if (hasQuorum(recordedIds, 0)) {
            // An outdated answer under a recorded ID is that of an ended process.
            List<WriteWitness> present = witnesses.stream()
                    .filter(witness -> witness.hasRecorded(request) || !recordedIds.contains(witness.id()))
                    .toList();
            return checkUptime(present, recorded, nowMillis);
        } else if (!hasQuorum(recordedIds, Math.max(0, coordinatorCount - recordedIds.size()))) {
            return abandonEpoch();
        }
        // A new epoch would need a majority too.
        return isFencing && !hasMajorityAnswered ? Step.WAIT : awaitAnswers(nowMillis);
    }

    /** A majority of the listed witnesses has recorded the request. If its processes are new, only an election continues, in a new uptime. */
    private Step checkUptime(List<WriteWitness> present, List<WriteWitness> recorded, long nowMillis) {
        QuorumUptime uptime = epoch.getUptime();
        if (hasRunningQuorum(recorded)) {
            return handleQuorum(present, recorded, uptime);
        } else if (hasRunningQuorum(present) && !hasTimedOut(nowMillis)) {
            return Step.WAIT;
        }
        return isFencing ? handleQuorum(present, recorded, createUptime(idSupplier.getAsLong(), recorded)) : Step.ABORT;
    }

    /** An election writes what it has read again, under its own ballot. A list changes in two writes, of which the first needs both lists. */
    private Step handleQuorum(List<WriteWitness> present, List<WriteWitness> recorded, QuorumUptime uptime) {
        List<Long> listedIds = getRequest().witnessIds();
        if (isFencing) {
            isFencing = false;
            return prepareWrite(listedIds, getRequest().formerWitnessIds(), uptime);
        } else if (!getRequest().formerWitnessIds().isEmpty()
                || !uptime.formerProcessIds().isEmpty()) {
            return prepareWrite(listedIds, List.of(), uptime.endListChange());
        }
        List<Long> newIds = updateList(listedIds, present, recorded, WriteWitness::id);
        QuorumUptime newUptime =
                uptime.beginListChange(updateList(uptime.processIds(), present, recorded, WriteWitness::processId));
        deadlineMillis = NO_DEADLINE;
        return newIds.equals(listedIds) && newUptime.equals(uptime)
                ? Step.PROCEED
                : prepareWrite(newIds, listedIds, newUptime);
    }

    private QuorumUptime createUptime(long id, List<WriteWitness> recorded) {
        return new QuorumUptime(id, fillList(recorded.stream().map(WriteWitness::processId)), List.of());
    }

    /** Replaces listed IDs that are absent by those that have recorded the request. */
    private List<Long> updateList(
            List<Long> listedIds,
            List<WriteWitness> present,
            List<WriteWitness> recorded,
            Function<WriteWitness, Long> idGetter) {
        return fillList(Stream.of(
                        present.stream().map(idGetter).filter(listedIds::contains),
                        recorded.stream().map(idGetter),
                        listedIds.stream())
                .flatMap(ids -> ids));
    }

    /** Returns the first IDs of {@code preferredIds}, one for each coordinator, in ascending order. */
    private List<Long> fillList(Stream<Long> preferredIds) {
        return Stream.concat(preferredIds.filter(id -> id != 0).distinct(), Stream.generate(() -> 0L))
                .limit(coordinatorCount)
                .sorted()
                .toList();
    }

    private boolean hasQuorum(List<Long> recordedIds, int assumedCount) {
        return hasMajorities(getRequest().witnessIds(), getRequest().formerWitnessIds(), recordedIds, assumedCount);
    }

    private boolean hasRunningQuorum(List<WriteWitness> witnesses) {
        QuorumUptime uptime = epoch.getUptime();
        return hasMajorities(
                uptime.processIds(),
                uptime.formerProcessIds(),
                witnesses.stream().map(WriteWitness::processId).toList(),
                0);
    }

    private static boolean hasMajorities(
            List<Long> listedIds, List<Long> formerIds, List<Long> recordedIds, int assumedCount) {
        return Stream.of(listedIds, formerIds)
                .filter(ids -> !ids.isEmpty())
                .allMatch(ids -> ids.stream().filter(recordedIds::contains).count() + assumedCount > ids.size() / 2);
    }

    private boolean hasTimedOut(long nowMillis) {
        deadlineMillis = Math.min(deadlineMillis, nowMillis + TIMEOUT_MILLIS);
        return nowMillis >= deadlineMillis;
    }

    private Step awaitAnswers(long nowMillis) {
        return hasTimedOut(nowMillis) ? abandonEpoch() : Step.WAIT;
    }

    /** Only an election can start an epoch, because its coordinator has not relied on the former one. */
    private Step abandonEpoch() {
        if (!isFencing) {
            return Step.ABORT;
        }
        isFencing = false;
        return prepareEpoch(new MetadataEpoch(
                idSupplier.getAsLong(),
                WitnessRequest.INITIAL.createFence(idSupplier.getAsLong()),
                QuorumUptime.INITIAL));
    }

    private Step prepareWrite(List<Long> witnessIds, List<Long> formerWitnessIds, QuorumUptime uptime) {
        return prepareEpoch(
                new MetadataEpoch(epoch.id(), getRequest().createWrite(witnessIds, formerWitnessIds), uptime));
    }

    private Step prepareEpoch(MetadataEpoch next) {
        epoch = next;
        deadlineMillis = NO_DEADLINE;
        return Step.STORE;
    }

    private WitnessRequest getRequest() {
        return requireNonNull(epoch.request());
    }
}
