package io.shardgate.commands.idempotency;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.GuardOperator;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The digests that distinguish a retry from another use of its request ID. They are stored, so these functions must never
 * change. A caller often takes the fields of {@code HSET} or {@code HDEL} from a hash table, whose order differs between
 * processes, so the order of such <em>elements</em> is not part of a digest.
 */
public final class RequestDigests {
    /** Bounds the search for a format 1 digest, which runs on the primary's thread. It allows six short fields. */
    private static final long MAX_SEARCH_BYTES = 512 << 10;

    /** The fixed cost of hashing one argument, as a number of bytes. */
    private static final int ARGUMENT_COST_BYTES = 32;

    private RequestDigests() {}

    /** Covers every argument, but not the letter case of command names. */
    public static long computeDigest(DataCommand command) {
        return extendDigest(0, command);
    }

    /**
     * Returns whether format 1 stored {@code storedDigest} for {@code command}. Its digests depend on the order of the
     * elements, so this tries every order if there are few, and otherwise the given one.
     */
    public static boolean matchesFormat1Digest(DataCommand command, long storedDigest) {
        long costBytes = Arrays.stream(command.arguments())
                .mapToLong(argument -> ARGUMENT_COST_BYTES + argument.length)
                .sum();
        boolean isPermuting = countOrders(command) * (double) costBytes <= MAX_SEARCH_BYTES;
        return Arrays.stream(listFormat1Digests(new long[1], command, isPermuting))
                .anyMatch(digest -> digest == storedDigest);
    }

    private static long extendDigest(long seed, DataCommand command) {
        long digest = hashType(seed, command);
        if (!command.steps().isEmpty()) {
            for (DataCommand step : command.steps()) {
                digest = extendDigest(digest, step);
            }
            // The count closes a nested TXN, which would otherwise equal one that contains the following commands.
            return digest + command.steps().size();
        }
        byte[][] arguments = command.arguments();
        int elementCount = countElements(command);
        if (elementCount > 1) {
            int width = getElementWidth(command);
            int firstIndex = arguments.length - elementCount * width;
            long keyDigest = hashArguments(digest, arguments, 1, firstIndex);
            long[] nameHashes = new long[elementCount];
            long sum = 0;
            for (int i = 0; i < elementCount; i++) {
                int nameIndex = firstIndex + i * width;
                nameHashes[i] = SipHash.computeHash(keyDigest, arguments[nameIndex]);
                sum += hashArguments(nameHashes[i], arguments, nameIndex + 1, nameIndex + width);
            }
            // The last value of a repeated field wins, so the order matters then.
            if (!hasRepetition(nameHashes)) {
                return sum;
            }
        }
        return hashArguments(digest, arguments, 1, arguments.length);
    }

    private static long[] listFormat1Digests(long[] seeds, DataCommand command, boolean isPermuting) {
        long[] digests =
                Arrays.stream(seeds).map(seed -> hashType(seed, command)).toArray();
        if (!command.steps().isEmpty()) {
            for (DataCommand step : command.steps()) {
                digests = listFormat1Digests(digests, step, isPermuting);
            }
            return Arrays.stream(digests)
                    .map(digest -> digest + command.steps().size())
                    .toArray();
        }
        byte[][] arguments = getFormat1Arguments(command);
        int width = getElementWidth(command);
        int elementCount = isPermuting && hasDistinctNames(command) ? countElements(command) : 0;
        LongStream.Builder output = LongStream.builder();
        for (long digest : digests) {
            long keyDigest = hashArguments(digest, arguments, 1, arguments.length - elementCount * width);
            addPermutations(keyDigest, arguments, width, (1 << elementCount) - 1, output);
        }
        return output.build().toArray();
    }

    /** Bit {@code i} of {@code remainingMask} is set if element {@code i}, counted from the end, is not yet hashed. */
    private static void addPermutations(
            long digest, byte[][] arguments, int width, int remainingMask, LongStream.Builder output) {
        if (remainingMask == 0) {
            output.add(digest);
        }
        for (int i = 0; 1 << i <= remainingMask; i++) {
            if ((remainingMask & (1 << i)) != 0) {
                int endIndex = arguments.length - i * width;
                long extendedDigest = hashArguments(digest, arguments, endIndex - width, endIndex);
                addPermutations(extendedDigest, arguments, width, remainingMask ^ (1 << i), output);
            }
        }
    }

    /** The Java client of format 1 sent its integer guards as {@code EQ} and {@code NE}. */
    private static byte[][] getFormat1Arguments(DataCommand command) {
        if (command.type() != CommandType.REQUIRE) {
            return command.arguments();
        }
        byte[][] arguments = command.arguments().clone();
        arguments[3] = switch (GuardOperator.parseOperator(arguments)) {
            case INTEQ -> "EQ".getBytes(US_ASCII);
            case INTNE -> "NE".getBytes(US_ASCII);
            default -> arguments[3];
        };
        return arguments;
    }

    private static boolean hasDistinctNames(DataCommand command) {
        byte[][] arguments = command.arguments();
        long[] nameHashes = new long[countElements(command)];
        Arrays.setAll(
                nameHashes, i -> SipHash.computeHash(arguments[arguments.length - (i + 1) * getElementWidth(command)]));
        return !hasRepetition(nameHashes);
    }

    private static double countOrders(DataCommand command) {
        double orderCount = 1;
        for (int factor = countElements(command); factor > 1; factor--) {
            orderCount *= factor;
        }
        for (DataCommand step : command.steps()) {
            orderCount *= countOrders(step);
        }
        return orderCount;
    }

    /** The elements are the last arguments. */
    private static int countElements(DataCommand command) {
        return switch (command.type()) {
            case HSET, HMSET, HDEL -> (command.arguments().length - 2) / getElementWidth(command);
            case DEL -> command.arguments().length - 1;
            default -> 0;
        };
    }

    private static int getElementWidth(DataCommand command) {
        return command.type().getLayout() == CommandType.Layout.KEY_FIELD_VALUE_PAIRS ? 2 : 1;
    }

    private static long hashType(long seed, DataCommand command) {
        // String.hashCode is specified, so it is stable across versions, unlike an ordinal.
        return seed * 31 + command.type().name().hashCode();
    }

    private static long hashArguments(long seed, byte[][] arguments, int fromIndex, int toIndex) {
        long digest = seed;
        for (int i = fromIndex; i < toIndex; i++) {
            digest = SipHash.computeHash(digest, arguments[i]);
        }
        return digest;
    }

    /** Sorts {@code hashes}. */
    private static boolean hasRepetition(long[] hashes) {
        Arrays.sort(hashes);
        for (int i = 1; i < hashes.length; i++) {
            if (hashes[i] == hashes[i - 1]) {
                return true;
            }
        }
        return false;
    }
}
