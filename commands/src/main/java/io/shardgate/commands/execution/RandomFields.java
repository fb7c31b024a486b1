package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.FieldVisitor;
import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.RandomFieldOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** {@code HRANDFIELD}. A few fields of a large hash cost one page each. As in Redis, such a sample is only roughly uniform. */
final class RandomFields {
    /** A draw chooses among this many fields after a random position, which evens out the gaps between positions. */
    private static final int WINDOW_FIELD_COUNT = 16;

    private record Candidate(byte[] name, Supplier<byte[]> value) {
        SelectedField selectField(RandomFieldOptions options) {
            return new SelectedField(name, options.hasValues() ? value.get() : null);
        }
    }

    /** Unlike a {@link Candidate}, it retains only what the reply has. */
    private record SelectedField(byte[] name, byte @Nullable [] value) {}

    private RandomFields() {}

    static void executeCommand(byte[][] arguments, StoredHash hash, long randomSeed, Reply reply) {
        RandomFieldOptions options = RandomFieldOptions.parseOptions(arguments);
        boolean isDistinct = options.count() > 0;
        long count = isDistinct || hash.getFieldCount() == 0
                ? Math.min(Math.abs(options.count()), hash.getFieldCount())
                : -options.count();
        if (count > Limits.MAX_LISTED_FIELDS) {
            throw new CommandException("TOOLARGE count of " + count + " exceeds the limit of "
                    + Limits.MAX_LISTED_FIELDS + " fields in one reply");
        } else if (arguments.length > 2) {
            reply.getWriter().writeArrayHeader(count);
        } else if (count == 0) {
            reply.writeValue(null);
        }
        long[] counter = {SipHash.computeHash(randomSeed, arguments[0])};
        RandomGenerator random = () -> SipHash.computeHash(counter[0]++, arguments[0]);
        Consumer<SelectedField> output = field -> {
            if (options.hasValues()) {
                reply.getWriter().writeArrayHeader(2);
            }
            reply.writeValue(field.name);
            if (options.hasValues()) {
                reply.writeValue(field.value);
            }
        };
        if (hash.isPaged() && count < hash.getFieldCount() / WINDOW_FIELD_COUNT) {
            sampleFields(hash, count, isDistinct, random, field -> output.accept(field.selectField(options)));
            return;
        }
        PackedByteArrays elements = new PackedByteArrays();
        int[] nameIndexes = new int[(int) count];
        int[] selectedCount = {0};
        IntSupplier repetitionCounts = createRepetitionCounts(hash.getFieldCount(), count, isDistinct, random);
        long[] selectedBytes = {0};
        hash.visitFields((name, value) -> {
            int repetitionCount = repetitionCounts.getAsInt();
            if (repetitionCount > 0) {
                SelectedField field = new Candidate(name, value).selectField(options);
                selectedBytes[0] += name.length + (field.value == null ? 0 : field.value.length);
                reply.getBudget().checkReplySize(reply.getSize() + selectedBytes[0]);
                Arrays.fill(nameIndexes, selectedCount[0], selectedCount[0] + repetitionCount, elements.getSize());
                selectedCount[0] += repetitionCount;
                elements.addArray(name);
                if (field.value != null) {
                    elements.addArray(field.value);
                }
            }
        });
        shuffleIndexes(nameIndexes, random);
        for (int index : nameIndexes) {
            output.accept(new SelectedField(
                    elements.copyArray(index), options.hasValues() ? elements.copyArray(index + 1) : null));
        }
    }

    private static void shuffleIndexes(int[] indexes, RandomGenerator random) {
        for (int size = indexes.length; size > 1; size--) {
            int position = random.nextInt(size);
            int lastIndex = indexes[size - 1];
            indexes[size - 1] = indexes[position];
            indexes[position] = lastIndex;
        }
    }

    /** Returns, for each of {@code fieldCount} fields in turn, how often a uniform sample of {@code count} has it. */
    private static IntSupplier createRepetitionCounts(
            long fieldCount, long count, boolean isDistinct, RandomGenerator random) {
        int[] visitedCount = {0};
        int[] selectedCount = {0};
        if (isDistinct) {
            return () -> {
                int repetitionCount =
                        random.nextLong(fieldCount - visitedCount[0]++) < count - selectedCount[0] ? 1 : 0;
                selectedCount[0] += repetitionCount;
                return repetitionCount;
            };
        }
        long[] indexes = new long[(int) count];
        Arrays.setAll(indexes, _ -> random.nextLong(fieldCount));
        Arrays.sort(indexes);
        return () -> {
            int previousCount = selectedCount[0];
            while (selectedCount[0] < count && indexes[selectedCount[0]] == visitedCount[0]) {
                selectedCount[0]++;
            }
            visitedCount[0]++;
            return selectedCount[0] - previousCount;
        };
    }

    private static void sampleFields(
            StoredHash hash, long count, boolean isDistinct, RandomGenerator random, Consumer<Candidate> output) {
        Set<byte[]> names = new TreeSet<>(Arrays::compareUnsigned);
        for (long sampledCount = 0; sampledCount < count; ) {
            List<Candidate> window = new ArrayList<>();
            FieldVisitor visitor =
                    (_, name, value) -> window.size() < WINDOW_FIELD_COUNT && window.add(new Candidate(name, value));
            hash.scanFields(Integer.toUnsignedLong(random.nextInt()), visitor);
            if (window.size() < WINDOW_FIELD_COUNT) {
                hash.scanFields(0, visitor);
            }
            Candidate field = window.get(random.nextInt(window.size()));
            if (!isDistinct || names.add(field.name)) {
                output.accept(field);
                sampledCount++;
            }
        }
    }
}
