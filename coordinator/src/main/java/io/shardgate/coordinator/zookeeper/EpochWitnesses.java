package io.shardgate.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** An election keeps the stored {@link MetadataEpoch} only on answers that follow its read. */
final class EpochWitnesses {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Bounds the delay of an election that still needs an answer. A new epoch stops each group whose primary is down. */
    static final long QUERY_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final Supplier<Map<String, Long>> recentIdsByAddress;
    private final BiConsumer<String, LongConsumer> queryStarter;

    /** {@code queryStarter} asks the member at an address again, and passes its witness ID or 0 to the callback. */
    EpochWitnesses(Supplier<Map<String, Long>> recentIdsByAddress, BiConsumer<String, LongConsumer> queryStarter) {
        this.recentIdsByAddress = recentIdsByAddress;
        this.queryStarter = queryStarter;
    }

    static long createRandomId() {
        return RANDOM.nextLong(1, Long.MAX_VALUE);
    }

    /** Returns the record for a write of {@code epochId}. */
    MetadataEpoch describeEpoch(long epochId) {
        return new MetadataEpoch(
                epochId, recentIdsByAddress.get().values().stream().sorted().toList());
    }

    /** Call it after the fence of the session that has read {@code stored}. */
    long selectEpochId(MetadataEpoch stored, int quorumSize) throws InterruptedException {
        List<String> addresses = recentIdsByAddress.get().entrySet().stream()
                .filter(entry -> stored.witnessIds().contains(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        BlockingQueue<Long> answers = new LinkedBlockingQueue<>();
        addresses.forEach(address -> queryStarter.accept(address, answers::add));
        List<Long> currentIds = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + QUERY_TIMEOUT_NANOS;
        for (int pendingCount = addresses.size(); pendingCount > 0; pendingCount--) {
            long missingCount = quorumSize - stored.countListed(currentIds);
            Long witnessId = missingCount == 0 || missingCount > pendingCount
                    ? null
                    : answers.poll(deadlineNanos - System.nanoTime(), NANOSECONDS);
            if (witnessId == null) {
                break;
            }
            currentIds.add(witnessId);
        }
        return stored.selectNextId(currentIds, quorumSize, EpochWitnesses::createRandomId);
    }
}
