package io.shardgate.storage.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TailIndexTest {
    private static final int KEY_COUNT = 12;
    /** Eight such values fill a segment, so a write often spans two segments. */
    private static final byte[] LARGE_VALUE = new byte[128 << 10];

    private final Random random = new Random(1);
    private final TailIndex index = new TailIndex();
    /** The element at index {@code i} has the changes of sequence {@code i + 1}. */
    private final List<List<RowChange>> writes = new ArrayList<>();

    @Test
    void listsExactlyTheChangesOfEverySequenceRangeWhileWritesAreFreed() {
        int storedSequence = 0;
        for (int step = 0; step < 1_000; step++) {
            addWrite();
            if (random.nextInt(4) == 0) {
                storedSequence = random.nextInt(storedSequence, writes.size() + 1);
                index.removeChangesUpTo(storedSequence);
            }
            for (int sequence = storedSequence; sequence <= writes.size(); sequence++) {
                assertChanges(index, storedSequence, writes.subList(storedSequence, sequence));
            }
        }
    }

    @Test
    void viewOnAnotherThreadKeepsItsChangesWhileWritesAreAddedAndFreed() {
        for (int step = 0; step < 300; step++) {
            int storedSequence = writes.size();
            for (int i = 0; i < 12; i++) {
                addWrite();
            }
            TailIndex view = index.createView();
            List<List<RowChange>> expectedWrites = List.copyOf(writes.subList(storedSequence, writes.size()));
            CompletableFuture<Void> eventLoop = CompletableFuture.runAsync(() -> {
                for (int i = 0; i < 100; i++) {
                    addWrite();
                    index.removeChangesUpTo(writes.size() - 3L);
                }
            });
            do {
                assertChanges(view, storedSequence, expectedWrites);
            } while (!eventLoop.isDone());
            eventLoop.join();
        }
    }

    private void addWrite() {
        List<RowChange> changes = random.ints(random.nextInt(1, 6), 0, KEY_COUNT)
                .mapToObj(keyIndex ->
                        RowChange.createChange(createKey(keyIndex), random.nextBoolean() ? LARGE_VALUE : null))
                .toList();
        writes.add(changes);
        changes.forEach(change -> index.addChange(change.key(), writes.size(), change));
    }

    /** {@code expectedWrites} directly follow {@code afterSequence}. */
    private static void assertChanges(TailIndex source, long afterSequence, List<List<RowChange>> expectedWrites) {
        long sequence = afterSequence + expectedWrites.size();
        List<RowChange> changes = expectedWrites.stream().flatMap(List::stream).toList();
        assertThat(source.listChangesInRange(createKey(2), createKey(9), afterSequence, sequence))
                .isEqualTo(filterChanges(changes, 2, 9));
        for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
            byte[] key = createKey(keyIndex);
            assertThat(source.listChanges(key, RowKey.computeHash(key), afterSequence, sequence, _ -> false))
                    .extracting(found -> found.change)
                    .isEqualTo(filterChanges(changes, keyIndex, keyIndex + 1).reversed());
        }
    }

    private static List<RowChange> filterChanges(List<RowChange> changes, int fromKeyIndex, int toKeyIndex) {
        return changes.stream()
                .filter(change -> fromKeyIndex <= change.key()[1] && change.key()[1] < toKeyIndex)
                .toList();
    }

    private static byte[] createKey(int keyIndex) {
        return new byte[] {RowTables.CHUNKS, (byte) keyIndex};
    }
}
