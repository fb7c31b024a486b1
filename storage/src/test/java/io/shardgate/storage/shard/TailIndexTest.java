package io.shardgate.storage.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowChange;
import io.shardgate.storage.log.ShardWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailIndexTest {
    private static final int KEY_COUNT = 12;

    private byte table;

    /** The index keeps only the keys of table F in order. */
    @ParameterizedTest
    @ValueSource(bytes = {'F', 'K'})
    void scanAtEverySequenceEqualsTheModelWhileWritesAreAppliedAndDiscarded(byte keyTable) {
        table = keyTable;
        Random random = new Random(1);
        TailIndex tail = new TailIndex(3);
        List<TreeMap<Integer, Integer>> rowsBySequence = new ArrayList<>(List.of(new TreeMap<>()));
        List<ShardWrite> writes = new ArrayList<>();
        int appliedSequence = 0;
        for (int step = 0; step < 3000; step++) {
            int action = random.nextInt(10);
            if (action < 6) {
                TreeMap<Integer, Integer> rows = new TreeMap<>(rowsBySequence.getLast());
                writes.add(createWrite(random, writes.size() + 1, rows));
                rowsBySequence.add(rows);
                tail.addWrite(writes.getLast());
            } else if (appliedSequence < writes.size() && action < 9) {
                int lastIndex = random.nextInt(appliedSequence, writes.size());
                while (appliedSequence <= lastIndex) {
                    tail.removeOldestWrite(writes.get(appliedSequence++));
                }
            } else if (appliedSequence < writes.size()) {
                tail.removeNewestWrite(writes.removeLast());
                rowsBySequence.removeLast();
            }
            for (int sequence = appliedSequence; sequence <= writes.size(); sequence++) {
                int limit = random.nextInt(KEY_COUNT) + 1;
                assertThat(scanRows(tail, rowsBySequence.get(appliedSequence), sequence, limit))
                        .isEqualTo(formatRows(rowsBySequence.get(sequence), limit));
            }
        }
    }

    /** The reader's sequence is the last one, and the rows of each step leave the index while it reads. */
    @ParameterizedTest
    @ValueSource(bytes = {'F', 'K'})
    void readerOnAnotherThreadSeesItsSequenceWhileWritesAreApplied(byte keyTable) {
        table = keyTable;
        Random random = new Random(1);
        TailIndex tail = new TailIndex(3);
        TreeMap<Integer, Integer> rows = new TreeMap<>();
        Map<Integer, Integer> store = new ConcurrentSkipListMap<>();
        long sequence = 0;
        for (int step = 0; step < 300; step++) {
            List<ShardWrite> writes = new ArrayList<>();
            while (writes.size() < 12) {
                writes.add(createWrite(random, ++sequence, rows));
                tail.addWrite(writes.getLast());
            }
            List<String> expected = formatRows(rows, KEY_COUNT);
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> writes.forEach(write -> {
                for (RowChange change : write.changes()) {
                    boolean isDeletion = change.kind() == RowChange.Kind.DELETE;
                    store.compute(
                            (int) change.key()[1], (_, _) -> isDeletion ? null : (Integer) (int) change.value()[1]);
                }
                tail.removeOldestWrite(write);
            }));
            do {
                assertThat(scanRows(tail, store, sequence, KEY_COUNT)).isEqualTo(expected);
            } while (!writer.isDone());
            writer.join();
        }
    }

    private static List<String> formatRows(Map<Integer, Integer> rows, int limit) {
        return rows.entrySet().stream()
                .limit(limit)
                .map(row -> row.getKey() + "=" + row.getValue())
                .toList();
    }

    private ShardWrite createWrite(Random random, long sequence, Map<Integer, Integer> rows) {
        List<RowChange> changes = new ArrayList<>();
        IntStream keys = random.ints(random.nextInt(1, 6), 0, KEY_COUNT).distinct();
        for (int key : random.nextBoolean() ? keys.sorted().toArray() : keys.toArray()) {
            if (random.nextInt(3) == 0) {
                rows.remove(key);
                changes.add(new RowChange(RowChange.Kind.DELETE, encodeInteger(key), new byte[0]));
            } else {
                rows.put(key, random.nextInt(100));
                changes.add(new RowChange(RowChange.Kind.PUT, encodeInteger(key), encodeInteger(rows.get(key))));
            }
        }
        return ShardWrite.decodePayload(new ShardWrite(0, sequence, changes).encodePayload());
    }

    private List<String> scanRows(TailIndex tail, Map<Integer, Integer> store, long sequence, int limit) {
        List<String> rows = new ArrayList<>();
        tail.scanRows(
                encodeInteger(0),
                encodeInteger(KEY_COUNT),
                sequence,
                visitor -> {
                    for (Map.Entry<Integer, Integer> row : store.entrySet()) {
                        if (!visitor.visitRow(encodeInteger(row.getKey()), encodeInteger(row.getValue()))) {
                            return;
                        }
                    }
                },
                (key, value) -> rows.add(key[1] + "=" + value[1]) && rows.size() < limit);
        return rows;
    }

    private byte[] encodeInteger(int value) {
        return new byte[] {table, (byte) value};
    }
}
