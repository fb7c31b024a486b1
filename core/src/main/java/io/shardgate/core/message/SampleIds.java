package io.shardgate.core.message;

import java.util.random.RandomGenerator;

/**
 * The read IDs that a router gives to draws of random samples. Only one client gets the sample with such an ID, but the ID may pass from
 * a failed read to a later one, which must see all later writes.
 */
public final class SampleIds {
    private static final int RANDOM_BITS = 48;
    private static final long PREFIX = 0x8001;

    private SampleIds() {}

    public static long createSampleId(RandomGenerator random) {
        return PREFIX << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
    }

    public static boolean isSampleId(long readId) {
        return readId >>> RANDOM_BITS == PREFIX;
    }
}
