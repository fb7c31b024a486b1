package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.FieldVisitor;
import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.RandomFieldOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** {@code HRANDFIELD}. A few fields of a large hash cost one page each. As in Redis, such a sample is only roughly uniform. */
final class RandomFields {
    /** A draw chooses among this many fields after a random position, which evens out the gaps between positions. */
    private static final int WINDOW_FIELD_COUNT = 16;

    private record Candidate(byte[] name, Supplier<byte[]> value) {}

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
        Consumer<Candidate> output = field -> {
            if (options.hasValues()) {
                reply.getWriter().writeArrayHeader(2);
            }
            reply.writeValue(field.name);
            if (options.hasValues()) {
                reply.writeValue(field.value.get());
            }
        };
        if (hash.isPaged() && count < hash.getFieldCount() / WINDOW_FIELD_COUNT) {
            sampleFields(hash, count, isDistinct, random, output);
            return;
        }
        List<Candidate> fields = new ArrayList<>();
        hash.visitFields((name, value) -> fields.add(new Candidate(name, value)));
        for (int index = 0; index < count; index++) {
            int targetIndex = isDistinct ? index : 0;
            Collections.swap(fields, targetIndex, random.nextInt(targetIndex, fields.size()));
            output.accept(fields.get(targetIndex));
        }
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
