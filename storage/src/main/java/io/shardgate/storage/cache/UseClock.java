package io.shardgate.storage.cache;

/**
 * Measures time in uses of the cache, and decays <em>use counters</em> exponentially with it. A use counter is the low 48 bits of
 * a long: the epoch of its last change, and its count at that epoch as a float. So no task has to visit the counters to age them.
 */
final class UseClock {
    static final int COUNTER_BITS = Short.SIZE + Float.SIZE;

    private static final int EPOCHS_PER_HALF_LIFE = 4;
    private static final int EPOCH_MASK = 0xFFFF;

    /** By age in epochs. An older counter is 0. */
    private static final float[] DECAY_FACTORS = new float[32 * EPOCHS_PER_HALF_LIFE];

    static {
        for (int age = 0; age < DECAY_FACTORS.length; age++) {
            DECAY_FACTORS[age] = (float) StrictMath.pow(0.5, (double) age / EPOCHS_PER_HALF_LIFE);
        }
    }

    private int epoch;
    private long epochUseCount;

    int getEpoch() {
        return epoch;
    }

    /** Advances by one use. Counters halve once in {@code halfLifeUseCount} of those. */
    void advanceTime(long halfLifeUseCount) {
        if (++epochUseCount * EPOCHS_PER_HALF_LIFE >= halfLifeUseCount) {
            epochUseCount = 0;
            epoch = (epoch + 1) & EPOCH_MASK;
        }
    }

    float getCount(long counter) {
        int age = (epoch - (int) (counter >>> Float.SIZE)) & EPOCH_MASK;
        return age < DECAY_FACTORS.length ? Float.intBitsToFloat((int) counter) * DECAY_FACTORS[age] : 0;
    }

    /** Returns {@code counter} with {@code weight} added to its count. The bits above the counter are 0. */
    long addUse(long counter, float weight) {
        return (long) epoch << Float.SIZE | Float.floatToRawIntBits(getCount(counter) + weight);
    }
}
