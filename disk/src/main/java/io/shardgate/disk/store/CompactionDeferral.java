package io.shardgate.disk.store;

import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Postpones the automatic compactions of one store during its move. The source's would be wasted, each would enlarge the
 * next round of the copy, and together with the target's they can saturate a disk. See journal/copy-rounds.md. Thread-safe.
 */
final class CompactionDeferral {
    /** RocksDB delays writes from this number of files in level 0. */
    static final int SLOWDOWN_FILE_COUNT = 12;

    /** Level 0 may have this many further files, before they count as a backlog or delay writes. */
    static final int EXTRA_FILE_COUNT = 8;

    private static final Logger LOGGER = LoggerFactory.getLogger(CompactionDeferral.class);

    private enum State {
        NORMAL,
        DEFERRED,
        /** Compactions run again, and level 0 still has extra files. */
        CATCHING_UP
    }

    private final RocksDB database;
    private volatile boolean isRequested;
    private State state;

    /** A move that outlasts the extra files compacts for the rest of its duration, or the lower levels would starve. */
    private boolean isExhausted;

    /** {@code isDeferred} says whether the store was opened with {@link RocksResources#getDeferredOptions}. */
    CompactionDeferral(RocksDB database, boolean isDeferred) {
        this.database = database;
        isRequested = isDeferred;
        state = isDeferred ? State.DEFERRED : State.NORMAL;
    }

    /** Returns whether the request has changed. It takes effect with the next update. */
    boolean setRequested(boolean isDeferred) {
        boolean isChanged = isRequested != isDeferred;
        isRequested = isDeferred;
        return isChanged;
    }

    /** Returns the number of files in level 0 that count toward the backlog. The caller keeps the database open. */
    synchronized int updateState(int levelZeroFileCount) {
        int usualFileCount = CompactionRate.MAX_FILE_COUNT_WITHOUT_BACKLOG;
        boolean mayDefer = isRequested;
        isExhausted = mayDefer && (isExhausted || levelZeroFileCount >= usualFileCount + EXTRA_FILE_COUNT);
        State nextState = State.DEFERRED;
        if (!mayDefer || isExhausted) {
            nextState = state != State.NORMAL && levelZeroFileCount > usualFileCount ? State.CATCHING_UP : State.NORMAL;
        }
        if (nextState != state) {
            transitionTo(nextState);
        }
        return levelZeroFileCount - (state == State.NORMAL ? 0 : EXTRA_FILE_COUNT);
    }

    /** RocksDB also writes the options to a file. If that fails, the next update repeats the transition. */
    private void transitionTo(State nextState) {
        try {
            database.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(nextState == State.DEFERRED)
                    .setLevel0SlowdownWritesTrigger(
                            SLOWDOWN_FILE_COUNT + (nextState == State.NORMAL ? 0 : EXTRA_FILE_COUNT))
                    .build());
            state = nextState;
        } catch (RocksDBException e) {
            LOGGER.warn(
                    "Cannot change the compactions of {} to state={}: {}", database.getName(), nextState, e.toString());
        }
    }
}
