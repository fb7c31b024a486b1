package io.shardgate.commands;

/** What forced recoveries have removed from a shard. Clients may still hold sequences and key versions from it. */
public interface LostHistory {
    LostHistory NONE = new LostHistory() {
        @Override
        public boolean isSequenceLost(long sequence) {
            return false;
        }

        @Override
        public long translateVersion(long storedVersion) {
            return storedVersion;
        }
    };

    /** Returns whether a client that saw the shard at {@code sequence} may have seen a write that is lost. */
    boolean isSequenceLost(long sequence);

    /** Returns the key version that clients see. It is {@code storedVersion} unless a lost write may have had that too. */
    long translateVersion(long storedVersion);
}
