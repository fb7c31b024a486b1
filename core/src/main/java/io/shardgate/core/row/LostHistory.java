package io.shardgate.core.row;

/** What forced recoveries have removed from a shard. Clients may still hold sequences and key versions from it. */
public interface LostHistory {
    LostHistory NONE = new LostHistory() {
        @Override
        public boolean hasLossAfter(long sequence) {
            return false;
        }

        @Override
        public long translateVersion(long storedVersion) {
            return storedVersion;
        }
    };

    /** Returns whether a write at or after {@code sequence} may be lost. */
    boolean hasLossAfter(long sequence);

    /** Returns whether the write at {@code sequence} may be lost. */
    default boolean isWriteLost(long sequence) {
        return false;
    }

    /** Returns the key version that clients see. It is {@code storedVersion} unless a lost write may have had that too. */
    long translateVersion(long storedVersion);
}
