package io.shardgate.bench.verify;

import static java.util.Objects.requireNonNull;

import io.shardgate.bench.driver.ContentSummary;
import io.shardgate.bench.driver.Items;
import io.shardgate.bench.history.Operation;
import io.shardgate.bench.history.Operation.Kind;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Replays the writes of one real player in the order of their purchase counts, and checks the items in each read. A
 * reply's checksum covers the values that the reading generator wrote in this run; the driver has checked the others.
 */
final class ItemChecker {
    private final PlayerChecker player;
    private final int liveWriterIndex;
    private final Findings findings;

    /** The writes of each position, by the purchase count that they produced. */
    private final Map<Integer, NavigableMap<Long, Operation>> writesByPosition = new HashMap<>();

    private final Map<Integer, Long> checksumsByGenerator = new HashMap<>();
    private long replayedCount;

    /** {@code liveWriterIndex} is the generator whose values the checksums of live reads cover. */
    ItemChecker(PlayerChecker player, int liveWriterIndex, Findings findings) {
        this.player = player;
        this.liveWriterIndex = liveWriterIndex;
        this.findings = findings;
        replayedCount = player.getInitialCount();
    }

    void checkItems(List<Operation> operations) {
        List<Operation> reads = operations.stream()
                .filter(operation -> operation.content() != null)
                .sorted(Comparator.comparingLong(Operation::purchaseCount))
                .toList();
        for (Operation read : reads) {
            if (read.kind() != Kind.ITEM_READ && replayWrites(read.purchaseCount())) {
                checkPlayerRead(read);
            }
        }
        if (!player.isPartial() && replayWrites(player.getLastCount())) {
            reads.stream().filter(read -> read.kind() == Kind.ITEM_READ).forEach(this::checkItemRead);
        }
    }

    /** Returns false if the history does not identify every write up to {@code purchaseCount}. */
    private boolean replayWrites(long purchaseCount) {
        while (replayedCount < purchaseCount) {
            Operation write = player.findWrite(replayedCount + 1);
            if (write == null) {
                return false;
            }
            replayedCount++;
            if (write.itemId() != Items.NO_ID) {
                NavigableMap<Long, Operation> writes =
                        writesByPosition.computeIfAbsent(Items.getPosition(write.itemId()), _ -> new TreeMap<>());
                if (!writes.isEmpty()) {
                    addChecksum(writes.lastEntry().getValue(), -1);
                }
                addChecksum(write, 1);
                writes.put(replayedCount, write);
            }
        }
        return replayedCount == purchaseCount;
    }

    private void addChecksum(Operation write, int sign) {
        checksumsByGenerator.merge(
                write.generatorIndex(), sign * Items.computeChecksum(write.itemId(), write.price()), Long::sum);
    }

    private void checkPlayerRead(Operation read) {
        long expectedChecksum = checksumsByGenerator.getOrDefault(getWriterIndex(read), 0L);
        if (!new ContentSummary(0, expectedChecksum).equals(read.content())) {
            findings.addViolation(
                    ViolationKind.PARTIAL_WRITE, read, "the items or the saved game are not those of its purchases");
        }
    }

    /** The read must show the item as of the purchase count that its session had seen, or as of a later one. */
    private void checkItemRead(Operation read) {
        long checksum = requireNonNull(read.content()).valueChecksum();
        NavigableMap<Long, Operation> writes =
                writesByPosition.getOrDefault(Items.getPosition(read.itemId()), Collections.emptyNavigableMap());
        Long seenCount = writes.floorKey(read.purchaseCount());
        if (seenCount == null && checksum == 0) {
            return;
        }
        for (Operation write : (seenCount == null ? writes : writes.tailMap(seenCount)).values()) {
            boolean isCovered = write.generatorIndex() == read.generatorIndex();
            if (checksum == (isCovered ? Items.computeChecksum(write.itemId(), write.price()) : 0)) {
                return;
            }
        }
        findings.addViolation(
                seenCount == null ? ViolationKind.UNEXPLAINED_WRITE : ViolationKind.STALE_TOKEN_READ,
                read,
                "itemId=" + read.itemId() + " had another value from purchases=" + read.purchaseCount() + " on");
    }

    private int getWriterIndex(Operation read) {
        return read.generatorIndex() == HistoryVerifier.LIVE_GENERATOR_INDEX ? liveWriterIndex : read.generatorIndex();
    }
}
