package io.shardgate.coordinator.zookeeper;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.metadata.WitnessedSession;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one election's writes part of a {@link MetadataEpoch}: through a {@link WitnessedSession} where that
 * applies. Any other election begins an epoch. After a method has returned false or thrown, the session must be discarded.
 */
final class EpochWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochWriter.class);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final ZooKeeper handle;
    private final FencedSession session;
    private final @Nullable WitnessChannel channel;
    private final int coordinatorCount;
    private final BooleanSupplier isLeader;
    private @Nullable WitnessedSession witnessedSession;

    /** {@code channel} is null if {@code coordinatorCount} is too small for it. */
    EpochWriter(
            ZooKeeper handle,
            FencedSession session,
            @Nullable WitnessChannel channel,
            int coordinatorCount,
            BooleanSupplier isLeader) {
        this.handle = handle;
        this.session = session;
        this.channel = channel;
        this.coordinatorCount = coordinatorCount;
        this.isLeader = isLeader;
    }

    static long createRandomId() {
        return RANDOM.nextLong(1, Long.MAX_VALUE);
    }

    /** Stores the epoch of an election that has read {@code contents}. */
    boolean selectEpoch(Map<String, byte[]> contents) throws KeeperException, InterruptedException {
        MetadataEpoch stored = session.getStoredEpoch();
        if (!stored.hasWriteWitnesses() || !needsWitnesses(contents)) {
            if (mayPrecedeUpgrade(contents) && !resetWitnesses()) {
                return false;
            }
            session.writeEpoch(new MetadataEpoch(createRandomId()));
        }
        if (!awaitEffect(contents)) {
            return false;
        }
        long epochId = session.getStoredEpoch().id();
        LOGGER.info("{} metadataEpoch={}", epochId == stored.id() ? "Continuing" : "Starting", epochId);
        return true;
    }

    /** Returns true once the write has taken effect. */
    boolean writeEntries(Map<String, byte[]> updates, List<String> deletedKeys)
            throws KeeperException, InterruptedException {
        if (witnessedSession == null) {
            session.writeEntries(updates, deletedKeys);
        } else {
            witnessedSession.beginWrite();
            session.writeEntries(updates, deletedKeys, witnessedSession.getEpoch());
        }
        return awaitEffect(updates);
    }

    /** Lists the witnesses that have started since the last call. */
    boolean updateWitnesses() throws KeeperException, InterruptedException {
        return awaitEffect(Map.of());
    }

    private boolean mayPrecedeUpgrade(Map<String, byte[]> contents) {
        return contents.containsKey(MetadataStore.FORMAT_KEY) && !needsWitnesses(contents);
    }

    private boolean resetWitnesses() throws KeeperException, InterruptedException {
        if (channel == null) {
            return true;
        }
        WitnessedSession reset = WitnessedSession.createReset(coordinatorCount, EpochWriter::createRandomId);
        channel.beginWriting(handle);
        session.writeEpoch(reset.getEpoch());
        return followSteps(reset, channel);
    }

    private boolean needsWitnesses(Map<String, byte[]> entries) {
        return WitnessedSession.isApplicable(
                StoredMetadata.decodeFormatLevel(entries.get(MetadataStore.FORMAT_KEY)), coordinatorCount);
    }

    /** {@code storedEntries} may raise the format level, which already needs the witnesses. */
    private boolean awaitEffect(Map<String, byte[]> storedEntries) throws KeeperException, InterruptedException {
        if (witnessedSession == null && needsWitnesses(storedEntries)) {
            requireNonNull(channel).beginWriting(handle);
            witnessedSession =
                    new WitnessedSession(session.getStoredEpoch(), coordinatorCount, EpochWriter::createRandomId);
            session.writeEpoch(witnessedSession.getEpoch());
        }
        return witnessedSession == null || followSteps(witnessedSession, requireNonNull(channel));
    }

    private boolean followSteps(WitnessedSession witnessed, WitnessChannel answers)
            throws KeeperException, InterruptedException {
        long warningMillis = getMillis() + WitnessedSession.TIMEOUT_MILLIS;
        while (isLeader.getAsBoolean()) {
            switch (witnessed.selectStep(answers.readAnswers(handle), getMillis())) {
                case PROCEED -> {
                    return true;
                }
                case ABORT -> {
                    LOGGER.warn("repeating the election: the witnesses have not confirmed {}", witnessed.getEpoch());
                    return false;
                }
                case STORE -> session.writeEpoch(witnessed.getEpoch());
                case WAIT -> answers.awaitAnswer();
            }
            if (getMillis() > warningMillis) {
                LOGGER.warn("Waiting for a majority of coordinatorCount={} to reach ZooKeeper", coordinatorCount);
                warningMillis += WitnessedSession.TIMEOUT_MILLIS;
            }
        }
        return false;
    }

    private static long getMillis() {
        return NANOSECONDS.toMillis(System.nanoTime());
    }
}
