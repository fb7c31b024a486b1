package io.shardgate.commands.keyspace;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.SortedEntries.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SortedEntriesTest {
    private static final byte HEADER = 0;

    /** The keys are prefixes of each other, repeat, and need both kinds of escaped length. */
    @Property(tries = 300, seed = "1")
    void changesGiveTheEncodingOfASortedList(@ForAll long seed) {
        Random random = new Random(seed);
        List<Entry> model = new ArrayList<>();
        byte[] bytes = SortedEntries.encodeEntries(HEADER, model);
        for (int step = 0; step < 200; step++) {
            byte[] key = model.isEmpty() || random.nextBoolean()
                    ? createKey(random)
                    : model.get(random.nextInt(model.size())).key();
            int index = (int) model.stream()
                    .filter(entry -> Arrays.compareUnsigned(entry.key(), key) < 0)
                    .count();
            boolean isPresent =
                    index < model.size() && Arrays.equals(model.get(index).key(), key);

            SortedEntries entries = new SortedEntries(bytes, 1);
            assertThat(entries.seekKey(key)).isEqualTo(isPresent);
            if (isPresent) {
                assertThat(entries.getDescriptor()).isEqualTo(model.get(index).descriptor());
                assertThat(entries.copyValue()).isEqualTo(model.get(index).value());
            }

            boolean removesEntry = isPresent && random.nextInt(4) > 0;
            Entry addedEntry = random.nextInt(3) > 0 ? createEntry(key, random) : null;
            bytes = entries.replaceEntry(key, removesEntry, addedEntry);
            if (removesEntry) {
                model.remove(index);
            }
            if (addedEntry != null) {
                model.add(index, addedEntry);
            }
            assertThat(bytes).isEqualTo(SortedEntries.encodeEntries(HEADER, model));
        }
    }

    private static byte[] createKey(Random random) {
        byte[] key = new byte[random.nextInt(List.of(3, 6, 20, 600).get(random.nextInt(4)))];
        for (int count = key.length == 0 ? 0 : random.nextInt(3); count > 0; count--) {
            key[random.nextInt(key.length)] = (byte) (random.nextBoolean() ? 1 : 0xFF);
        }
        return key;
    }

    private static Entry createEntry(byte[] key, Random random) {
        int descriptor =
                List.of(0, 1, SortedEntries.MAX_VALUE_BYTES, 40, 40, 200).get(random.nextInt(6));
        byte[] value = new byte[descriptor <= SortedEntries.MAX_VALUE_BYTES ? descriptor : 0];
        random.nextBytes(value);
        return new Entry(key, descriptor, value);
    }
}
